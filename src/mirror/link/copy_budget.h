#pragma once

#include "core/runtime/loop.h"
#include "mirror/link/decaying_sum.h"
#include "mirror/link/standing_delay.h"

namespace harbor {

// A slow commit at the peer is no queue. Taken for one, it would shrink the window just when larger
// commits are needed. See journal/bursts.md.
inline Duration TimeOnLink(Duration round_trip, Duration held) {
  return round_trip - std::min(round_trip, held);
}

// When a node may send a peer a second copy of a batch whose first is still under way. A copy helps
// if one of the peer's nodes is late, and harms if the link is, or all of them are. No I/O.
// See journal/second-copies.md.
class CopyBudget {
 public:
  struct Receipt {
    size_t bytes = 0;
    Duration round_trip{};
    Duration on_link{};  // Less the time that the peer took to commit the batch.
  };
  // For each batch's first.
  void NoteReceipt(const Receipt& receipt, Instant now = Now());

  // A copy was overdue, and another of its batch was answered first.
  void NoteOvertaken(Instant now = Now()) { overtaken_.Add(1, now); }
  // Even the copy that was answered first was overdue, so the other did not help.
  void NoteBothOverdue(Instant now = Now()) { both_overdue_.Add(1, now); }

  // A batch that has been under way for less than this is no later than all are.
  Duration LateAlikeUntil() const { return usual_trip_.value_or(Duration{}) * 9 / 8; }

  // What the copies after one stall may come to.
  size_t burst_bytes() const { return static_cast<size_t>(burst_bytes_); }

  struct Late {
    size_t bytes = 0;
    Instant sent_at{};
    Duration lag{};  // Of its log, then.
    bool may_overdraw = true;
  };
  // For a copy of a late batch. False, and nothing is spent, if the budget is used up.
  bool Spend(const Late& batch, Instant now = Now());

  // Whether the link itself has no queue, however slow the peer is.
  bool IsClear() const;
  // Whether the link and the peer could carry more, for a log that lags by `lag`.
  bool HasRoom(Duration lag) const;
  // Whether that room should go to copies that are sent before anything is late, for a lander that
  // stalls for this share of the time. The more often the link has been full, the higher the bar.
  // All of a site's nodes see the same queue, so they set about the same bar, and the room goes to
  // the worst landers.
  bool IsWorthEarlyCopies(double stalled_share, Instant now = Now()) const;

 private:
  bool IsBacklog(Duration lag) const;
  bool WasFullLately(Instant now) const { return queues_.At(now) > 0.5; }

  static constexpr Duration kRateTime = 250ms;
  static constexpr Duration kQueuesCountFor = 10s;

  DecayingSum confirmed_bytes_{kRateTime};
  double burst_bytes_ = 0;
  double spent_ = 0;  // And not yet earned back.
  Instant spent_at_{};
  int overdrafts_ = 0;  // Since the last receipt.
  std::optional<Duration> usual_trip_;
  // It stops copies before LinkRoom would stop shipping at once.
  StandingDelay link_queue_{10ms, 1min};
  // With the peer's commits, which vary much more. A lander on a slow host is no overload.
  StandingDelay any_queue_{100ms, 1min};
  DecayingSum queues_{kQueuesCountFor};
  Instant queue_counted_at_{};
  DecayingSum overtaken_{1min};
  DecayingSum both_overdue_{1min};
};

}  // namespace harbor
