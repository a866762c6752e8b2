#include "node/requests/peer_catch_up.h"

#include <set>

#include "core/runtime/shared_rounds.h"
#include "log/owner/receipt_numbers.h"

namespace harbor {
namespace {

constexpr Duration kPoll = 1s;
constexpr Duration kRetryPause = 50ms;
// So a node proves its ownership at most 2,000 times a second, however many nodes ask.
constexpr Duration kPausePerProof = 500us;

// A `recover` may give a version out again, so the generation comes first.
using Edition = std::pair<uint32_t, uint64_t>;

Edition EditionOf(const Settings& settings) { return {settings.generation, settings.version}; }

struct Goal {
  LogId log{};
  std::optional<Position> position;  // By default the log's end.
  std::optional<Filter> held;        // Once the peer has reached it.
  HARBOR_FIELDS(log, position, held);
};

struct AwaitWatermarks {
  static constexpr std::string_view kMethod = "log.await_watermarks";
  struct Reply {
    std::vector<Goal> goals;  // Of the logs that the node could speak for.
    Edition settings;         // The latest that it knows.
    HARBOR_FIELDS(goals, settings);
  };

  std::string peer;
  std::vector<Goal> goals;
  HARBOR_FIELDS(peer, goals);
};

// A rejoin takes a log back to what the peer holds, or empties it, before it counts a demotion.
void RequireNotRejoining(const ServedLog& log) {
  log.RequireNotOutranked();
  if (log.settings().IsFrozen() && log.committed() == 0) {
    Fail(Fault::kUnavailable, "the log may have been emptied for a new seed");
  }
}

// Answers for this node's logs. All who ask at about the same time share one proof of each log.
class Answerer {
 public:
  explicit Answerer(LogRouter& logs) : logs_(logs) {}

  Task<AwaitWatermarks::Reply> Answer(AwaitWatermarks request) {
    const Instant deadline = Now() + kPoll;
    std::map<LogId, Asked> asked;
    for (const Goal& goal : request.goals) {
      if (const auto log = logs_.Find(goal.log)) asked[goal.log] = Ask(log);
    }
    co_await FindEnds(request.goals);
    AwaitWatermarks::Reply reply;
    for (Goal& goal : request.goals) {
      const auto& [log, stale] = asked[goal.log];
      if (!log || !goal.position) continue;
      goal.held = co_await AwaitPeer(*log, request.peer, *goal.position, stale, deadline);
      reply.settings = std::max(reply.settings, EditionOf(log->settings()));
      reply.goals.push_back(std::move(goal));
    }
    reply.settings = std::max(reply.settings, EditionOf(logs_.view().settings));
    co_return reply;
  }

 private:
  struct Asked {
    std::shared_ptr<ServedLog> log;
    uint64_t stale = 0;  // The peer may have lost what it confirmed up to this receipt.
  };

  static Asked Ask(const std::shared_ptr<ServedLog>& log) {
    const uint64_t stale = NextReceiptNumber();
    log->AskForReceipts();
    return {log, stale};
  }

  // A receipt may take longer than a poll. But the goal was the log's end after the call, and no
  // peer has a primary's later entry before it is committed.
  static bool HoldsAfterCall(const ServedLog& log, const std::string& peer, Position goal,
                             uint64_t stale) {
    if (log.settings().TakesWrites() && log.Watermark(peer) > goal) return true;
    return log.Watermark(peer) >= goal && log.LastReceiptFrom(peer) > stale;
  }

  Task<> FindEnds(std::vector<Goal>& goals) {
    const auto has_position = [](const Goal& goal) { return goal.position.has_value(); };
    if (std::ranges::all_of(goals, has_position)) co_return;
    for (const Goal& goal : goals) {
      if (!goal.position) wanted_.insert(goal.log);
    }
    co_await rounds_.Join();
    for (Goal& goal : goals) {
      if (!goal.position && ends_.contains(goal.log)) goal.position = ends_.at(goal.log);
    }
  }

  Task<> ProveEnds() {
    const std::set<LogId> wanted = std::exchange(wanted_, {});
    co_await SleepUntil(next_round_);
    std::vector<std::shared_ptr<ServedLog>> proving;
    Gather<Position> proofs;
    for (const LogId log : wanted) {
      if (auto served = logs_.Find(log)) {
        proofs.Add(Raw(log), proving.emplace_back(std::move(served))->ConfirmLast());
      }
    }
    next_round_ = Now() + proving.size() * kPausePerProof;
    std::map<LogId, Position> ends;
    for (const Instant give_up = Now() + kPoll; auto proof = co_await proofs.Next(give_up);) {
      if (proof->result.ok()) ends[static_cast<LogId>(proof->tag)] = *proof->result;
    }
    ends_ = std::move(ends);
  }

  Task<std::optional<Filter>> AwaitPeer(ServedLog& log, const std::string& name, Position goal,
                                        uint64_t stale, Instant deadline) {
    while (!log.closed()) {
      const Peer* peer = logs_.view().settings.FindPeer(name);
      if (peer != nullptr && HoldsAfterCall(log, name, goal, stale)) {
        RequireNotRejoining(log);
        co_return log.FilterAt(*peer);
      }
      if (Now() >= deadline) break;
      co_await log.watermark_moved().Wait(deadline);
    }
    co_return std::nullopt;
  }

  LogRouter& logs_;
  std::set<LogId> wanted_;          // For the next round.
  std::map<LogId, Position> ends_;  // Of the last round alone, so none is from before a request.
  Instant next_round_{};
  SharedRounds rounds_{[this] { return ProveEnds(); }};
};

}  // namespace

void ServePeerCatchUp(RpcServer& server, LogRouter& logs) {
  server.Handle<AwaitWatermarks>(
      [answerer = std::make_shared<Answerer>(logs)](AwaitWatermarks request) {
        return answerer->Answer(std::move(request));
      });
}

Task<std::vector<Filter>> AwaitPeerCatchUp(Cluster& cluster, std::string peer) {
  std::map<LogId, std::optional<Position>> missing;
  for (uint32_t log = 0; log < cluster.view().log_count(); ++log) {
    missing[LogId{log}];
  }
  std::vector<Filter> filters;
  while (true) {
    std::map<NodeId, std::vector<Goal>> by_owner;
    for (const auto& [log, position] : missing) {
      by_owner[cluster.view().OwnerOf(log).node].push_back({log, position});
    }
    Gather<AwaitWatermarks::Reply> calls;
    for (auto& [owner, goals] : by_owner) {
      calls.Add(0, cluster.Call(owner, AwaitWatermarks{peer, std::move(goals)},
                                {Priority::kRead, 2 * kPoll}));
    }
    while (auto call = co_await calls.Next()) {
      if (!call->result.ok()) continue;
      const bool is_believed = call->result->settings <= EditionOf(cluster.settings());
      for (const Goal& goal : call->result->goals) {
        missing[goal.log] = goal.position;
        if (!goal.held || !is_believed) continue;
        missing.erase(goal.log);
        if (std::ranges::count(filters, *goal.held) == 0) filters.push_back(*goal.held);
      }
    }
    if (missing.empty()) co_return filters;
    co_await Sleep(kRetryPause);
  }
}

}  // namespace harbor
