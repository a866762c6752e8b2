#include "testkit/simulator/settle.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

Task<> Keep(Task<Position> task, Position& position) { position = co_await task; }

Task<> ScrubAndAudit(Site& site, LogId log) {
  const ScrubReport report = co_await site.CallOwner(log, ScrubLog{log});
  if (report.copies_unchecked + report.copies_unrepaired + report.extents_unreadable > 0) {
    Fail(Fault::kCorrupt, "{} copies are unchecked, {} unrepaired and {} extents unreadable",
         report.copies_unchecked, report.copies_unrepaired, report.extents_unreadable);
  }
  co_await AuditStorage(site, log);
}

void AwaitWatermarks(Deployment& deployment, Site& site, LogId log, Position position) {
  for (const Peer& peer : site.view().settings.peers) {
    deployment.Await(fmt::format("a watermark of {} for {}", site.name(), peer.name), [&] {
      const Node* owner = site.Owner(log);
      return owner != nullptr && owner->Find(log)->Watermark(peer.name) >= position;
    });
  }
}

// A `branch drop` may still have been running when the audits began.
Task<> AuditUnlessEnded(Site& site, LogId log, bool has_rot) {
  if (IsBranchLog(log) && site.view().settings.branches.HasEnded(BranchNumberOf(log))) co_return;
  co_await (has_rot ? ScrubAndAudit(site, log) : AuditStorage(site, log));
}

}  // namespace

void AwaitSuccess(Deployment& deployment, std::string_view what,
                  const std::function<Task<>()>& make_task) {
  Result<> result = Done{};
  try {
    deployment.Await(what, [&] {
      result = deployment.Attempt(make_task());
      if (!result.ok()) spdlog::debug("{}: {}", what, result.error().what());
      return result.ok();
    });
  } catch (const Violation& violation) {
    if (deployment.verdict().broken() || result.ok()) throw;
    throw Violation(fmt::format("{}  last error: {}", violation.what(), result.error().what()));
  }
}

Position AwaitAnswer(Deployment& deployment, Site& site, LogId log, Clients::Request request) {
  Position position = 0;
  AwaitSuccess(deployment, "an answer from " + site.name(),
               [&] { return Keep(deployment.clients().Send(site, log, request), position); });
  return position;
}

void AwaitMirrored(Deployment& deployment, Site& primary) {
  for (const LogId log : deployment.logs()) {
    const Position last = AwaitAnswer(deployment, primary, log, Clients::Request::kReadThenWrite);
    for (Site& site : deployment.sites()) {
      AwaitWatermarks(deployment, site, log, last);
    }
    for (Site& site : deployment.sites()) {
      AwaitAnswer(deployment, site, log, Clients::Request::kReadAll);
    }
  }
}

void AwaitRepaired(Deployment& deployment, Site& site) {
  // Nothing but rot may need a scrub to be found.
  const bool has_rot = std::ranges::any_of(
      site.nodes(), [](const Node& node) { return node.machine.drive().rotted(); });
  const View view = site.view();
  for (const LogId log : AllLogs(view)) {
    // Its parent may have gone back before it had its files.
    const Branch* branch = view.settings.branches.Of(log);
    if (branch != nullptr && branch->stage < Branch::Stage::kOpen) continue;
    AwaitSuccess(deployment, "whole stripes and no orphans in " + site.name(),
                 [&] { return AuditUnlessEnded(site, log, has_rot); });
  }
}

void AwaitTrimmed(Deployment& deployment, Site& site) {
  for (const LogId log : deployment.logs()) {
    const Position last = site.ledger(log).floor();
    AwaitWatermarks(deployment, site, log, last);
    deployment.Await("a trim of " + site.name(), [&] {
      if (!deployment.Attempt(site.CallOwner(log, CheckpointLog{log})).ok()) return false;
      const std::optional<LogStatus> status = site.Status(log);
      return status && status->first > last;
    });
  }
}

void Settle(Deployment& deployment, Site& primary) {
  deployment.clients().Stop();
  deployment.drills().Stop();
  AwaitMirrored(deployment, primary);
  deployment.Await("an answer to every request",
                   [&] { return deployment.clients().waiting() == 0; });
  for (Site& site : deployment.sites()) {
    AwaitRepaired(deployment, site);
    for (const LogId log : deployment.logs()) {
      site.ledger(log).Audit();
    }
  }
  deployment.verdict().ThrowIfBroken();
}

}  // namespace harbor::simulate
