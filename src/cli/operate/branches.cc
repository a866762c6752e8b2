#include "cli/operate/branches.h"

#include <numeric>

#include "cli/operate/recorded_change.h"
#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/backoff.h"
#include "log/owner/branch_messages.h"
#include "node/branches/branch_drop.h"

namespace harbor {
namespace {

using Stage = Branch::Stage;

// A few seconds of replay, and a flush.
constexpr CallOptions kFillCall{.timeout = 60s};

Stage StageOf(const Settings& settings, const Branch& branch) {
  const Branch* found = settings.branches.Numbered(branch.number);
  if (found == nullptr) Fail(Fault::kRefused, "branch {} was dropped meanwhile", branch.name);
  return found->stage;
}

Task<Branch> Record(Site& site, const BranchOrder& order) {
  std::optional<Branch> added;
  co_await site.Update([&](Settings& settings) {
    const Branch* named = settings.branches.Named(order.name);
    if (added && named != nullptr && Pack(*named) == Pack(*added)) return;
    added = settings.branches.Add({.name = order.name,
                                   .moment_ms = order.moment.date_ms,
                                   .port_offset = order.port_offset,
                                   .source_stamp = order.source_stamp},
                                  site.view().log_count());
  });
  co_return added.value();
}

// Those with the least of the mirror's work come first.
std::vector<NodeId> FirstOwners(const View& view) {
  std::map<NodeId, size_t> work;
  for (const LogId log : AllLogs(view)) {
    // A stream's writer is on the path of many logs' batches.
    work[view.OwnerOf(log).node] += IsLandingStream(log) ? 2 : 1;
  }
  std::vector<NodeId> nodes = FitOwners(view).nodes();
  if (nodes.empty()) Fail(Fault::kUnavailable, "no node is up");
  std::ranges::sort(nodes, {}, [&work](NodeId node) { return std::pair(work[node], node); });
  return nodes;
}

// The logs' records may be those of an earlier branch, so they start afresh in the same step.
Task<> CreateLogs(Site& site, const Branch& branch) {
  while (StageOf(site.settings(), branch) == Stage::kPinning) {
    const View& view = site.view();
    Settings settings = view.settings;
    ChangeSettings(settings,
                   [&](Settings& next) { next.branches.Advance(branch.number, Stage::kFilling); });
    const std::string lineage = LineageKey(settings);
    MetaStore::Transaction create{.expect = {{SettingsKey(), view.RevisionOf(SettingsKey())},
                                             {lineage, view.RevisionOf(lineage)}}};
    const std::vector<NodeId> nodes = FirstOwners(view);
    for (uint32_t parent = 0; parent < view.log_count(); ++parent) {
      const LogId log = branch.LogFor(LogId{parent});
      const Owner first = FirstOwner(settings, nodes[parent % nodes.size()],
                                     Epoch{Raw(view.OwnerOf(log).epoch) + 1});
      create.put.emplace_back(OwnerKey(log), PackMeta(first));
      create.put.emplace_back(PointerKey(log), "");
    }
    create.put.emplace_back(SettingsKey(), PackMeta(settings));
    co_await site.Commit(std::move(create));
    co_await site.Refresh();
  }
}

class Filling {
 public:
  Filling(Site& site, const Branch& branch, const BranchOrder& order)
      : site_(site), branch_(branch), order_(order), left_(order.moment.points.size()) {}

  Task<> Run() {
    co_await site_.ForEachLog<Empty>([this](LogId log) {
      return site_.CallOwner(PinForBranch{log, branch_.number, order_.moment.points.at(Raw(log))});
    });
    co_await CreateLogs(site_, branch_);
    co_await site_.ForEachLog<void>(std::bind_front(&Filling::FillLog, this),
                                    std::max(Site::kParallel, 2 * site_.view().members.size()));
  }

 private:
  Task<> FillLog(LogId parent) {
    FillBranchLog fill{branch_.LogFor(parent)};
    if (!order_.moment.log_times_ms.empty()) fill.time_ms = order_.moment.log_times_ms[Raw(parent)];
    uint64_t& left = left_[Raw(parent)];
    while ((left = co_await site_.CallOwner(fill, kFillCall)) > 0) {
      if (order_.progress) order_.progress(std::reduce(left_.begin(), left_.end()));
    }
  }

  Site& site_;
  const Branch& branch_;
  const BranchOrder& order_;
  std::vector<uint64_t> left_;  // By parent.
};

Task<> AwaitBound(Site& site, LogId log, uint64_t version) {
  co_await site.CallOwner(DescribeLog{log, version});
}

class CommandsDropper final : public BranchDropper {
 public:
  explicit CommandsDropper(Site& site) : site_(site) {}

