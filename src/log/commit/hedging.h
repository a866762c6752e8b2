#pragma once

#include <algorithm>
#include <optional>

#include "core/runtime/future.h"

namespace harbor {

// When a batch that a lander has not confirmed goes to a second lander, and when it gives up on
// landers. A node's commits and its shipping both learn that from their receipts. No I/O.
class HedgeTimer {
 public:
  struct Rules {
    // Without a guess, the first receipt is believed whole.
    std::optional<Duration> first_round_trip;
    Duration first_delay{};  // For use until then.
    // Over the usual trip. A batch that just misses one commit, and then meets a slow sync, takes
    // about this much longer.
    Duration least_margin = 8ms;
    // In multiples of the hedge's delay. When both landers are late the disks most likely are, and
    // a commit for each of a node's many logs would make them far later.
    int give_up_after = 0;
    int give_up_after_with_many_logs = 0;
  };

  explicit HedgeTimer(const Rules& rules) : rules_(rules), round_trip_(rules.first_round_trip) {
    HARBOR_CHECK(rules.first_round_trip || rules.first_delay > 0s);
    HARBOR_CHECK(1 < rules.give_up_after);
    HARBOR_CHECK(rules.give_up_after <= rules.give_up_after_with_many_logs);
  }

  void NoteReceipt(Duration round_trip) {
    HARBOR_CHECK(round_trip >= 0s);
    if (!round_trip_) round_trip_ = round_trip;
    // One stall says little about the next receipt, but slower disks and links must be learned.
    const Duration error = std::min(round_trip, HedgeAfter() + rules_.least_margin) - *round_trip_;
    *round_trip_ += error / 8;
    deviation_ += (std::chrono::abs(error) - deviation_) / 8;
  }

  // All count from when the batch was sent.
  Duration Usual() const { return round_trip_.value_or(rules_.first_delay); }
  Duration HedgeAfter() const {
    return round_trip_ ? *round_trip_ + std::max(4 * deviation_, rules_.least_margin)
                       : rules_.first_delay;
  }
  Duration GiveUpAfter(bool has_many_logs) const {
    return (has_many_logs ? rules_.give_up_after_with_many_logs : rules_.give_up_after) *
           HedgeAfter();
  }

 private:
  const Rules rules_;
  std::optional<Duration> round_trip_;  // Smoothed, as is the next.
  Duration deviation_{};
};

// Waits for a lander's answer. While there is none, it runs `hedge` and `give_up` at their times.
// Each yields when it should run again, or kNever.
template <class Answer>
Task<Result<Answer>> AwaitOrHedge(Task<Answer> call, Instant hedge_at, auto hedge,
                                  Instant give_up_at, auto give_up) {
  Gather<Answer> awaited;
  awaited.Add(0, std::move(call));
  while (true) {
    auto answer = co_await awaited.Next(std::min(hedge_at, give_up_at));
    if (!answer) {
      // It may be this node that has stalled, with the answer in its socket.
      co_await NextTurn();
      answer = co_await awaited.Next(Now());
    }
    if (answer) co_return std::move(answer->result);
    if (hedge_at <= give_up_at) {
      hedge_at = hedge();
    } else {
      give_up_at = give_up();
    }
  }
}

}  // namespace harbor
