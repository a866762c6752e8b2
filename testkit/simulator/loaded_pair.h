#pragma once

#include "core/runtime/promise.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

// Its logs take turns at a steady stream of writes.
class LoadedPair : public Scenario {
 public:
  static constexpr size_t kValueBytes = 8 * kKiB;

  LoadedPair(uint32_t logs, uint64_t bytes_per_second)
      : Scenario(PlanFor(logs)), gap_(kValueBytes * 1'000'000 / bytes_per_second) {
    RunFor(8s);
    intercept = [this](const Message& message) {
      const bool ships = message.method == Land::kMethod || message.method == Batch::kMethod;
      if (ships && CrossesLink(message)) shipped_bytes_ += message.request.size();
      if (message.method.ends_with(".forward")) ++forwarded_calls_;
      return Fate{};
    };
  }

  void WriteFor(Duration time) {
    for (const Instant end = Now() + time; Now() < end; RunFor(gap_)) {
      const LogId log = logs()[writes_++ % logs().size()];
      std::ignore = Start(writers_, clients().Send(primary(), log, Request::kBlindWrite));
    }
  }

  Duration WorstLag() {
    int64_t worst_ms = 0;
    for (Node& node : primary().nodes()) {
      const auto entered = node.machine.Enter();
      for (LogStatus& log : node.core->Status().logs) {
        worst_ms = std::max(worst_ms, log.peers["dr"].lag_ms.value_or(0));
      }
    }
    return 1ms * worst_ms;
  }

  Duration WriteUntilLagIsBelow(Duration lag, Duration limit) {
    const Instant began = Now();
    while (WorstLag() >= lag && Now() < began + limit) {
      WriteFor(100ms);
    }
    return Now() - began;
  }

  Duration WriteUntilALogShips() {
    const Instant began = Now();
    for (const size_t before = shipped_bytes_; shipped_bytes_ == before && Now() < began + 10s;) {
      WriteFor(1ms);
    }
    return Now() - began;
  }

  size_t forwarded_calls() const { return forwarded_calls_; }
  // For CopiesOfEachValue.
  void RestartCounting() { counted_bytes_ = shipped_bytes_, counted_writes_ = writes_; }
  double CopiesOfEachValue() const {
    return static_cast<double>(shipped_bytes_ - counted_bytes_) /
           static_cast<double>((writes_ - counted_writes_) * kValueBytes);
  }

 private:
  static Plan PlanFor(uint32_t logs) {
    Plan plan = MakePlan();
    plan.sites[1].nodes = 6;
    plan.logs = logs;
    plan.every_value_bytes = kValueBytes;
    plan.expiring_share = 0;
    plan.options.open_log.extent_bytes = kMiB;
    plan.options.blocks.journal_bytes = kMiB;
    plan.engine.buffer_bytes = 64 * kMiB;
    return plan;
  }

  const Duration gap_;
  size_t writes_ = 0;
  size_t shipped_bytes_ = 0;
  size_t counted_writes_ = 0;
  size_t counted_bytes_ = 0;
  size_t forwarded_calls_ = 0;
  Scope writers_;
};

}  // namespace harbor::simulate
