#include "node/branches/branch_shedding.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/site/etcd_memory.h"
#include "core/runtime/for_each.h"
#include "log/owner/branch_messages.h"
#include "mirror/wire/own_settings.h"
#include "node/branches/branch_drop.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {
namespace {

using Stage = Branch::Stage;

constexpr Duration kAskAgainInterval = 1s;
// For one branch's space to be freed, and for that to be known, before the next goes.
constexpr Duration kFreeingTime = 5s;
// One refused write makes a disk seem full for a second. And in this time trims may free enough.
constexpr Duration kFullForSure = 3s;
constexpr size_t kLogsAtOnce = 128;
// Branches are small if they hold less than this part of the disks' reserves.
constexpr uint64_t kSmallDivisor = 8;

GiveWay StepThatTakes(const Branch& branch) {
  if (branch.stage == Stage::kClosing) return GiveWay::kNothing;
  return branch.stage == Stage::kOpen ? GiveWay::kOpenBranches : GiveWay::kAllThatIsSpare;
}

std::optional<Branch> NextToGo(const View& view, const RoomFacts& facts) {
  const std::vector<Branch>& all = view.settings.branches.all;
  const auto first = std::ranges::min_element(all, {}, StepThatTakes);
  if (first == all.end() || StepThatTakes(*first) > WhatGivesWay(facts)) return std::nullopt;
  return *first;
}

// Null while the reseed has yet to empty the logs.
const Branch* OldCopyAfterReseed(const Settings& settings) {
  const Branch* branch = settings.branches.Named(kOldCopyBranch);
  const bool is_it = branch != nullptr && branch->port_offset == 0;
  return is_it && (settings.role.Is<roles::Standby>() || settings.TakesWrites()) ? branch : nullptr;
}

// As far as the view can tell.
bool OneMayBeDue(const View& view) {
  if (view.settings.branches.all.empty() || IsMarkedAsRestored(view)) return false;
  RoomFacts worst = RoomOf(view);
  worst.history_is_spent = true;
  return NextToGo(view, worst).has_value() || OldCopyAfterReseed(view.settings) != nullptr;
}

class Shedder final : public BranchDropper {
 public:
  Shedder(Cluster& cluster, const BlockStore& store) : cluster_(cluster), store_(store) {}

  // Yields whether one was due.
  Task<bool> DropNext() {
    if (!HasRoom(cluster_)) co_await Sleep(kFullForSure);
    if (!co_await AnyParentWrites()) co_return false;
    // Throws if too few nodes are up for any room to help.
    PlaceNearSelf(cluster_);
    if (co_await DropOldCopy()) co_return true;
    const std::optional<Branch> branch = NextToGo(cluster_.view(), co_await LearnFacts());
    if (!branch) co_return false;
    if (branch->stage != Stage::kClosing) {
      spdlog::warn("branch {} is being dropped, since the cluster needs its room", branch->name);
      co_await Update([&](Settings& next) { BeginDrop(next.branches, branch->number); });
    }
    const Branch* left = settings().branches.Numbered(branch->number);
    if (left != nullptr && left->stage == Stage::kClosing) {
      co_await FinishDrop(*this, *left, settings().version);
    }
    co_return true;
  }

  const View& view() const override { return cluster_.view(); }

  Task<> Update(std::function<void(Settings&)> change) override {
    return ChangeOwnSettings(cluster_, [change, seen = settings().version](Settings& stored) {
      if (stored.version < seen) Fail(Fault::kUnavailable, "etcd's contents were lost or replaced");
      change(stored);
    });
  }

  Task<> AwaitBound(LogId log, uint64_t settings_version) override {
    co_await CallOwner(DescribeLog{log, settings_version});
  }

  Task<std::set<LogId>> FindLostLogs(Branch branch) override {
    std::set<LogId> lost;
    for (const auto& [id, log] : co_await StatusOf(Branches{{branch}}.Logs(view().log_count()))) {
      if (log.has_lost && !log.open) lost.insert(id);
    }
    co_return lost;
  }

 private:
  template <class Request>
  Task<typename Request::Reply> CallOwner(const Request& request) {
    return cluster_.Call(cluster_.view().OwnerOf(request.log).node, request);
  }

  // Yields whether a new copy has taken its place.
  Task<bool> DropOldCopy() {
    const Settings seen = settings();
    const Branch* old = OldCopyAfterReseed(seen);
    if (old == nullptr) co_return false;
    for (uint32_t log = 0; log < view().log_count(); ++log) {
      auto parent = co_await Try(CallOwner(DescribeLog{LogId{log}, seen.version}));
      if (!parent.ok() || !HoldsACopy(*parent)) co_return false;
      if (!old->HasLogs()) continue;
      const LogId id = old->LogFor(LogId{log});
      auto kept = co_await Try(CallOwner(DescribeLog{id}));
      if (kept.ok() && !Supplants(*parent, *kept)) co_return false;
      if (!kept.ok() && !(co_await FindLostLogs(*old)).contains(id)) co_return false;
    }
    co_await Update([&](Settings& next) { BeginDrop(next.branches, old->number); });
    co_return true;
  }

