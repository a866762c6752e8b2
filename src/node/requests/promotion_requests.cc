#include "node/requests/promotion_requests.h"

#include <algorithm>

#include "core/runtime/promise.h"
#include "log/owner/rewind_check.h"
#include "mirror/sites/abandoned_pause.h"
#include "mirror/sites/following.h"
#include "mirror/sites/reign_news.h"

namespace harbor {
namespace {

constexpr int kStateTries = 3;

Task<LivePrimary> AskSources(Cluster& cluster, LogHost& host, IsLeading question) {
  Upstream upstream = host.Get(question.log).mirror.sink().upstream();
  return AskWhoLeads(cluster, std::move(upstream), std::move(question));
}

LivePrimary AnswerAsPrimary(Cluster& cluster, ClusterId asker) {
  const Settings& own = cluster.settings();
  const auto peer = std::ranges::find(own.peers, asker, &Peer::id);
  const bool is_peer = peer != own.peers.end();
  return {.name = own.name,
          .ships_to_asker = is_peer && !peer->paused,
          .ignores_asker = is_peer && cluster.network().IsReceiver(peer->name),
          .has_paused_asker = is_peer && peer->paused};
}

Task<LivePrimary> OnIsLeading(Cluster& cluster, LogHost& host, IsLeading request) {
  const Settings& own = cluster.settings();
  if (request.askers.empty() || std::ranges::count(request.askers, own.id) > 0) co_return {};
  const OpenLog& open_log = host.Get(request.log).open_log;
  const bool log_leads = open_log.state().settings.TakesWrites();
  const Reign reign = log_leads ? ReignOf(open_log) : NewsOf(own).latest;
  if (reign.founder != request.followed.founder) co_return {};
  // An asker to which nobody ships may have missed a change of roles.
  const bool serves_asker = !request.followed.Supersedes(reign);
  if (const auto* pausing = own.role.As<roles::Pausing>(); pausing != nullptr && serves_asker) {
    co_return {.hand_over = HandOver{own.name, pausing->heir}};
  }
  if (log_leads && own.TakesWrites()) {
    const bool is_well = open_log.context.writable() && !open_log.context.standing.IsHeldUp();
    if (!serves_asker || !is_well) co_return {.is_unsettled = serves_asker};
    co_return AnswerAsPrimary(cluster, request.askers.front());
  }
  // The cluster may have been crowned before this log, or this node, has heard of it.
  const bool may_lead = serves_asker ? own.TakesWrites() : own.TakesEntries();
  LivePrimary found = co_await AskSources(cluster, host, std::move(request));
  if (may_lead) found.is_unsettled = true;
  co_return found;
}

Task<> UntilApplied(OpenLog& open_log, AwaitState::Reply& problem) {
  // The engine is opened again after a failure, which may have been a passing one.
  for (int tries = 0; tries < kStateTries && problem; ++tries) {
    const auto state = co_await Try(open_log.applier.SnapshotFrom(open_log.entries.last()));
    problem = state.ok() ? AwaitState::Reply{} : state.error().what();
  }
}

Task<AwaitState::Reply> ProblemOfState(OpenLog& open_log) {
  AwaitState::Reply problem = "the state is still opening";
  co_await FirstOf(UntilApplied(open_log, problem), Pause(AwaitState::kLongestWait));
  co_return problem;
}

Task<Empty> Rehearse(OpenLog& open_log, Position last) {
  co_await CheckRewind(open_log, last);
  co_return {};
}

}  // namespace

void ServePromotionRequests(RpcServer& server, Cluster& cluster, LogHost& host) {
  server.Handle<Predecessor>(
      [&cluster](Predecessor request) { return GiveWayIfReplacing(cluster, std::move(request)); });
  server.Handle<ReignNews>(
      [&cluster](ReignNews news) { return HearNews(cluster, std::move(news)); });
  server.Handle<CallOff>([&cluster](CallOff request) { return OnCallOff(cluster, request); });
  server.Handle<IsLeading>([&cluster, &host](IsLeading request) {
    return OnIsLeading(cluster, host, std::move(request));
  });
  server.Handle<NameLivePrimary>([&cluster, &host](NameLivePrimary request) {
    return AskSources(cluster, host, {request.log});
  });
  server.Handle<RehearseRewind>([&host](RehearseRewind request) {
    OpenLog& open_log = host.Get(request.log).open_log;
    return Start(open_log.scope, Rehearse(open_log, request.last)).Get();
  });
  server.Handle<AwaitState>([&host](AwaitState request) {
    OpenLog& open_log = host.Get(request.log).open_log;
    return Start(open_log.scope, ProblemOfState(open_log)).Get();
  });
}

}  // namespace harbor
