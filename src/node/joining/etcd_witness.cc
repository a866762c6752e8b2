#include "node/joining/etcd_witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/promise.h"
#include "node/joining/checked_file.h"

namespace harbor {
namespace {

using Record = MetaStore::Record;

constexpr uint8_t kFileVersion = 1;
constexpr const char* kFile = "seen";
constexpr size_t kMostRecords = 8;
// Checks keep out of a takeover's way.
constexpr Duration kLeastDelay = 500ms;
constexpr Duration kSpreadPerRoot = 20ms;
constexpr Duration kDelayPerNode = 5ms;
// A watch that is resumed on a restored etcd, as after a pause, may show no sign of that.
constexpr Duration kLongestUnchecked = 10s;

}  // namespace

Task<> EtcdWitness::Load() {
  const auto read = [](std::shared_ptr<Disk> disk) -> Task<Known> {
    const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
    co_return UnpackVersioned<Known>(kFileVersion, "the memory of etcd", record);
  };
  if (auto known = co_await Try(read(disk_)); known.ok()) known_ = std::move(*known);
}

EtcdWitness::Known EtcdWitness::KnownFrom(const View& view) {
  const Record& newest = view.newest();
  Known known{{view.settings.id, view.settings.generation, newest.revision, {newest}},
              {.changes = view.settings.version}};
  for (const auto& [id, member] : view.members) {
    known.counts.changes += 1 + member.duty_changes;
  }
  for (const LogId log : LogsAndPossibleStreams(view.log_count())) {
    known.counts.epochs += Raw(view.OwnerOf(log).epoch);
  }
  return known;
}

// While etcd is being rebuilt, the view may have records of both generations.
bool EtcdWitness::IsFollowing() const {
  return known_.memory.IsOf(cluster_.settings()) && follower_.through().has_value();
}

EtcdMemory EtcdWitness::Recall() const {
  EtcdMemory memory = known_.memory;
  if (!IsFollowing() || knows_more_) return memory;
  memory.through = std::max(memory.through, *follower_.through());
  const Record& newest = cluster_.view().newest();
  if (std::ranges::count(memory.records, newest.revision, &Record::revision) > 0) return memory;
  if (memory.records.size() >= kMostRecords) memory.records.pop_back();
  memory.records.push_back(newest);
  return memory;
}

bool EtcdWitness::Exceeds(const Known& known, const Roster& roster, const View& view, NodeId self) {
  // Even across a `recover`, which may have heard no node that knew of them.
  const auto is_missed = [&](const Member& member) {
    return member.duty != Duty::kEvicted && member.id() != self &&
           view.Find(member.id()) == nullptr;
  };
  if (roster.cluster == view.settings.id && std::ranges::any_of(roster.members, is_missed)) {
    return true;
  }
  if (view.settings.version == 0 || !known.memory.IsOf(view.settings)) return false;
  const Counts now = KnownFrom(view).counts;
  return known.counts.changes > now.changes || known.counts.epochs > now.epochs;
}

Task<> EtcdWitness::Check(const View& view, Occasion occasion) {
  MetaStore& meta = cluster_.meta();
  const Settings settings = view.settings;
  Known next = KnownFrom(view);
  known_.memory = Recall();
  bool knows_more = false;
  if (known_.memory.IsOf(settings)) {
    next.memory.through = std::max(next.memory.through, known_.memory.through);
  }
  if (known_.memory.IsOf(settings) || known_.memory.IsLaterThan(settings)) {
    knows_more = co_await (occasion == Occasion::kJoining ? HasForgotten(meta, known_.memory)
                                                          : relay_.HasForgotten(known_.memory));
  }
  const Roster roster = roster_.Latest();
  const bool whole = occasion == Occasion::kAfterAbsence;
  if (!knows_more && (whole || Exceeds(known_, roster, view, cluster_.self()))) {
    const View present = co_await relay_.ReadView();
    knows_more =
        next.memory.IsOf(present.settings) && Exceeds(known_, roster, present, cluster_.self());
  }
  if (knows_more) {
    const Record mark = co_await MarkAsRestored(meta, settings);
    if (IsFollowing() && mark.key == RestoredKey(cluster_.settings())) cluster_.Learn(mark);
    if (!knows_more_) {
      spdlog::error("etcd is older than what this node has seen; run `harbor recover --force`");
    }
  } else {
    known_ = std::move(next);
  }
  knows_more_ = knows_more;
}

Task<> EtcdWitness::CheckBeforeJoining(const View& view) { return Check(view, Occasion::kJoining); }

Task<> EtcdWitness::Run() { return FirstOf(KeepChecking(), KeepSaving()); }

// The roots take turns at etcd. The others check together, so that their relays ask once.
Duration EtcdWitness::DelayOfCheck() const {
  const Uplink& uplink = relay_.uplink();
  const size_t nodes = cluster_.view().members.size();
  if (!uplink.IsRoot()) {
    return kLeastDelay + std::min(kDelayPerNode * static_cast<int64_t>(nodes), kLongestUnchecked);
  }
  const size_t place = Raw(cluster_.self()) % std::min(nodes, uplink.roots());
  return kLeastDelay + kSpreadPerRoot * static_cast<int64_t>(place);
}

Task<> EtcdWitness::KeepChecking() {
  const View& view = cluster_.view();
  const bool was_marked = IsMarkedAsRestored(view);
  const auto is_overruled = [&] { return !was_marked && !knows_more_ && IsMarkedAsRestored(view); };
  // It changes whenever this node is marked down or up.
  const auto own_spell = [&] {
    const Member& self = *view.Find(cluster_.self());
    return std::pair(self.up, self.since_ms);
  };
  auto checked_spell = own_spell();
  // A restored etcd's revision may catch up before the watch is back, which then shows nothing.
  uint64_t reconnections = follower_.reconnections();
  const auto has_news = [&] {
    return Recall().records.size() > 1 || follower_.etcd_lacks_view() || is_overruled() ||
           follower_.reconnections() != reconnections;
  };
  for (Result<> checked = Done{};;) {
    const Instant due = Now() + kLongestUnchecked;
    while (checked.ok() && !has_news() && Now() < due) {
      co_await cluster_.changed().Wait(due);
    }
    known_.memory = Recall();
    const Instant at = Now() + DelayOfCheck();
    while (!is_overruled() && co_await cluster_.changed().Wait(at)) {
    }
    if (!IsFollowing()) continue;
    reconnections = follower_.reconnections();
    // A node that was marked down may have been away for longer than etcd keeps its past.
    const auto spell = own_spell();
    const bool saw_mark = is_overruled();
    const auto occasion = spell == checked_spell ? Occasion::kRoutine : Occasion::kAfterAbsence;
    checked = co_await Try(Check(view, occasion));
    if (saw_mark && !knows_more_)
      Fail(Fault::kUnavailable, "etcd is older than what another node has seen");
    if (checked.ok()) checked_spell = spell;
    noted_.Notify();
  }
}

Task<> EtcdWitness::KeepSaving() {
  for (Bytes saved;;) {
    while (PackVersioned(kFileVersion, known_) == saved) {
      co_await noted_.Wait();
    }
    saved = PackVersioned(kFileVersion, known_);
    std::ignore = co_await Try(WriteCheckedFile(disk_, kFile, saved));
  }
}

}  // namespace harbor
