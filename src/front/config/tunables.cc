#include "front/config/tunables.h"

#include <algorithm>
#include <numeric>

#include "front/config/units.h"

namespace harbor {
namespace {

constexpr Duration kYear = 365 * 24h;
constexpr uint64_t kPetabyte = 1024 * 1024 * kGiB;

std::string RateText(uint64_t bytes) { return SizeText(bytes) + "/s"; }
std::string CountText(uint64_t count) { return std::to_string(count); }

class Rows {
 public:
  void Table(std::string_view table) { table_ = table; }

  void Size(std::string_view key, uint64_t& value, uint64_t least, uint64_t most,
            std::string_view comment) {
    Add(key, value, least, most, comment, ParseSize, SizeText);
  }
  void Rate(std::string_view key, uint64_t& value, uint64_t least, std::string_view comment) {
    Add(key, value, least, 1024 * kGiB, comment, ParseRate, RateText);
  }
  void Time(std::string_view key, Duration& value, Duration least, Duration most,
            std::string_view comment) {
    Add(key, value, least, most, comment, ParseDuration, DurationText);
  }
  void Count(std::string_view key, uint64_t& value, uint64_t most, std::string_view comment) {
    Add<uint64_t>(key, value, 1, most, comment, ParseCount, CountText);
    rows_.back().get = [&value] { return CountText(value); };
  }

  void Switch(std::string_view key, bool& value, std::string_view comment) {
    const auto set = [&value](std::string_view text) {
      if (text != "on" && text != "off") Fail(Fault::kInvalid, "'{}' is neither on nor off", text);
      value = text == "on";
    };
    rows_.push_back({table_, key, comment, set, [&value] { return value ? "\"on\"" : "\"off\""; }});
  }

  std::vector<Tunable> Take() { return std::move(rows_); }

 private:
  template <class T>
  void Add(std::string_view key, T& value, T least, T most, std::string_view comment,
           T (*parse)(std::string_view), std::string (*print)(T)) {
    const auto set = [=, &value](std::string_view text) {
      const T parsed = parse(text);
      if (parsed < least || parsed > most) {
        Fail(Fault::kInvalid, "'{}' is outside the range {} to {}", text, print(least),
             print(most));
      }
      value = parsed;
    };
    const auto get = [print, &value] { return fmt::format("\"{}\"", print(value)); };
    rows_.push_back({table_, key, comment, set, get});
  }

