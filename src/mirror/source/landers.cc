#include "mirror/source/landers.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr Duration kLateFor = 1s;
constexpr Duration kFailedFor = 250ms;
constexpr Duration kFirstPatience = 250ms;
// A commit that just misses the one before it takes about this much longer.
constexpr Duration kLeastMargin = 8ms;
// Enough for all that is in flight when a lander falls silent.
constexpr double kHedgesAtOnce = 24;
constexpr double kHedgesPerReceipt = 0.05;

}  // namespace

void Landers::Prepare(std::span<const LogId> streams) {
  for (const LogId stream : streams) {
    if (link_.LanderOf(stream).address.empty()) link_.SeekLander(peer_, stream);
  }
}

std::optional<LogId> Landers::Choose(std::span<const LogId> streams, std::optional<LogId> but) {
  std::optional<LogId> best;
  Instant best_late_until = kNever;
  for (const LogId stream : streams) {
    const Known& known = OfPresentLander(stream);
    if (stream == but || known.epoch == Epoch{} || Now() < known.failed_until) continue;
    const PeerLink::KnownLander& lander = link_.LanderOf(stream);
    const Instant late_until =
        lander.late_in == lander.epoch ? std::max(lander.late_until, Now()) : Now();
    if (late_until >= best_late_until) continue;
    best = stream;
    best_late_until = late_until;
  }
  return best;
}

void Landers::NoteReceipt(Duration round_trip) {
  // One stall says little about the next receipt, but a longer link must be learned.
  if (round_trip_) round_trip = std::min(round_trip, Patience() + kLeastMargin);
  const Duration error = round_trip - round_trip_.value_or(round_trip);
  round_trip_ = round_trip_.value_or(round_trip) + error / 8;
  deviation_ += (std::chrono::abs(error) - deviation_) / 8;
  hedges_ = std::max(hedges_ - kHedgesPerReceipt, 0.0);
}

void Landers::NoteLate(LogId stream) {
  PeerLink::KnownLander& lander = link_.LanderOf(stream);
  lander.late_in = lander.epoch;
  lander.late_until = Now() + kLateFor;
  // It may be silent for good, and replaced.
  link_.SeekLander(peer_, stream);
}

void Landers::NoteFailure(LogId stream) {
  OfPresentLander(stream).failed_until = Now() + kFailedFor;
  link_.SeekLander(peer_, stream);
}

Duration Landers::Patience() const {
  return round_trip_ ? *round_trip_ + std::max(4 * deviation_, kLeastMargin) : kFirstPatience;
}

bool Landers::SpendHedge() {
  if (hedges_ + 1 > kHedgesAtOnce) return false;
  ++hedges_;
  return true;
}

Landers::Known& Landers::OfPresentLander(LogId stream) {
  Known& known = known_[stream];
  if (const Epoch epoch = link_.LanderOf(stream).epoch; known.epoch != epoch) known = {epoch};
  return known;
}

}  // namespace harbor
