#include "node/promotion_requests.h"

#include "core/runtime/promise.h"
#include "mirror/following.h"

namespace harbor {
namespace {

constexpr int kStateTries = 3;

// A sink's question to its source: is it a primary that can take writes, and ships the log to it?
struct IsLeading {
  static constexpr std::string_view kMethod = "mirror.is_leading";
  using Reply = bool;

  LogId log{};
  std::string peer;
  Reign followed;
  bool is_deposed = false;  // It takes no entries then, so it is enough that the primary is there.
  HARBOR_FIELDS(log, peer, followed, is_deposed);
};

Task<bool> OnIsLeading(LogHost& host, IsLeading request) {
  LogHost::Hosted& open = host.Get(request.log);
  const OpenLog& open_log = open.open_log;
  const bool takes_writes = open_log.state().settings.role == Role::kPrimary &&
                            open_log.context.writable && open_log.context.problem.empty();
  const bool is_followed = ReignOf(open_log) == request.followed;
  if (request.is_deposed) {
    co_return (takes_writes && (is_followed || ReignOf(open_log).Supersedes(request.followed)));
  }
  co_return (takes_writes && is_followed && open.mirror.IsShippingTo(request.peer));
}

Task<bool> OnHasLivePrimary(Cluster& cluster, LogHost& host, HasLivePrimary request) {
  const Settings& own = cluster.settings();
  const IsLeading question{request.log, own.name, own.followed, own.role == Role::kDeposed};
  Gather<bool> answers;
  for (const Address& source : host.Get(request.log).mirror.sink().SourceOwners()) {
    answers.Add(0, cluster.network().Call(source, question));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok() && *answer->result) co_return true;
  }
  co_return false;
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

}  // namespace

void ServePromotionRequests(RpcServer& server, Cluster& cluster, LogHost& host) {
  server.Handle<Predecessor>(
      [&cluster](Predecessor request) { return GiveWayIfReplacing(cluster, std::move(request)); });
  server.Handle<IsLeading>(
      [&host](IsLeading request) { return OnIsLeading(host, std::move(request)); });
  server.Handle<HasLivePrimary>([&cluster, &host](HasLivePrimary request) {
    return OnHasLivePrimary(cluster, host, request);
  });
  server.Handle<AwaitState>([&host](AwaitState request) {
    OpenLog& open_log = host.Get(request.log).open_log;
    return Start(open_log.scope, ProblemOfState(open_log)).Get();
  });
}

}  // namespace harbor