  std::string_view table_;
  std::vector<Tunable> rows_;
};

void AddStorage(Rows& rows, Config& config) {
  BlockStoreOptions& blocks = config.core.blocks;
  rows.Table("storage");
  rows.Size("memory", config.memory_bytes, 64 * kMiB, 1024 * kGiB,
            "A node slows down to keep below this. With under 1GiB it takes smaller values.");
  rows.Size("flush_size", config.flush_bytes, 64 * kKiB, 4 * kGiB,
            "The most that a log gathers before it writes a table. A takeover replays as much.");
  rows.Count("compaction_threads", config.compaction_threads, 64,
             "How many compactions a node runs at once. A busy log's may use four threads.");
  rows.Size("disk_limit", blocks.disk_limit, 0, kPetabyte,
            "The most that a node stores; 0 is its whole disk.");
  rows.Size("disk_reserve", blocks.disk_reserve, 0, kPetabyte,
            "Kept free for takeover, deletes and compaction; 0 grows with the data.");
  rows.Size("journal_size", blocks.journal_bytes, 64 * kKiB, 1 * kGiB,
            "Each of a node's two journal files. With hundreds of logs they may grow to 32MiB.");
  rows.Time("slow_disk", blocks.slow_disk, 1ms, kYear,
            "A node is avoided if commits keep waiting this long there, and far less elsewhere.");
  rows.Time("sync_interval", blocks.sync_interval, 0s, 100ms,
            "A disk that has stalled syncs the commits of several logs once in this time.");
}

void AddLog(Rows& rows, LogOptions& log) {
  rows.Table("log");
  rows.Time("retention", log.retention, 0s, kYear,
            "How long entries stay readable when no peer needs them.");
  rows.Time("heartbeat_interval", log.heartbeat_interval, 10ms, 1h,
            "How often an idle log writes an empty entry.");
  rows.Time("flush_interval", log.flush_interval, 100ms, kYear,
            "How often a quiet log writes its state to tables; less often under overload.");
  rows.Time("slow_holder", log.slow_holder, 10ms, 1min,
            "How far a holder may trail when a commit cannot do without it.");
  rows.Time("hand_over_after", log.hand_over_after, 0s, 1s,
            "On 3x, the last extra holder is used once a commit is this late; 0 is always.");
  rows.Time("commit_interval", log.commit_interval, 0s, 1s,
            "The shortest time between commits while writes overlap. Load stretches it.");
  rows.Size("commit_size", log.commit_bytes, 4 * kKiB, kFullCommitBytes,
            "A commit takes no more entries once it is this large, or 1/256 of storage.memory.");
  rows.Size("extent_size", log.extent_bytes, 4 * kKiB, 256 * kMiB,
            "Logs are trimmed in pieces of this size.");
  rows.Size("directory_size", log.directory_bytes, 4 * kKiB, 256 * kMiB,
            "Edits to a log's directory before it is written afresh.");
  rows.Size("tail_size", log.tail_bytes, 4 * kKiB, 4 * kGiB,
            "Recent entries that a log keeps for shipping; all logs share 1/16 of the memory.");
}

void AddMirror(Rows& rows, MirrorOptions& mirror, bool& landing) {
  rows.Table("mirror");
  rows.Switch(
      "landing", landing,
      "On a standby, small batches of many logs share stripes, and wait for no log's owner.");
  rows.Time("batch_interval", mirror.batch_interval, 0s, 10s,
            "Between batches, where logs ship in rounds: on a full link, or under a rate limit.");
  rows.Size("batch_size", mirror.batch_bytes, 1 * kKiB, 8 * kMiB,
            "The size of a full batch, before compression.");
  rows.Size("window_size", mirror.window_bytes, 1 * kKiB, 4 * kGiB,
            "In flight for each log and peer, before compression.");
}

void AddRepair(Rows& rows, RepairOptions& repair) {
  rows.Table("repair");
  rows.Time("delay", repair.delay, 0s, kYear,
            "How long a node may be down before its blocks are rebuilt.");
  rows.Time("scrub_period", repair.scrub_period, 1s, kYear, "Every block is checked this often.");
  rows.Time("lag_target", repair.lag_target, 1ms, kYear,
            "Repair slows down while lag is above this.");
  rows.Rate("floor_rate", repair.floor_bytes_per_second, 1 * kKiB,
            "What repair may read for each node, however high the lag.");
}

void AddDetector(Rows& rows, DetectorOptions& detector) {
  rows.Table("detector");
  rows.Time("ping_interval", detector.ping_interval, 10ms, 1min, "How often nodes are probed.");
  rows.Time("silence_limit", detector.silence_limit, 50ms, 1h,
            "A node is marked down after a fifth to four times this much silence.");
  rows.Time("slow_node", detector.slow_node, 1ms, kYear,
            "A node is shunned if its CPU or network keeps it this late, and others far less.");
}

void AddClients(Rows& rows, RespOptions& clients) {
  rows.Table("clients");
  rows.Count("max_connections", clients.max_clients, 1'000'000,
             "The most clients that a node takes.");
  rows.Size("buffer_size", clients.node_buffer_bytes, 1 * kMiB, 1024 * kGiB,
            "Requests and replies held for all clients; at most a quarter of the memory.");
  rows.Size("max_reply_size", clients.max_reply_bytes, 1 * kKiB, 4 * kGiB,
            "The largest reply to one command or transaction.");
  rows.Time("login_timeout", clients.login_timeout, 100ms, 1h, "For TLS and AUTH together.");
  rows.Time("idle_timeout", clients.idle_timeout, 0s, kYear,
            "Closes an idle connection; 0 is never.");
  rows.Time("stall_timeout", clients.stall_timeout, 100ms, kYear,
            "Closes a connection with a request half sent, or replies unread.");
  rows.Time("handoff_hold", clients.handoff_hold, 0s, 1h,
            "How long a request waits for its log to find an owner.");
  rows.Time("confirm_timeout", clients.confirm_timeout, 10ms, 1min,
            "How long a confirming user's reply waits for a peer.");
  rows.Time("script_timeout", clients.script_timeout, 10ms, 1min,
            "How long a script may run, while other writes to its log wait.");
}

size_t EditDistance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replace = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replace, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

std::vector<Tunable> TunablesOf(Config& config) {
  Rows rows;
  AddStorage(rows, config);
  AddLog(rows, config.core.open_log);
  rows.Rate("own_stream_rate", config.core.busy_bytes_per_second, 1 * kKiB,
            "A node whose small commits reach this rate gets a landing stream of its own.");
  AddMirror(rows, config.core.mirror, config.core.open_log.landing);
  AddRepair(rows, config.core.repair);
  AddDetector(rows, config.core.detector);
  AddClients(rows, config.clients);
  return rows.Take();
}

void SetTunable(Config& config, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) {
    Fail(Fault::kInvalid, "'{}' is not a setting, such as log.retention=5min", assignment);
  }
  const std::string_view name = assignment.substr(0, equals);
  std::vector<std::string> known;
  for (const Tunable& tunable : TunablesOf(config)) {
    known.push_back(fmt::format("{}.{}", tunable.table, tunable.key));
    if (known.back() != name) continue;
    try {
      tunable.set(assignment.substr(equals + 1));
      return;
    } catch (const Error& error) {
      Fail(Fault::kInvalid, "{}: {}", name, error.what());
    }
  }
  Fail(Fault::kInvalid, "unknown setting '{}'{}", name, Suggestion(name, known));
}

std::string Suggestion(std::string_view word, const std::vector<std::string>& known) {
  const auto distance = [&](const std::string& other) { return EditDistance(word, other); };
  const auto closest = std::ranges::min_element(known, {}, distance);
  if (closest != known.end() && distance(*closest) <= std::max<size_t>(2, word.size() / 4)) {
    return fmt::format("; did you mean '{}'?", *closest);
  }
  return fmt::format("; expected one of {}", fmt::join(known, ", "));
}

}  // namespace harbor
