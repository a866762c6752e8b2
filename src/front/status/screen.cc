#include "front/status/screen.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <sstream>

#include "front/status/cores_report.h"
#include "front/status/fence_report.h"
#include "front/status/words.h"

namespace harbor {
namespace {

constexpr size_t kWidth = 100;
constexpr size_t kLabelWidth = 12;
constexpr size_t kHeight = 23;  // Leaves a line for the prompt.

// An ANSI colour code, or none.
using Color = std::optional<int>;
constexpr Color kBad = 31;
constexpr Color kGood = 32;
constexpr Color kDoubtful = 33;

// Labelled, wrapped rows.
class Screen {
 public:
  explicit Screen(bool color) : color_(color) {}

  void Row(std::string_view label, std::string text, Color color = {}) {
    // Names and problems come from elsewhere, and must not steer the terminal.
    std::ranges::replace_if(text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
    std::istringstream words(text);
    std::string line;
    for (std::string word; words >> word;) {
      if (!line.empty() && kLabelWidth + line.size() + 1 + word.size() > kWidth) {
        Line(std::exchange(label, ""), std::exchange(line, ""), color);
      }
      line += line.empty() ? word : " " + word;
    }
    Line(label, line, color);
  }

  void Gap() { text_ += '\n'; }
  const std::string& text() const { return text_; }
  size_t height() const { return std::ranges::count(text_, '\n'); }

 private:
  void Line(std::string_view label, const std::string& text, Color color) {
    text_ += fmt::format("{:<{}}", label, kLabelWidth);
    text_ += color_ && color ? fmt::format("\x1b[{}m{}\x1b[0m\n", *color, text) : text + "\n";
  }

  bool color_;
  std::string text_;
};

std::string LagText(const Lag& lag) {
  std::string text = lag.current ? "current" : "NOT CURRENT";
  if (lag.worst_known_ms) {
    text += fmt::format(", worst {}lag {} (log {})", lag.worst_ms ? "" : "known ",
                        SpanText(*lag.worst_known_ms), Raw(*lag.worst_log));
  }
  const auto count = [&](size_t logs, std::string_view what) {
    if (logs > 0) text += fmt::format(", {} {}", CountText(logs, "log", "logs"), what);
  };
  count(lag.logs_behind, "behind");
  count(lag.logs_unknown, "unknown");
  count(lag.logs_seeding, "seeding");
  return text;
}

std::string LossText(const PeerReport& peer) {
  if (peer.lag.logs_seeding > 0) return "all of each log that is still being seeded";
  if (peer.too_narrow) return "the keys outside its earlier filter, until it is reseeded";
  if (peer.lag_at_most_ms)
    return "at most the writes of the last " + SpanText(*peer.lag_at_most_ms);
  if (!peer.lag.worst_ms) return "unknown";
  if (peer.entries_behind == 0u) return "nothing";
  const std::string entries = peer.entries_behind
                                  ? CountText(*peer.entries_behind, "entry", "entries")
                                  : "an unknown number of entries";
  return fmt::format("{}, from the last {}", entries, SpanText(*peer.lag.worst_ms));
}

std::string FilteredLossText(const Filter& filter, std::string of_held_keys) {
  if (filter.prefixes.empty()) return of_held_keys;
  return fmt::format("every key that does not start with {}; of the others, {}",
                     ListText(filter.prefixes), of_held_keys);
}

std::string LinkText(std::optional<double> bytes_per_second) {
  return bytes_per_second ? LinkRateText(*bytes_per_second) : "unknown";
}

// The refusals are those of `promote`, which also refuses beside a healthy primary.
std::string PromotionText(const Report& report) {
  const SourceReport& source = *report.source;
  const auto any_log = [&](auto test) { return std::ranges::any_of(report.logs, test); };
  if (!report.etcd_answers || report.etcd_is_old) return "not possible until etcd is mended";
  if (any_log([](const LogReport& log) { return log.seeding == true || log.last == 0u; })) {
    return "not possible until it is seeded";
  }
  if (any_log([](const LogReport& log) { return log.writable == false; })) {
    return "not possible until enough nodes are up";
  }
  if (source.may_lack) return fmt::format("needs --force, since {}", *source.may_lack);
  if (report.witness && report.witness->reason) {
    return fmt::format("needs --unfenced, since {}", *report.witness->reason);
  }
  if (!source.backlog_ms || any_log([](const LogReport& log) { return log.problem.has_value(); }) ||
      !std::ranges::all_of(report.streams, &LogReport::open)) {
    return "would wait for the logs that are not served, or cannot commit";
  }
  if (*source.backlog_ms < 1000) return "would serve at once, if the primary is lost";
  return fmt::format("would serve after about {} of applying entries, if the primary is lost",
                     SpanText(*source.backlog_ms));
}

void ShowMirror(const Report& report, Screen& screen) {
  const std::string complete =
      report.complete_through_ms ? TimeText(*report.complete_through_ms) : "an unknown time";
  if (report.source) {
    const SourceReport& source = *report.source;
    screen.Row("This copy", LagText(source.lag), source.lag.current ? kGood : kBad);
    const auto late = fmt::format("writes after {}; all logs are complete through then", complete);
    screen.Row("Would lose", FilteredLossText(source.filter, late));
    screen.Row("Promotion", PromotionText(report));
    screen.Row("Link", fmt::format("{} from {}", LinkText(source.bytes_per_second),
                                   source.name.value_or("no known source")));
  } else if (report.peers.empty()) {
    screen.Row("DR", "NONE: this cluster has no peer", kBad);
    screen.Row("Would lose", "everything");
  }
  for (const auto& [name, peer] : report.peers) {
    screen.Row("Peer", fmt::format("{}: {}", name, LagText(peer.lag)),
               peer.lag.current ? kGood : kBad);
    if (report.source) continue;  // What a standby has yet to pass on is still at its source.
    screen.Row("Would lose", FilteredLossText(peer.filter, LossText(peer)));
    std::string link = LinkText(peer.bytes_per_second);
    if (peer.limit_bytes_per_second) link += " of " + LinkText(*peer.limit_bytes_per_second);
    screen.Row("Link", peer.paused ? "paused" : link);
  }
}

void ShowNodes(const Report& report, Screen& screen) {
  std::map<NodeState, std::vector<std::string>> by_state;
  std::vector<std::string> draining;
  for (const NodeReport& node : report.nodes) {
    by_state[node.state].push_back(node.name);
    if (node.duty == Duty::kDraining) draining.push_back(node.name);
  }
  const size_t up = by_state[NodeState::kUp].size();
  const size_t members = report.nodes.size() - by_state[NodeState::kEvicted].size();
  std::string text = fmt::format("{} of {} up", up, members);
  for (const auto& [state, names] : by_state) {
    if (state == NodeState::kUp || names.empty()) continue;
    text += fmt::format("; {}: {}", NameOf(state), ListText(names));
  }
  if (!draining.empty()) text += "; draining: " + ListText(draining);
  screen.Row("Nodes", text, up == members ? Color() : kDoubtful);
}

void ShowLogs(const Report& report, Screen& screen) {
  const size_t open = std::ranges::count_if(report.logs, &LogReport::open);
  std::string text = fmt::format("{} of {} served", open, report.logs.size());
  if (report.entries_per_second) {
    text += fmt::format(", {} entries/s", CountText(*report.entries_per_second));
  }
  if (!report.source && report.complete_through_ms) {
    text += ", complete through " + TimeText(*report.complete_through_ms);
  }
  screen.Row("Logs", text, open == report.logs.size() ? Color() : kBad);
}

void ShowStripes(const Report& report, Screen& screen) {
  const StripeReport& stripes = report.stripes;
  std::vector<std::string> parts;
  if (stripes.healthy) parts.push_back(CountText(*stripes.healthy) + " whole");
  for (const auto& [blocks, count] : stripes.by_blocks_remaining | std::views::reverse) {
    if (blocks == report.code.width() || blocks < report.code.k) continue;
    parts.push_back(
        fmt::format("{} with {} of {} blocks", CountText(count), blocks, report.code.width()));
  }
  if (stripes.unreadable > 0u) parts.push_back(CountText(*stripes.unreadable) + " UNREADABLE");
  if (stripes.logs_unsurveyed > 0) {
    parts.push_back(CountText(stripes.logs_unsurveyed, "log", "logs") + " not surveyed");
  }
  const Color color = stripes.degraded == 0u ? Color() : kDoubtful;
  screen.Row("Stripes", fmt::format("{}", fmt::join(parts, "; ")),
             stripes.unreadable > 0u ? kBad : color);
}

std::string RepairText(const Report& report) {
  const RepairReport& repair = report.repair;
  if (!repair.bytes_left) return "unknown";
  if (repair.bytes_left == 0u)
    return report.stripes.degraded > 0u ? "not started" : "nothing to do";
  const std::string left = SizeText(*repair.bytes_left);
  if (!repair.seconds_left) return left + " to rebuild, waiting to start";
  const uint64_t waiting = repair.bytes_waiting.value_or(0);
  std::string text =
      fmt::format("{:.0f}% done, {} to rebuild at {}/s, {} left", *repair.progress * 100,
                  SizeText(*repair.bytes_left - waiting), SizeText(*repair.bytes_per_second),
                  SpanText(*repair.seconds_left * 1000));
  if (waiting > 0) text += fmt::format("; {} more waiting", SizeText(waiting));
  return text;
}

std::string DiskText(const StorageReport& storage) {
  if (!storage.disk_bytes) return "unknown";
  std::string text = SizeText(*storage.disk_bytes) + " used";
  if (storage.data_bytes) text += fmt::format(" for {} of data", SizeText(*storage.data_bytes));
  text += fmt::format(", {} free", SizeText(*storage.free_bytes));
  if (storage.first_to_fill) {
    text += fmt::format("; {} fills first, in {}", *storage.first_to_fill,
                        SpanText(*storage.seconds_until_full * 1000));
  }
  return text;
}

std::string HistoryText(const HistoryReport& history) {
  std::string text = fmt::format("reaches back {} of {}",
                                 history.reach_ms ? SpanText(*history.reach_ms) : "an unknown part",
                                 SpanText(history.keep_ms));
  if (history.floor_ms > 0) text += fmt::format(" (floor {})", SpanText(history.floor_ms));
  if (history.disk_bytes) text += fmt::format("; {} on disks", SizeText(*history.disk_bytes));
  return text;
}

void ShowAdvice(const std::vector<Advice>& advice, Screen& screen) {
  if (advice.empty()) screen.Row("To do", "nothing");
  constexpr std::array<Color, 3> kColors = {kBad, kDoubtful, Color()};
  for (size_t i = 0; i < advice.size(); ++i) {
    Screen longer = screen;
    longer.Row(NameOf(advice[i].severity), advice[i].problem, kColors[Raw(advice[i].severity)]);
    longer.Row("", advice[i].action);
    if (i > 0 && longer.height() >= kHeight) {
      return screen.Row("", fmt::format("--json has {} more.", advice.size() - i));
    }
    screen = longer;
  }
}

}  // namespace

std::string ReportScreen(const Report& report, bool color) {
  Screen screen(color);
  screen.Row("Cluster",
             fmt::format("{} ({}, {}) at {}", report.cluster, NameOf(report.role.shown()),
                         NameOf(report.code), TimeText(report.time_ms)));
  ShowMirror(report, screen);
  if (report.witness) {
    screen.Row("Witness", WitnessText(*report.witness));
    screen.Row("Failover", FailoverText(*report.witness));
  }
  screen.Gap();
  ShowNodes(report, screen);
  ShowLogs(report, screen);
  ShowStripes(report, screen);
  screen.Row("Repair", RepairText(report));
  screen.Row("Disks", DiskText(report.storage));
  if (report.cores && IsWorthShowing(*report.cores)) screen.Row("Cores", CoresText(*report.cores));
  if (report.history.keep_ms > 0) screen.Row("History", HistoryText(report.history));
  if (report.backup) {
    const std::optional<int64_t> age_ms = report.backup->age_ms;
    screen.Row("Backup", age_ms ? SpanText(*age_ms) + " old" : "not known to have every log");
  }
  screen.Gap();
  ShowAdvice(report.advice, screen);
  return screen.text();
}

}  // namespace harbor
