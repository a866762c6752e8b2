#include "cli/operate/duties.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/landing_streams.h"
#include "cluster/members/old_etcd.h"
#include "cluster/members/placement.h"
#include "cluster/members/record_upkeep.h"

namespace harbor {
namespace {

// Long enough for an owner to hear that a node is down.
constexpr Duration kLookInterval = 1s;
constexpr Duration kLogPatience = 20s;

// Refreshes the view, and yields whether any node answered that etcd is not old. No log checks a
// change of duty afterwards, so silence will not do.
Task<bool> RefreshAndConfirm(Site& site) {
  co_await site.Refresh();
  const std::optional<bool> is_old = co_await AskWhetherAheadOfEtcd(site.network(), site.view());
  if (is_old.value_or(false)) FailAsOld(site.name());
  co_return is_old.has_value();
}

void CheckOthersSuffice(Site& site, const Member& member) {
  View without = site.view();
  without.members.erase(member.id());
  try {
    PlaceInGroup(Cluster(site.network(), site.meta(), {}, std::move(without)), 0);
  } catch (const Error& error) {
    Fail(Fault::kRefused, "without {}, {}", member.name, error.what());
  }
}

// Why the first log that may need these nodes does, or nothing.
Task<std::string> FindNeed(Site& site, const std::vector<std::string>& names) {
  const std::vector<LogStatus> held = co_await site.HeldLogs();
  const View& view = site.view();
  std::map<LogId, const LogStatus*> current;
  for (const LogStatus& log : held) {
    if (log.epoch >= view.OwnerOf(log.id).epoch) current[log.id] = &log;
  }
  for (const LogId id : LogsAndStreams(view)) {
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

}  // namespace

Task<> BeginDrain(Site& site, std::string name) {
  const Instant give_up = Now() + kLogPatience;
  while (true) {
    const bool confirmed = co_await RefreshAndConfirm(site);
    const View& view = site.view();
    const Member* found = view.Find(NodeIdOf(name));
    if (found == nullptr) Fail(Fault::kNotFound, "there is no node named {}", name);
    Member member = *found;
    CheckOthersSuffice(site, member);
    if (member.duty == Duty::kEvicted) Fail(Fault::kRefused, "{} is evicted", name);
    if (!member.up) {
      Fail(Fault::kRefused, "{} is down; start it, or evict it if its disk is gone", name);
    }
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

Task<> RequireDispensable(Site& site, std::vector<std::string> names) {
  bool confirmed = co_await RefreshAndConfirm(site);
  const Instant give_up = Now() + kLogPatience;
  while (true) {
    co_await Sleep(kLookInterval);
    if (!confirmed) confirmed = co_await RefreshAndConfirm(site);
    std::string need = co_await FindNeed(site, names);
    if (need.empty() && !confirmed) need = "no node answers in time";
    if (need.empty()) co_return;
    if (Now() < give_up) continue;
    Fail(Fault::kRefused,
         "nothing was evicted, since the last blocks of some writes may be on {}: {}. Start the "
         "nodes that are down; only if those disks are gone for good, add --accept-loss",
         fmt::join(names, ", "), need);
  }
}

}  // namespace harbor
