#include "mirror/source/landers.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr Duration kLateFor = 1s;
constexpr Duration kFailedFor = 250ms;
// Two landers that are both so far overdue are no better than the sink.
constexpr HedgeTimer::Rules kHedgeRules{
    .first_delay = 250ms, .give_up_after = 4, .give_up_after_with_many_logs = 8};

}  // namespace

Landers::Landers(PeerLink& link, const Peer& peer)
    : link_(link), peer_(peer), timer_(kHedgeRules) {}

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

void Landers::NoteReceipt(Duration round_trip) { timer_.NoteReceipt(round_trip); }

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

Landers::Known& Landers::OfPresentLander(LogId stream) {
  Known& known = known_[stream];
  if (const Epoch epoch = link_.LanderOf(stream).epoch; known.epoch != epoch) known = {epoch};
  return known;
}

}  // namespace harbor
