#pragma once

// For directed tests of a log that moves on the primary while its batches land.

#include "storage/blocks/directory_listing.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

enum class Move : uint8_t { kPlanned, kKill };

inline bool IsRequest(const Scenario::Message& message, std::string_view method) {
  return message.method == method && message.reply == nullptr;
}

// Whether DR's owner of the log is writing a block of this kind.
inline bool WritesOnDr(const Scenario::Message& message, StreamKind kind) {
  if (!IsRequest(message, AppendBlocks::kMethod) || message.to.site != "dr") return false;
  const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
  return copy.log == Scenario::kLog && copy.kind == kind;
}

inline std::optional<BatchReceipt> ReceiptIn(const Scenario::Message& message) {
  if (message.method != Batch::kMethod || message.reply == nullptr || !message.reply->ok()) {
    return std::nullopt;
  }
  return Unpack<BatchReceipt>(**message.reply);
}

// One log under a steady stream of writes, which all land.
class LandingPair : public Scenario {
 public:
  explicit LandingPair(uint64_t seed, FormatLevel level = FormatLevel::kNewest)
      : LandingPair(seed, SmallWrites(level)) {}
  LandingPair(uint64_t seed, Plan plan) : Scenario(std::move(plan), seed) {
    AwaitMirrored(*this, primary());
    // Sites note their reign's age when they first meet, which ends their grants.
    RunFor(5s);
    clients().Start(10ms);
    RunFor(2s);
  }

  void MoveOnPrimary(Move move) {
    Node& owner = Owner(primary());
    if (move == Move::kKill) return owner.machine.Crash();
    owner.machine.Spawn(owner.core->Leave());
  }

  // From now on no holder vouches for a takeover on the primary, so each begins a line.
  void BreakLines() {
    auto& of_fabric = world().fabric().intercept;
    of_fabric = [usual = of_fabric](const Message& message) {
      Fate fate = usual(message);
      fate.lost |= message.method == ListDirectories::kMethod && message.to.site == "primary";
      return fate;
    };
  }

  static Plan SmallWrites(FormatLevel level) {
    Plan plan = MakePlan();
    plan.ceiling = level;
    plan.sites[1].nodes = 12;
    plan.every_value_bytes = 100;
    plan.expiring_share = 0;
    plan.options.open_log.extent_bytes = kMiB;
    plan.options.blocks.journal_bytes = kMiB;
    plan.engine.buffer_bytes = 64 * kMiB;
    return plan;
  }
};

// The age of the oldest committed entry that a disaster would lose, by DR's answers as they leave.
class Exposure {
 public:
  explicit Exposure(Scenario& scenario) : scenario_(scenario) {}

  void Saw(const Scenario::Message& message) {
    if (!IsOfBatch(message) || message.reply == nullptr || !message.reply->ok()) return;
    if (const auto receipt = ReceiptIn(message)) {
      safe_ = std::max(safe_, receipt->last);
    } else if (Unpack<Landed>(**message.reply).refused.empty()) {
      for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
        landed_.emplace(batch.chunk.first, batch.chunk.last);
      }
    }
  }

  Duration Sample() {
    if (const Node* owner = scenario_.primary().Owner(Scenario::kLog)) {
      const auto entered = owner->machine.Enter();
      const std::shared_ptr<ServedLog> log = owner->Find(Scenario::kLog);
      committed_at_.emplace(log->committed(), scenario_.world().elapsed());
      safe_ = std::max(safe_, log->Watermark("dr").value_or(0));
    }
    for (const auto& [first, last] : landed_) {
      if (first <= safe_ + 1) safe_ = std::max(safe_, last);
    }
    const auto oldest = committed_at_.upper_bound(safe_);
    return oldest == committed_at_.end() ? 0s : scenario_.world().elapsed() - oldest->second;
  }

 private:
  Scenario& scenario_;
  Position safe_ = 0;
  std::set<std::pair<Position, Position>> landed_;
  std::map<Position, Duration> committed_at_;
};

struct Cost {
  Duration worst{};
  Duration above_100ms{};  // For how long the exposure was.
  // The heir sent DR's owner entries that its predecessor had committed and not shipped.
  bool shipped_a_tail = false;
};

enum class Trouble : uint8_t { kSlowCommits, kSlowCalls, kPause };

inline Cost CostOfMove(LandingPair& pair, Move move, Trouble trouble, Duration delay) {
  Node& sink = pair.Owner(pair.dr());
  Exposure exposure(pair);
  std::optional<Duration> taken_over_at;
  const std::string former_owner = pair.Owner(pair.primary()).name();
  const TermId former_term = StateOf(pair, pair.dr()).grant.term;
  Cost cost;
  pair.intercept = [&](const Scenario::Message& message) {
    exposure.Saw(message);
    if (!taken_over_at && IsRequest(message, FenceLog::kMethod)) {
      taken_over_at = pair.world().elapsed();
    }
    if (IsRequest(message, Batch::kMethod) && message.from.name != former_owner) {
      cost.shipped_a_tail |= Unpack<Batch>(message.request).term.id == former_term;
    }
    const bool is_call = message.from.name == sink.name() && message.reply == nullptr;
    const bool is_slow =
        trouble == Trouble::kSlowCalls ||
        (trouble == Trouble::kSlowCommits && message.method == AppendBlocks::kMethod);
    return Scenario::Fate{.delay = is_call && is_slow ? delay : 0s};
  };
  for (Duration time = -1s; time < 5s; time += 1ms) {
    if (time == 0s) pair.MoveOnPrimary(move);
    if (trouble == Trouble::kPause && taken_over_at) {
      const Duration since = pair.world().elapsed() - *taken_over_at;
      if (since <= 1ms) sink.machine.Pause();
      if (since >= delay && sink.machine.loop().paused()) sink.machine.Resume();
    }
    pair.RunFor(1ms);
    const Duration now = exposure.Sample();
    if (time < 0s) continue;
    cost.worst = std::max(cost.worst, now);
    if (now > 100ms) cost.above_100ms += 1ms;
  }
  pair.intercept = nullptr;
  return cost;
}

}  // namespace harbor::simulate