  // Leaves out those whose owners do not answer.
  Task<std::map<LogId, LogStatus>> StatusOf(std::vector<LogId> logs) {
    std::ranges::sort(logs);
    std::set<NodeId> owners;
    Gather<NodeStatus> answers;
    for (const LogId log : logs) {
      const NodeId owner = cluster_.view().OwnerOf(log).node;
      if (owners.insert(owner).second) answers.Add(0, cluster_.Call(owner, GetNodeStatus{}));
    }
    std::map<LogId, LogStatus> found;
    const auto note = [&](const LogStatus& log) {
      if (!std::ranges::binary_search(logs, log.id)) return;
      if (log.epoch >= cluster_.view().OwnerOf(log.id).epoch) found[log.id] = log;
    };
    while (auto answer = co_await answers.Next()) {
      if (!answer->result.ok()) continue;
      std::ranges::for_each(answer->result->logs, note);
      std::ranges::for_each(answer->result->branch_logs, note);
    }
    co_return found;
  }

  // Asks the logs only if the view does not settle it.
  Task<RoomFacts> LearnFacts() {
    if (NextToGo(cluster_.view(), LastingRoomOf(cluster_.view())))
      co_return LastingRoomOf(cluster_.view());
    const bool is_tight = LastingRoomOf(cluster_.view()).headroom == Headroom::kTight;
    const bool is_spent = is_tight && co_await IsAllHistorySpent();
    const bool are_small = is_spent && co_await AreBranchesSmall();
    RoomFacts facts = LastingRoomOf(cluster_.view());
    facts.history_is_spent = is_spent;
    facts.branches_are_small = are_small;
    co_return facts;
  }

  // A parent's past has the tables that only its pins keep. With a floor, it has history too.
  Task<bool> AreBranchesSmall() {
    std::vector<LogId> logs = settings().branches.Logs(view().log_count());
    for (uint32_t parent = 0; parent < view().log_count(); ++parent) {
      logs.push_back(LogId{parent});
    }
    const std::map<LogId, LogStatus> found = co_await StatusOf(logs);
    uint64_t bytes = 0;
    for (const auto& [id, log] : found) {
      if (IsBranchLog(id)) {
        bytes += log.health.data_bytes;
      } else if (settings().KeptHistory().floor_ms == 0) {
        bytes += log.past.bytes;
      }
    }
    const Code code = settings().code;
    const uint64_t on_each_disk = bytes * code.width() / code.k / cluster_.view().members.size();
    // A drop cannot be undone, so a log that does not answer counts as empty.
    co_return on_each_disk < store_.usage().reserve_bytes / kSmallDivisor;
  }

  // A log that does not answer may have more.
  Task<bool> IsAllHistorySpent() {
    auto answers = co_await ForEach<bool>(view().log_count(), kLogsAtOnce, [this](size_t log) {
      return CallOwner(IsHistorySpent{static_cast<LogId>(log)});
    });
    co_return std::ranges::all_of(answers, [](auto& spent) { return spent.ok() && *spent; });
  }

  // Otherwise etcd may be from a backup.
  Task<bool> AnyParentWrites() {
    for (uint32_t log = 0; log < view().log_count(); ++log) {
      auto parent = co_await Try(CallOwner(DescribeLog{LogId{log}}));
      if (parent.ok() && parent->writable) co_return true;
    }
    co_return false;
  }

  Cluster& cluster_;
  const BlockStore& store_;
};

}  // namespace

bool Supplants(const LogDescription& log, const LogDescription& old) {
  const Position end = old.end.position;
  if (end == 0 || !old.whole) return true;
  const Term& was = old.history.TimesAt(end);
  const Term& now = log.history.TimesAt(log.end.position);
  if (log.end.position >= end && log.history.Has(end, was.id)) return true;
  const auto follows_loss = [&](const Term& one) {
    return log.history.HasLossAfter(one.first - 1);
  };
  if (was.founder != now.founder || std::ranges::any_of(log.history.terms, follows_loss))
    return false;
  if (was.stamp == now.stamp) return log.history.At(end) == nullptr;
  // Its fork was exported against the reign that ended it.
  const Branch* branch = log.settings.branches.Named(kOldCopyBranch);
  if (branch == nullptr || !branch->source_stamp || *branch->source_stamp == was.stamp)
    return false;
  return std::ranges::count(log.history.terms, *branch->source_stamp, &Term::stamp) > 0;
}

bool HoldsACopy(const LogDescription& log) { return log.whole && log.end.position > 0; }

Task<> ShedBranches(Cluster& cluster, const BlockStore& store) {
  Shedder shedder(cluster, store);
  while (true) {
    while (!OneMayBeDue(cluster.view()) || !IsInCharge(cluster)) {
      co_await cluster.changed().Wait();
    }
    Result<bool> dropped = co_await Try(shedder.DropNext());
    co_await Sleep(dropped.ok() && *dropped ? kFreeingTime : kAskAgainInterval);
  }
}

}  // namespace harbor
