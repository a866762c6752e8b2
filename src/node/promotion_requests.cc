#include "node/promotion_requests.h"

#include <algorithm>

#include "core/runtime/promise.h"
#include "log/owner/rewind_check.h"
#include "mirror/following.h"

namespace harbor {
namespace {

constexpr int kStateTries = 3;

Task<LivePrimary> AskPeer(Cluster& cluster, Peer peer, IsLeading question) {
  const Location found = co_await FindAtAnyAddress(cluster, std::move(peer), question.log);
  if (found.owner.empty()) co_return {};
  co_return co_await cluster.network().Call(found.owner, question);
}

Task<LivePrimary> AskSources(Cluster& cluster, LogHost& host, LogId log,
                             std::vector<ClusterId> askers) {
  const Settings& own = cluster.settings();
  askers.push_back(own.id);
  const IsLeading question{log, own.followed, askers};
  Gather<LivePrimary> answers;
  for (const Address& source : host.Get(log).mirror.sink().SourceOwners()) {
    answers.Add(0, cluster.network().Call(source, question));
  }
  // Its source may not have called since the log opened.
  if (const Origin& origin = host.Get(log).open_log.state().origin; !origin.addresses.empty()) {
    answers.Add(0, AskPeer(cluster, {origin.name, origin.addresses}, question));
  }
  // Its successor may never call it.
  for (const Peer& peer : own.peers) {
    if (own.IsFrozen()) answers.Add(0, AskPeer(cluster, peer, question));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok() && !answer->result->name.empty()) co_return *answer->result;
  }
  co_return {};
}

Task<LivePrimary> OnIsLeading(Cluster& cluster, LogHost& host, IsLeading request) {
  const OpenLog& open_log = host.Get(request.log).open_log;
  const Reign reign = ReignOf(open_log);
  // An asker to which nobody ships may have missed a change of roles.
  const bool serves_asker = reign == request.followed || reign.Supersedes(request.followed);
  const bool is_well = open_log.context.writable() && !open_log.context.standing.IsHeldUp();
  if (!serves_asker || !is_well || std::ranges::count(request.askers, cluster.settings().id) > 0) {
    co_return {};
  }
  if (open_log.state().settings.TakesWrites()) co_return {cluster.settings().name};
  co_return co_await AskSources(cluster, host, request.log, std::move(request.askers));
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
  server.Handle<IsLeading>([&cluster, &host](IsLeading request) {
    return OnIsLeading(cluster, host, std::move(request));
  });
  server.Handle<NameLivePrimary>([&cluster, &host](NameLivePrimary request) {
    return AskSources(cluster, host, request.log, {});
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
