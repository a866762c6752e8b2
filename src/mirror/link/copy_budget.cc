#include "mirror/link/copy_budget.h"

namespace harbor {
namespace {

constexpr double kLeastBurstBytes = 16 * kKiB;
constexpr Duration kHedgeMargin = 20ms;
// Repaid by each receipt of a link that has had a queue. On a free one, all of its bytes are.
constexpr double kShareOfConfirmed = 0.05;
// With the budget used up, one copy may still go after so many round trips. The wait doubles while
// no receipt comes, since a cut link would have to carry them all once it heals.
constexpr int kTripsToOverdraft = 4;
constexpr int kMostDoublings = 8;
// A calm peer gets no early copies. One stall of 50 ms passes this for nine seconds.
constexpr double kLeastStalledShare = 0.002;
constexpr double kMostAlike = 0.6;
constexpr double kFewBatches = 1.5;
// Each such spell with a queue raises the bar, until it is forgotten. Slow hosts now and then look
// like a short queue, so a long one counts for more.
constexpr Duration kQueueSpell = 100ms;
constexpr Duration kQueuePerRaise = 25ms;
constexpr double kRaise = 1.5;
// By then no lander passes, and a long queue is forgotten as soon as a short one.
constexpr double kMostRaises = 15;
// A log that lags by this much more than the round trip has a backlog, which needs the room more.
constexpr Duration kBacklog = 500ms;

}  // namespace

void CopyBudget::NoteReceipt(const Receipt& receipt, Instant now) {
  const auto bytes = static_cast<double>(receipt.bytes);
  confirmed_bytes_.Add(bytes, now);
  // It falls at once, since one quick receipt shows that the queue has gone.
  const Duration trip = receipt.on_link;
  usual_trip_ = std::min(trip, usual_trip_.value_or(trip) * 3 / 4 + trip / 4);

  const Instant sent_at = now - receipt.round_trip;
  link_queue_.NoteTrip(sent_at, receipt.on_link, now);
  any_queue_.NoteTrip(sent_at, receipt.round_trip, now);
  // Twice what is in flight when a lander falls silent.
  const Duration in_flight = any_queue_.shortest() + kHedgeMargin;
  burst_bytes_ = 2 * confirmed_bytes_.At(now) * (in_flight / (1.0 * kRateTime));
  if (!HasRoom(0s) && now >= queue_counted_at_ + kQueueSpell) {
    const double raises = (receipt.on_link - link_queue_.shortest()) / (1.0 * kQueuePerRaise);
    queues_.Add(std::min(std::clamp(raises, 0.4, 4.0), kMostRaises - queues_.At(now)), now);
    queue_counted_at_ = now;
  }

  const bool is_free = link_queue_.last_was_quick() && !WasFullLately(now);
  spent_ = std::max(0.0, spent_ - (is_free ? 1 : kShareOfConfirmed) * bytes);
  overdrafts_ = 0;
}

bool CopyBudget::Spend(const Late& batch, Instant now) {
  // The queue of a link that is catching up comes and goes, and a copy would not shorten the lag.
  const bool catches_up = IsBacklog(batch.lag) && WasFullLately(now);
  if (catches_up && now < batch.sent_at + LateAlikeUntil() + kBacklog) return false;
  if (spent_ >= std::max(burst_bytes_, kLeastBurstBytes)) {
    const int trips = kTripsToOverdraft << std::min(overdrafts_, kMostDoublings);
    if (!batch.may_overdraw) return false;
    if (now < spent_at_ + trips * usual_trip_.value_or(kRateTime)) return false;
    ++overdrafts_;
  }
  spent_ += static_cast<double>(batch.bytes);
  spent_at_ = now;
  return true;
}

bool CopyBudget::IsClear() const { return !link_queue_.HasStoodFor(kQueueSpell); }

bool CopyBudget::HasRoom(Duration lag) const {
  return IsClear() && !any_queue_.HasStoodFor(kQueueSpell) && !IsBacklog(lag);
}

bool CopyBudget::IsBacklog(Duration lag) const { return lag >= any_queue_.shortest() + kBacklog; }

bool CopyBudget::IsWorthEarlyCopies(double stalled_share, Instant now) const {
  // Landers that share a disk, a machine or a bad path stall together.
  if (both_overdue_.At(now) > kMostAlike * overtaken_.At(now) + kFewBatches) return false;
  return stalled_share > kLeastStalledShare * std::pow(kRaise, queues_.At(now));
}

}  // namespace harbor
