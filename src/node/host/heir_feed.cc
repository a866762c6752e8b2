#include "node/host/heir_feed.h"

#include <algorithm>

#include "cluster/members/placement/planning.h"
#include "core/runtime/ticks.h"
#include "log/commit/warm_tails.h"

namespace harbor {
namespace {

// A log that fills its buffer within so many intervals would only keep its heir busy.
constexpr int kIntervalsAfterFlush = 4;
// Planning looks at every node and log.
constexpr int kIntervalsBetweenPlans = 4;
// On a troubled site the likely heir changes every few seconds, and each start resends the tail.
constexpr int kPlansBeforeAChange = 4;
constexpr int kMostStartsOfATail = 2;
constexpr CallOptions kWarmCall{Priority::kRepair, 5s};

// 0 if there is none.
NodeId LikelyHeir(const Cluster& cluster, LogId log) {
  View without = cluster.view();
  without.members.at(cluster.self()).up = false;
  const std::vector<Move> moves = PlanMoves(without, /*balance=*/false);
  const auto move = std::ranges::find(moves, log, &Move::log);
  return move != moves.end() ? move->to : NodeId{};
}

// Each of many logs has a small buffer, and its own heir.
bool IsWorthWarming(const OpenLog& open_log, Position flushed) {
  const LogContext& context = open_log.context;
  const Settings& settings = open_log.state().settings;
  return settings.TakesWrites() && settings.level >= FormatLevel::kContinuity &&
         !context.node->HasManyLogs() && open_log.applier.applied() > flushed &&
         open_log.entries.stored() >= flushed + context.options.warm_from_entries;
}

// Yields the next position that the heir wants, or 0 if this tail is not for it.
Task<Position> SendSome(OpenLog& open_log, NodeId heir, Position flushed, Position next) {
  LogEntries& entries = open_log.entries;
  if (next < entries.first() || entries.SeemsLargeAt(next)) co_return 0;
  // As they are stored, which takes a quarter of the bytes and no compressing.
  WarmEntries request{open_log.id(), open_log.context.claim.epoch(), flushed};
  request.chunks = co_await entries.ReadStored(next, kMiB, Priority::kRepair);
  if (std::ranges::any_of(request.chunks, IsLarge)) co_return 0;
  request.last_term = open_log.state().history.IdAt(request.chunks.back().last);
  co_return co_await open_log.context.cluster.Call(heir, request, kWarmCall);
}

// Returns once the log has flushed more.
Task<> FeedTailAfter(OpenLog& open_log, Position flushed) {
  const Cluster& cluster = open_log.context.cluster;
  const Duration interval = open_log.context.options.store_interval;
  const auto is_present = [&] { return open_log.applier.flushed() == flushed; };
  NodeId heir{};
  Position next = 0;
  int plans_against = 0;
  int starts = 0;
  const auto start_from = [&](Position first) {
    return ++starts <= kMostStartsOfATail ? first : 0;
  };
  for (Instant plan_at = Now() + kIntervalsAfterFlush * interval; is_present();) {
    if (Now() >= plan_at && IsWorthWarming(open_log, flushed)) {
      plan_at = Now() + kIntervalsBetweenPlans * interval;
      const NodeId likely = LikelyHeir(cluster, open_log.id());
      plans_against = likely == heir || likely == NodeId{} ? 0 : plans_against + 1;
      if (plans_against >= (heir == NodeId{} ? 1 : kPlansBeforeAChange)) {
        heir = likely;
        plans_against = 0;
        next = start_from(flushed + 1);
      }
    }
    while (is_present() && IsWorthWarming(open_log, flushed) && next != 0 &&
           next <= open_log.entries.stored() && heir != NodeId{} && cluster.Healthy(heir)) {
      Result<Position> wanted = co_await Try(SendSome(open_log, heir, flushed, next));
      if (!wanted.ok()) break;
      next = *wanted != 0 && *wanted < next ? start_from(*wanted) : *wanted;
    }
    co_await SleepUntil(NextTick(interval));
  }
}

}  // namespace

Task<> KeepHeirWarm(OpenLog& open_log) {
  while (true) {
    co_await FeedTailAfter(open_log, open_log.applier.flushed());
  }
}

}  // namespace harbor