  const View& view() const override { return site_.view(); }
  Task<> Update(std::function<void(Settings&)> change) override {
    co_await site_.Update(std::move(change));
  }
  Task<> AwaitBound(LogId log, uint64_t settings_version) override {
    return harbor::AwaitBound(site_, log, settings_version);
  }
  Task<std::set<LogId>> FindLostLogs(Branch branch) override {
    std::set<LogId> lost;
    for (const LogStatus& log : co_await LogsOfBranch(site_, std::move(branch))) {
      if (log.has_lost && !log.open) lost.insert(log.id);
    }
    co_return lost;
  }

 private:
  Site& site_;
};

Task<> EndUnlessServed(Site& site, const Branch& branch) {
  co_await site.Update([&](Settings& settings) {
    const Branch* found = settings.branches.Numbered(branch.number);
    if (found != nullptr && found->stage < Stage::kOpen) settings.branches.End(branch.number);
  });
}

Task<> AwaitOpen(Site& site, const Branch& branch, const Settings& opened) {
  co_await site.ForEachLog<void>(
      [&](LogId parent) { return AwaitBound(site, branch.LogFor(parent), opened.version); });
}

Task<> AwaitClosed(Site& site, const Branch& branch, const Settings& closing) {
  if (closing.branches.HasEnded(branch.number)) co_return;
  CommandsDropper dropper(site);
  co_await FinishDrop(dropper, branch, closing.version);
  if (!site.settings().branches.HasEnded(branch.number)) {
    Fail(Fault::kUnavailable, "etcd's contents were rebuilt meanwhile; run this again");
  }
}

}  // namespace

void RequireRoomForBranch(const Site& site) {
  if (!MustGiveWay(site.view(), GiveWay::kBranchGrowth)) return;
  Fail(Fault::kNoSpace, "{} has too little free space for a branch", site.name());
}

Task<Branch> MakeBranch(Site& site, BranchOrder order) {
  co_await site.Refresh();
  HARBOR_CHECK(order.moment.points.size() == site.view().log_count());
  if (const Branch* named = site.settings().branches.Named(order.name)) {
    const Branch earlier = *named;
    co_await (earlier.stage == Stage::kClosing ? DropBranch(site, earlier)
                                               : EndUnlessServed(site, earlier));
  }
  Branch branch = co_await Record(site, order);
  Filling filling(site, branch, order);
  Result<> filled = co_await Try(filling.Run());
  if (!filled.ok()) std::ignore = co_await Try(EndUnlessServed(site, branch));
  *filled;
  branch.stage = Stage::kFilling;
  co_return branch;
}

Task<> OpenBranch(Site& site, Branch branch) {
  const auto open = [&](Settings& settings) {
    if (StageOf(settings, branch) == Stage::kFilling) {
      settings.branches.Advance(branch.number, Stage::kOpen);
    }
    if (StageOf(settings, branch) != Stage::kOpen) {
      Fail(Fault::kRefused, "branch {} is being dropped", branch.name);
    }
  };
  const ChangeWords words{"the opening of branch " + branch.name,
                          fmt::format("To undo it, run `harbor branch drop {}`", branch.name)};
  co_await RecordAndAwait(site, words, open,
                          [&](const Settings& opened) { return AwaitOpen(site, branch, opened); });
}

Task<> DropBranch(Site& site, Branch branch) {
  const ChangeWords words{"the end of branch " + branch.name,
                          "It cannot be undone, and the nodes finish it once they can"};
  const auto close = [&](Settings& settings) {
    if (branch.number >= settings.branches.next_number) {
      Fail(Fault::kUnavailable, "etcd has lost the branch; run 'harbor recover', and then this");
    }
    BeginDrop(settings.branches, branch.number);
  };
  co_await RecordAndAwait(site, words, close, [&](const Settings& closing) {
    return AwaitClosed(site, branch, closing);
  });
}

Task<std::vector<LogStatus>> LogsOfBranch(Site& site, Branch branch) {
  std::vector<LogStatus> held = co_await site.HeldLogs(Site::Held::kWithBranches);
  std::vector<LogStatus> logs;
  for (uint32_t parent = 0; parent < site.view().log_count(); ++parent) {
    logs.push_back({.id = branch.LogFor(LogId{parent}), .problem = "no node serves it"});
  }
  for (LogStatus& log : held) {
    if (!IsBranchLog(log.id) || BranchNumberOf(log.id) != branch.number) continue;
    if (log.epoch >= site.view().OwnerOf(log.id).epoch) {
      std::swap(logs.at(Raw(ParentOf(log.id))), log);
    }
  }
  co_return logs;
}

}  // namespace harbor
