#include "cli/operate/unattended.h"

#include "cli/operate/primary_guard.h"
#include "cli/operate/promote.h"

namespace harbor {
namespace {

using By = roles::Promoting::By;

// The node's view may be stale, and it must not get in the way of an operator's later command.
void RequireDue(const Settings& own, Unattended run) {
  const auto* promoting = own.role.As<roles::Promoting>();
  const bool is_due = promoting == nullptr
                          ? own.role.Is<roles::Standby>() && run != Unattended::kFinish
                      : promoting->by == By::kFailover ? run == Unattended::kFailover
                                                       : run == Unattended::kFinish;
  if (!is_due) Fail(Fault::kRefused, "{} is in the state '{}'", own.name, own.role.name());
}

// Only the operator can finish it, but a primary that is back needs its lease.
Task<> CallOffBesidePrimary(RoleChange& change) {
  std::vector<LogId> logs;
  for (uint32_t log = 0; log < change.site().view().log_count(); ++log) {
    logs.push_back(LogId{log});
  }
  PrimaryGuard guard(change, /*force=*/false);
  const std::string primary = (co_await guard.Look(std::move(logs))).name;
  if (primary.empty()) Fail(Fault::kRefused, "only an operator can finish that promotion");
  co_await change.Commit(role_events::Reopen{});
  Fail(Fault::kRefused, "{} is a healthy primary", primary);
}

Task<> PromoteWithWitness(RoleChange& change, Unattended run) {
  if (!change.settings().witness) Fail(Fault::kRefused, "the witness has been removed");
  co_await Promote(change, {.unattended = run});
}

}  // namespace

Task<> PromoteAsDeputy(Cluster& cluster, Unattended run) {
  Site site(cluster.settings().name, cluster.network(), cluster.meta());
  co_await site.RefreshToChange();
  RoleChange change(site);
  RequireDue(change.settings(), run);
  const auto* promoting = change.settings().role.As<roles::Promoting>();
  if (promoting != nullptr && !promoting->by) co_return co_await CallOffBesidePrimary(change);
  Result<> ended = co_await Try(PromoteWithWitness(change, run));
  // While it is closed, it renews no lease. This is refused if another run has signed since.
  if (!ended.ok() && change.settings().role.Is<roles::Promoting>()) {
    std::ignore = co_await Try(change.Commit(role_events::Reopen{}));
  }
  *ended;
}

}  // namespace harbor
