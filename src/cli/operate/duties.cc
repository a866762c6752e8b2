#include "cli/operate/duties.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/site/etcd_memory.h"
#include "cluster/members/site/old_etcd.h"
#include "cluster/members/upkeep/record_upkeep.h"
#include "log/format/formats.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

// Long enough for an owner to hear that a node is down.
constexpr Duration kLookInterval = 1s;
constexpr Duration kLogPatience = 20s;
constexpr Duration kDrainPollInterval = 500ms;
constexpr size_t kListsAtOnce = 8;

// Refreshes the view, and yields whether any node answered that etcd is not old. No log checks a
// change of duty afterwards, so silence will not do.
Task<bool> RefreshAndConfirm(Site& site) {
  co_await site.Refresh();
  const Truth is_old = co_await FindWhetherEtcdIsOld(site.network(), site.meta(), site.view());
  if (is_old == Truth::kYes) FailAsOld(site.name());
  co_return is_old != Truth::kUnknown;
}

void CheckOthersSuffice(Site& site, const Member& member) {
  View without = site.view();
  without.members.erase(member.id());
  const bool has_last_room = HasRoom(site.view()) && !HasRoom(without);
  try {
    PlaceInGroup(Cluster(site.network(), site.meta(), {}, std::move(without)), 0);
  } catch (const Error& error) {
    Fail(Fault::kRefused, "without {}, {}", member.name, error.what());
  }
  if (has_last_room)
    Fail(Fault::kRefused, "without {}, too few disks have room to write", member.name);
}

// Why the first log that may need these nodes does, or nothing.
Task<std::string> FindNeed(Site& site, const std::vector<std::string>& names) {
  const std::vector<LogStatus> held = co_await site.HeldLogs(Site::Held::kWithBranches);
  const View& view = site.view();
  std::map<LogId, const LogStatus*> current;
  for (const LogStatus& log : held) {
    if (log.epoch >= view.OwnerOf(log.id).epoch) current[log.id] = &log;
  }
  for (const LogId id : AllLogs(view)) {
    if (view.OwnerOf(id).epoch == Epoch{}) continue;
    const LogStatus* log = current[id];
    if (log == nullptr) co_return fmt::format("log {} has no owner that can tell", Raw(id));
    for (const std::string& name : names) {
      if (std::ranges::count(log->awaited, NodeIdOf(name)) == 0) continue;
      co_return fmt::format("log {} cannot tell where it ends without {}", Raw(id), name);
    }
    if (!log->open || !log->health.surveyed) {
      co_return fmt::format("log {} cannot yet tell what it needs", Raw(id));
    }
    const auto unreadable =
        log->health.stripes_by_lost | std::views::drop(view.settings.code.m + 1);
    if (std::ranges::any_of(unreadable, [](uint64_t stripes) { return stripes > 0; })) {
      co_return fmt::format("log {} cannot be read without nodes that are down", Raw(id));
    }
  }
  co_return "";
}

void RequireUp(const Member& member) {
  if (member.up) return;
  Fail(Fault::kRefused, "{} is down; start it, or evict it if its disk is gone", member.name);
}

const Member& MemberNamed(const View& view, const std::string& name) {
  const Member* found = view.Find(NodeIdOf(name));
  if (found == nullptr) Fail(Fault::kNotFound, "there is no node named {}", name);
  return *found;
}

// By their owners' word. One that is not open may need it.
Task<size_t> CountLogsThatNeed(Site& site, NodeId node) {
  const std::vector<LogStatus> held = co_await site.HeldLogs(Site::Held::kWithBranches);
  std::vector<LogId> needing = AllLogs(site.view());
  for (const LogStatus& log : held) {
    const Owner owner = site.view().OwnerOf(log.id);
    if (!log.open || !log.writable || log.epoch < owner.epoch || owner.node == node) continue;
    if (std::ranges::count(log.health.drained, node) > 0) std::erase(needing, log.id);
  }
  co_return needing.size();
}

