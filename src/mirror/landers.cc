#include "mirror/landers.h"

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
    if (known_[stream].address.empty()) StartLocating(stream);
  }
}

std::optional<LogId> Landers::Choose(std::span<const LogId> streams,
                                     std::optional<LogId> but) const {
  std::optional<LogId> best;
  Instant best_late_until = kNever;
  for (const LogId stream : streams) {
    const Known& known = known_.at(stream);
    if (stream == but || known.address.empty() || Now() < known.failed_until) continue;
    const Instant late_until = std::max(known.late_until, Now());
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
  known_.at(stream).late_until = Now() + kLateFor;
  // It may be silent for good, and replaced.
  StartLocating(stream);
}

void Landers::NoteFailure(LogId stream, const Error& error) {
  known_.at(stream).failed_until = Now() + kFailedFor;
  if (error.fault() != Fault::kRefused) StartLocating(stream);
}

Duration Landers::Patience() const {
  return round_trip_ ? *round_trip_ + std::max(4 * deviation_, kLeastMargin) : kFirstPatience;
}

bool Landers::SpendHedge() {
  if (hedges_ + 1 > kHedgesAtOnce) return false;
  ++hedges_;
  return true;
}

void Landers::StartLocating(LogId stream) {
  if (!std::exchange(known_[stream].locating, true)) scope_.Spawn(Locate(stream));
}

Task<> Landers::Locate(LogId stream) {
  Known& known = known_.at(stream);
  const Epoch past = known.address.empty() ? Epoch{} : known.epoch;
  if (const auto heir = (co_await link_.AwaitMove(peer_, stream, past)).heir) {
    co_await link_.Connect(heir->owner);
    known = {.address = heir->owner, .epoch = heir->epoch};
  }
  known.locating = false;
}

}  // namespace harbor
