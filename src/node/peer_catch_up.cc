#include "node/peer_catch_up.h"

namespace harbor {
namespace {

constexpr Duration kPoll = 1s;
constexpr Duration kRetryPause = 50ms;

// A `recover` may give a version out again, so the generation comes first.
using Edition = std::pair<uint32_t, uint64_t>;

Edition EditionOf(const Settings& settings) { return {settings.generation, settings.version}; }

struct AwaitWatermark {
  static constexpr std::string_view kMethod = "log.await_watermark";
  struct Reply {
    Position goal = 0;
    std::optional<Filter> held;  // Once the peer has reached the goal.
    Edition settings;            // The latest that the owner knows.
    HARBOR_FIELDS(goal, held, settings);
  };

  LogId log{};
  std::string peer;
  std::optional<Position> goal;  // By default the log's end.
  HARBOR_FIELDS(log, peer, goal);
};

// A rejoin takes a log back to what the peer holds, or empties it, before it counts a demotion.
void RequireNotRejoining(const ServedLog& log) {
  log.RequireNotOutranked();
  if (log.settings().IsFrozen() && log.committed() == 0) {
    Fail(Fault::kUnavailable, "the log may have been emptied for a new seed");
  }
}

Task<AwaitWatermark::Reply> Answer(LogRouter& logs, AwaitWatermark request) {
  const std::shared_ptr<ServedLog> log = logs.Find(request.log);
  if (!log) Fail(Fault::kNotOwner, "log {} is not served here", Raw(request.log));
  AwaitWatermark::Reply reply;
  reply.goal = request.goal ? *request.goal : co_await log->ConfirmLast();
  for (const Instant deadline = Now() + kPoll; !log->closed() && Now() < deadline;) {
    const Peer* peer = logs.view().settings.FindPeer(request.peer);
    const std::optional<Position> watermark = log->Watermark(request.peer);
    if (peer != nullptr && watermark && *watermark >= reply.goal) {
      RequireNotRejoining(*log);
      reply.held = log->FilterAt(*peer);
      break;
    }
    co_await log->watermark_moved().Wait(deadline);
  }
  reply.settings = std::max(EditionOf(logs.view().settings), EditionOf(log->settings()));
  co_return reply;
}

}  // namespace

void ServePeerCatchUp(RpcServer& server, LogRouter& logs) {
  server.Handle<AwaitWatermark>(
      [&logs](AwaitWatermark request) { return Answer(logs, std::move(request)); });
}

Task<Filter> AwaitPeerCatchUp(Cluster& cluster, LogId log, std::string peer) {
  AwaitWatermark request{log, std::move(peer)};
  while (true) {
    const NodeId owner = cluster.view().OwnerOf(log).node;
    auto reply = co_await Try(cluster.Call(owner, request, {Priority::kRead, 2 * kPoll}));
    if (reply.ok() && reply->held && reply->settings <= EditionOf(cluster.settings())) {
      co_return *reply->held;
    }
    if (reply.ok()) request.goal = reply->goal;
    co_await Sleep(kRetryPause);
  }
}

}  // namespace harbor
