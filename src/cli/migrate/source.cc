#include "cli/migrate/source.h"

#include <random>

#include "cli/load/clock.h"
#include "core/base/slots.h"
#include "log/state/gaps.h"

namespace harbor::migrate {
namespace {

int64_t MonotonicMs() { return load::Now().time_since_epoch() / 1ms; }

size_t LeftOf(int64_t limit, int64_t used) {
  return limit == 0 ? Room::kUnlimited : std::max<int64_t>(limit - used, 0);
}

std::pair<int64_t, int64_t> VersionOf(const ServerInfo& info) {
  const std::string text = info.Text("redis_version");
  return {NumberAt(text), NumberAt(text, text.find('.') + 1)};
}

void RequireImportable(const std::string& server, const ServerInfo& info, bool only_this_database) {
  if (VersionOf(info).first < 7) {
    Fail(Fault::kRefused, "{} has version {:?}, and an import needs Redis 7.0 or later", server,
         info.Text("redis_version"));
  }
  const std::string role = info.Text("harbor_role");
  if (info.Text("role") != "master" || role == "standby" || role == "deposed") {
    Fail(Fault::kRefused,
         "{} is a replica or a standby, which may lack writes; import from its primary", server);
  }
  for (const std::string& name : info.NamesFrom("db")) {
    if (only_this_database || name == "db0" || info.Number(name, "keys") == 0) continue;
    Fail(Fault::kRefused,
         "{} has keys in database {}, and Harbor has only one; choose one, as in --from "
         "redis://HOST:PORT/0",
         server, NumberAt(name, 2));
  }
}

// The earlier INFO is itself counted in the later.
bool WereCountsReset(const ServerInfo& before, const ServerInfo& now) {
  return std::ranges::any_of(before.NamesFrom("cmdstat_"), [&](const std::string& name) {
    return now.Number(name, "calls") < before.Number(name, "calls") + (name == "cmdstat_info");
  });
}

}  // namespace

size_t FreeBytes(const ServerInfo& info) {
  return LeftOf(info.Number("maxmemory"),
                info.Number("used_memory") - info.Number("mem_not_counted_for_evict"));
}

Source::Source(SourceOptions options, Room& room, std::function<WallMs()> target_date)
    : options_(std::move(options)),
      room_(room),
      target_date_(std::move(target_date)),
      router_(options_.servers, options_.credentials),
      client_(options_.credentials),
      target_offset_ms_(OffsetOf(target_date_)) {
  uint32_t slots = 0;
  for (const load::SlotRange& range : router_.logs()) {
    const std::string shard = router_.Owner(is_harbor() ? 0 : range.first);
    if (surveys_.contains(shard)) continue;
    shards_.push_back(shard);
    const ClusterView& view = surveys_.emplace(shard, Examine(shard)).first->second.view;
    if (view.slots_by_id != first_view().slots_by_id)
      Fail(Fault::kUnavailable, "{} and {} disagree on who has which slots", shards_[0], shard);
    slots += view.own_slots;
    if (is_harbor()) break;
    LearnAbilities(shard);
  }
  if (slots != kSlots)
    Fail(Fault::kUnavailable, "the source's servers have {} slots in place of {}", slots, kSlots);
  room_.Restart();
  Refresh();
}

int64_t Source::SkewOf(BytesView key) const {
  const int64_t skew_ms =
      surveys_.at(shards_.size() == 1 ? shards_[0] : router_.Owner(SlotOf(key))).skew_ms;
  return std::abs(skew_ms) > kDateSlackMs ? skew_ms : 0;
}

WallMs Source::TargetDate() const { return MonotonicMs() + target_offset_ms_; }

void Source::RequireUnchanged() {
  target_offset_ms_ = OffsetOf(target_date_);
  for (const auto& [shard, before] : surveys_) {
    const Survey now = Examine(shard);
    if (now.identity != before.identity || now.view.slots_by_id != before.view.slots_by_id) {
      Fail(Fault::kUnavailable, "{} has restarted or failed over, or has other slots or databases",
           shard);
    }
    if (std::abs(now.skew_ms - before.skew_ms) > kDateSlackMs) {
      Fail(Fault::kUnavailable, "the clock of {} has jumped, or this cluster's has", shard);
    }
  }
  TellRoom();
}

void Source::Refresh() {
  std::ranges::for_each(shards_, std::bind_front(&Source::ReadInfo, this));
  TellRoom();
}

KeyCount Source::CountKeys() const {
  const std::string database = fmt::format("db{}", options_.credentials.database);
  KeyCount count;
  for (const auto& [shard, info] : infos_) {
    count.expiring += info.Number(database, "expires");
    count.lasting += info.Number(database, "keys") - info.Number(database, "expires");
  }
  return count;
}

int64_t Source::CallsOf(const std::string& command) const {
  int64_t calls = 0;
  for (const auto& [shard, info] : infos_) {
    calls += info.CallsOf(command);
  }
  return calls;
}

Lineage Source::lineage() const {
  const auto is_id = [](const std::string& id) { return id.find_first_not_of('0') != id.npos; };
  Lineage lineage;
  for (const auto& [shard, info] : infos_) {
    for (const std::string& id : {info.Text("run_id"), surveys_.at(shard).view.own_id}) {
      if (is_id(id)) lineage.names.insert(id);
    }
    if (const std::string id = info.Text("master_replid"); is_id(id))
      lineage.histories[id] = info.Number("master_repl_offset");
    if (const std::string id = info.Text("master_replid2"); is_id(id))
      lineage.forks[id] = info.Number("second_repl_offset");
  }
  return lineage;
}

void Source::LearnAbilities(const std::string& shard) {
  const load::Reply known = Ask(shard, {"COMMAND", "INFO", "HPEXPIRETIME", "SPEXPIRETIME"});
  if (!known.At(0).items.empty()) types_with_deadlines_.insert(KeyType::kHash);
  if (!known.At(1).items.empty()) types_with_deadlines_.insert(KeyType::kSet);
  // Where CONFIG is forbidden, the room learns this limit from dropped connections.
  const auto setting = [&](const char* name) {
    const load::Reply reply = client_.Call(shard, {"CONFIG", "GET", name}, kSourcePatience);
    return reply.items.empty() ? "" : reply.At(1).text;
  };
  client_limits_[shard] = setting("maxmemory-clients");
  compresses_lists_ |= NumberAt(setting("list-compress-depth")) > 0;
}

void Source::ReadInfo(const std::string& shard) {
  ServerInfo info(Ask(shard, {"INFO", "all"}).text);
  if (WereCountsReset(infos_[shard], info))
    Fail(Fault::kUnavailable, "{} has restarted, or its statistics were reset", shard);
  infos_[shard] = std::move(info);
}

void Source::TellRoom() {
  size_t free = Room::kUnlimited;
  for (const auto& [shard, info] : infos_) {
    const std::string& limit = client_limits_[shard];
    const int64_t for_clients =
        limit.ends_with('%') ? info.Number("maxmemory") / 100 * NumberAt(limit) : NumberAt(limit);
    free =
        std::min({free, FreeBytes(info), LeftOf(for_clients, info.Number("mem_clients_normal"))});
  }
  room_.SetFree(free);
}

Source::Survey Source::Examine(const std::string& shard) {
  ReadInfo(shard);
  const ServerInfo& info = infos_[shard];
  Survey survey{.view = {.own_slots = kSlots}};
  if (info.Text("cluster_enabled") == "1" && !is_harbor())
    survey.view = ParseClusterView(shard, Ask(shard, {"CLUSTER", "NODES"}).text);
  if (info.Text("role") == "slave" && (options_.was_opened || surveys_.contains(shard)))
    Fail(Fault::kUnavailable, "{} has failed over", shard);
  RequireImportable(shard, info, options_.only_this_database);
  if (options_.is_followed) RequireReportsOfAllKeys(shard);
  // Tracking does not report SWAPDB, nor what a server loads while it is a replica.
  survey.identity =
      fmt::format("{} {} {} {} {} {}", info.Text("run_id"), info.Text("harbor_cluster"),
                  info.Text("master_replid2"), survey.view.own_epoch, info.CallsOf("swapdb"),
                  info.CallsOf("flushall"));
  const auto read_clock = [&] {
    const load::Reply time = Ask(shard, {"TIME"});
    return NumberAt(time.At(0).text) * 1000 + NumberAt(time.At(1).text) / 1000;
  };
  survey.skew_ms = OffsetOf(read_clock) - target_offset_ms_;
  return survey;
}

// From this version on, Redis reports only the keys that the user may read. No pattern but that of
// all keys matches a random name, and a server checks that before it looks at the slot.
void Source::RequireReportsOfAllKeys(const std::string& shard) {
  if (is_harbor() || VersionOf(infos_[shard]) < std::pair<int64_t, int64_t>(8, 10)) return;
  const Bytes name = fmt::format("\x7f{}\x7f", std::random_device()());
  if (client_.Call(shard, {"GET", name}, kSourcePatience).text.starts_with("NOPERM")) {
    Fail(Fault::kRefused,
         "{} would not report the keys that the import's user may not read; let it read all, with "
         "%R~*",
         shard);
  }
}

load::Reply Source::Ask(const std::string& shard, const load::Command& command) {
  return Demand(client_, is_harbor() ? router_.Owner(0) : shard, command);
}

// A slow answer says little about when the clock was read.
int64_t Source::OffsetOf(const std::function<WallMs()>& read_clock) {
  constexpr int kTries = 10;
  for (int i = 0; i < kTries; ++i) {
    const int64_t asked_ms = MonotonicMs();
    const WallMs clock_ms = read_clock();
    const int64_t took_ms = MonotonicMs() - asked_ms;
    if (took_ms < kDateSlackMs / 2) return clock_ms - asked_ms - took_ms / 2;
  }
  Fail(Fault::kUnavailable, "answers take too long to compare the clocks");
}

}  // namespace harbor::migrate