Task<bool> AwaitEmpty(Site& site, std::string name, std::function<void(std::string)> show) {
  while (true) {
    co_await site.Refresh();
    if (IsMarkedAsRestored(site.view())) FailAsOld(site.name());
    const Member member = MemberNamed(site.view(), name);
    if (member.duty != Duty::kDraining) Fail(Fault::kRefused, "the drain was cancelled");
    RequireUp(member);
    const Callee callee = CalleeFor(site.view(), member);
    auto status = co_await Try(site.network().Call(callee, GetNodeStatus{}));
    if (status.ok() && !status->disk_problem.empty()) {
      const size_t logs = co_await CountLogsThatNeed(site, member.id());
      if (logs == 0) co_return false;
      show(fmt::format("{} logs still need its disk", logs));
      co_await Sleep(kLookInterval);
      continue;
    }
    const std::vector<LogId> all = AllLogs(site.view());
    const auto list = [&](size_t i) {
      return site.network().Call(callee, ListCopies{all[i]}, {.timeout = 30s});
    };
    auto lists = co_await ForEach<CopyList>(all.size(), kListsAtOnce, list);
    size_t logs = 0;
    size_t copies = 0;
    bool answered = true;
    for (uint32_t log = 0; log < lists.size(); ++log) {
      if (site.view().OwnerOf(all[log]).node == member.id()) ++logs;
      if (lists[log].ok()) copies += lists[log]->copies.size();
      answered &= lists[log].ok();
    }
    if (answered && logs == 0 && copies == 0) co_return true;
    show(fmt::format("{} logs and {} copies left", logs, copies));
    // Listing costs the node a look at each file.
    co_await Sleep(kDrainPollInterval + static_cast<int64_t>(copies) * 100us);
  }
}

}  // namespace

Task<> BeginDrain(Site& site, std::string name) {
  const Instant give_up = Now() + kLogPatience;
  while (true) {
    const bool confirmed = co_await RefreshAndConfirm(site);
    const View& view = site.view();
    Member member = MemberNamed(view, name);
    CheckOthersSuffice(site, member);
    if (member.duty == Duty::kEvicted) Fail(Fault::kRefused, "{} is evicted", name);
    RequireUp(member);
    if (!confirmed) {
      if (Now() >= give_up) Fail(Fault::kUnavailable, "no node of {} answers", site.name());
      co_await Sleep(kLookInterval);
      continue;
    }
    if (member.duty == Duty::kDraining) co_return;
    member.SetDuty(Duty::kDraining);
    RequireUpgraded(view);
    MetaStore::Transaction drain{.put = {{MemberKey(name), PackMeta(member)}}};
    for (const auto& [id, other] : view.members) {
      drain.expect.emplace_back(MemberKey(other.name), view.RevisionOf(MemberKey(other.name)));
    }
    if ((co_await site.meta().Commit(std::move(drain))).applied) co_return;
  }
}

Task<> CancelDrain(Site& site, std::string name) {
  co_await site.RefreshToChange();
  co_await UpdateMember(site.meta(), name, [&name](Member& member) {
    if (member.duty == Duty::kEvicted) Fail(Fault::kRefused, "{} is evicted", name);
    member.SetDuty(Duty::kServing);
  });
}

Task<bool> AwaitDrained(Site& site, std::string name, std::function<void(std::string)> show) {
  auto emptied = co_await Try(AwaitEmpty(site, std::move(name), std::move(show)));
  // Either outcome may rest on an etcd that has only just been restored.
  co_await site.RefreshToChange();
  co_return *emptied;
}

Task<> RequireDispensable(Site& site, std::vector<std::string> names) {
  const Instant give_up = Now() + kLogPatience;
  while (true) {
    co_await Sleep(kLookInterval);
    std::string need = co_await FindNeed(site, names);
    const bool confirmed = co_await RefreshAndConfirm(site);
    if (need.empty() && !confirmed) need = "no node answers in time";
    if (need.empty()) co_return;
    if (Now() < give_up) continue;
    Fail(Fault::kRefused,
         "nothing was evicted, since the last blocks of some writes may be on {}: {}. Start the "
         "nodes that are down; only if those disks are gone for good, add --accept-loss",
         fmt::join(names, ", "), need);
  }
}

Task<std::set<NodeId>> NodesWithoutDirectories(Site& site) {
  const auto members = std::views::keys(site.view().members);
  std::set<NodeId> nodes(members.begin(), members.end());
  const std::vector<LogId> logs = AllLogs(site.view());
  const auto read = [&](size_t i) { return site.meta().Commit({.get = {PointerKey(logs[i])}}); };
  for (auto& outcome : co_await ForEach<MetaStore::Outcome>(logs.size(), kListsAtOnce, read)) {
    const MetaStore::Record& record = outcome->got.at(0);
    if (record.check == MetaStore::Check::kFailed) co_return {};
    if (record.value.empty()) continue;
    const auto pointer = UnpackMeta<Pointer>(record.value);
    // A log that has not opened since `recover`, or is in doubt, may have a later directory.
    if (pointer.doubt || GenerationOf(pointer.directory.id.epoch) < site.view().settings.generation)
      co_return {};
    for (const Holder& holder : pointer.directory.holders) {
      nodes.erase(holder.node);
    }
  }
  co_return nodes;
}

}  // namespace harbor
