#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/runtime/loop.h"

namespace harbor {

// How many bytes one node may have in flight to a peer. While receipts are slow, it settles where
// each node keeps the same small amount queued, so that nodes share a full link evenly and a
// backlog does not stand in network buffers, where it would time out and be sent again.
//
// Slow receipts may also mean that the link has become longer. Only an empty queue tells which, so
// all nodes with a backlog and slow receipts let it drain together, on a tick of the wall clock,
// and then time the link afresh.
//
// Busy nodes make receipts slow too, and a narrow window would not make those quicker. So a node
// bears much more delay before it gives up the width that its present writes need. See
// journal/twice-the-peak.md.
class Window {
 public:
  explicit Window(size_t most_bytes) : most_(static_cast<double>(most_bytes)) { Restart(); }

  void set_most_bytes(size_t bytes) { most_ = static_cast<double>(bytes); }
  // After a break, every node may have a backlog at once. After an outage all do, and the link may
  // have come back thinner.
  void Restart(bool after_outage = false) {
    bytes_ = std::min(most_, after_outage ? kQueuedBytes / 2 : 4 * kQueuedBytes);
    drain_.reset();
  }
  size_t bytes() const {
    return static_cast<size_t>(drain_ ? std::min(bytes_, kDrainingBytes) : bytes_);
  }

  struct Load {
    uint64_t appended_bytes = 0;  // By its logs, in all.
    Duration whole_trip{};        // Of the last batch, with its time at the sink.
    Duration lag{};
  };
  void NoteLoad(Load load, Instant now = Now()) {
    const Duration since = now - std::exchange(load_at_, now);
    const uint64_t appended = load.appended_bytes - std::exchange(load_, load).appended_bytes;
    // The mean over kRateTime and `since` together.
    rate_ =
        (rate_ * (kRateTime / 1.0s) + static_cast<double>(appended)) / ((kRateTime + since) / 1.0s);
  }

  void OnReceipt(size_t batch_bytes, Duration round_trip, Instant now = Now(),
                 WallMs wall_ms = WallNow()) {
    unloaded_ = std::min(unloaded_, round_trip);
    if (drain_) return GoOnDraining(round_trip, now);
    Observe(batch_bytes, round_trip, now);
    const Instant tick = now - 1ms * wall_ms % kDrainInterval;
    if (now - round_trip < tick && in_use_ && load_.lag >= kLeastLagToDrain &&
        last_at_best_ + kLeastSlowSpell < now) {
      drain_ = {.shortest = round_trip, .empty_at = tick + round_trip};
      return;
    }
    // The first batches after a drain find the queue empty, whatever the window's size.
    if (now - round_trip < refilled_at_) return;
    const std::chrono::duration<double> quick = unloaded_ + kSlack;
    // Narrowing the part that is not used would not shorten the queue.
    if (round_trip > quick + kSlackToKeepUp) {
      bytes_ = std::min(bytes_, std::max({last_round_bytes_, round_bytes_, kQueuedBytes}));
    }
    // On a thin link, even that small amount from each node would be seconds of queue.
    const double queued = kQueuedBytes * std::min(1.0, (quick + kSlackToKeepUp) / round_trip);
    const double target = round_trip <= quick ? 2 * bytes_
                                              : std::max(bytes_ * (quick / round_trip) + queued,
                                                         BytesToKeepUp(round_trip));
    // A whole window's receipts move it all the way.
    const double weight = std::min(static_cast<double>(batch_bytes) / bytes_, 1.0);
    // A window that is not used proves nothing about the link.
    const double ceiling = std::min(most_, std::max(kUnprovenBytes, 2 * last_round_bytes_));
    bytes_ = std::min(ceiling, bytes_ + weight * (target - bytes_));
  }

 private:
  struct Drain {
    Duration shortest;
    Instant empty_at;  // When the queue should be.
  };

  double BytesToKeepUp(Duration round_trip) const {
    const double needed = kRateMargin * rate_ * ((load_.whole_trip + kTripMargin) / 1.0s);
    const std::chrono::duration<double> borne = unloaded_ + kSlackToKeepUp;
    return std::min(needed, bytes_ * std::min(borne / round_trip, 2.0));
  }

  void Observe(size_t batch_bytes, Duration round_trip, Instant now) {
    best_ = std::min(best_, round_trip);
    if (round_trip <= best_ + kSlack) last_at_best_ = now;
    round_bytes_ += static_cast<double>(batch_bytes);
    if (now - round_trip < round_began_) return;
    last_round_bytes_ = std::exchange(round_bytes_, 0);
    in_use_ = last_round_bytes_ >= bytes_ / 2;
    round_began_ = now;
  }

  void GoOnDraining(Duration round_trip, Instant now) {
    const bool still_falls = round_trip + kSlack < drain_->shortest;
    drain_->shortest = std::min(drain_->shortest, round_trip);
    if (still_falls || now - round_trip < drain_->empty_at) return;
    if (drain_->shortest < kLongestLink) unloaded_ = drain_->shortest;
    round_began_ = refilled_at_ = now + kSlack;
    drain_.reset();
  }

  static constexpr double kQueuedBytes = 128 * kKiB;
  static constexpr double kUnprovenBytes = 8 * kMiB;
  static constexpr double kDrainingBytes = 4 * kKiB;
  // The sink's commits vary by this much with no queue on the link.
  static constexpr Duration kSlack = 40ms;
  // Overloaded nodes add about half of this.
  static constexpr Duration kSlackToKeepUp = 400ms;
  // Writes and receipts both come in bursts.
  static constexpr double kRateMargin = 1.5;
  static constexpr Duration kTripMargin = 100ms;
  static constexpr Duration kRateTime = 500ms;
  // A node that lags less is keeping up, and a drain would only add to its lag.
  static constexpr Duration kLeastLagToDrain = 1s;
  // A drain leaves a full link idle for about two round trips.
  static constexpr Duration kDrainInterval = 4s;
  // More than this is a queue that is too long to drain between two ticks.
  static constexpr Duration kLongestLink = 1s;
  // So that a hiccup starts none.
  static constexpr Duration kLeastSlowSpell = 1s;

  double most_;
  double bytes_ = 0;
  Load load_{.lag = kLeastLagToDrain};
  Instant load_at_{};
  double rate_ = 0;         // Of its logs' entries, in bytes a second.
  Duration unloaded_ = 1h;  // The shortest round trip since the last drain.
  std::optional<Drain> drain_;
  Instant refilled_at_{};
  // Drains go by the shortest ever. A node that has taken a queue for distance finds its receipts
  // quick, and must drain all the same.
  Duration best_ = 1h;
  Instant last_at_best_{};
  // Whether the last round trip used much of the window. If not, a drain would only add lag.
  bool in_use_ = false;
  Instant round_began_{};
  double round_bytes_ = 0;
  double last_round_bytes_ = 0;
};

}  // namespace harbor
