#include "mirror/link/landers.h"

#include <algorithm>

#include "core/runtime/ticks.h"
#include "mirror/link/peer_link.h"

namespace harbor {
namespace {

constexpr Duration kAvoidedFor = 1s;
constexpr Duration kFailedFor = 250ms;
// For a hedge that lacks a budget, or a second lander that is on time.
constexpr Duration kHedgeRetryTick = 5ms;
constexpr Duration kWarmingInterval = 10s;
// A lander that is in use is called well within this.
constexpr Duration kColdAfter = 15s;
constexpr Duration kWarmingTime = 60ms;
constexpr size_t kFirstFlightBytes = 14 * kKiB;
// A hedge that was not needed costs a few bytes, and each millisecond that one waits is lag.
// Two landers that are both so far overdue are no better than the sink.
constexpr HedgeTimer::Rules kHedgeRules{.first_delay = 250ms,
                                        .least_margin = 5ms,
                                        .give_up_after = 4,
                                        .give_up_after_with_many_logs = 8};

// So that the hedges of a bundle's batches share a message too.
Instant Rounded(Instant time) { return std::chrono::ceil<std::chrono::milliseconds>(time); }

}  // namespace

Landers::Landers(PeerLink& link) : link_(link), timer_(kHedgeRules) {}

bool Landers::Lander::is_cold() const { return reached_at < Now() - kColdAfter; }

void Landers::Prepare(const Peer& peer, std::span<const LogId> streams) {
  if (peer_ != peer) peer_ = peer;
  for (const LogId stream : streams) {
    // One that has stalled for long may be silent for good, and replaced.
    const Lander& lander = LanderOf(stream);
    if (lander.is_cold() ||
        (lander.is_silent() && Now() >= lander.overdue_copy + 2 * timer_.HedgeAfter())) {
      Seek(stream);
    }
  }
}

bool Landers::CanTake(LogId log, std::span<const LogId> streams, Reach reach) {
  return Choose(log, streams, reach).has_value();
}

// Under a rate limit a copy waits for its turn, by when the door may be gone.
bool Landers::GoesByDoor(const Lander& lander, Reach reach) const {
  return lander.is_cold() && reach == Reach::kOrByDoor && !link_.doors().empty() &&
         peer_.bytes_per_second == 0;
}

// Each stream keeps to one, so that a failed door stops only one of them.
const Address& Landers::DoorFor(const Landing& landing, LogId stream) const {
  return (stream == landing.first_stream ? link_.doors().front() : link_.doors().back()).owner;
}

bool Landers::IsBetter(const Lander& lander, const Lander& earlier_choice) {
  if (lander.is_cold() != earlier_choice.is_cold()) return !lander.is_cold();
  if (lander.is_silent() != earlier_choice.is_silent()) return earlier_choice.is_silent();
  const Instant now = Now();
  if (lander.trips.IsQuickerThan(earlier_choice.trips, now)) return true;
  if (earlier_choice.trips.IsQuickerThan(lander.trips, now)) return false;
  return earlier_choice.trips.stalled_at() > std::max(lander.trips.stalled_at(), now - kAvoidedFor);
}

// All of the node's logs choose alike, or they would need two messages a tick.
std::optional<LogId> Landers::Choose(LogId log, std::span<const LogId> streams, Reach reach) {
  std::optional<LogId> best;
  for (const LogId stream : streams) {
    const Lander& lander = LanderOf(stream);
    const auto failed = lander.failed_until.find(log);
    const bool has_failed = failed != lander.failed_until.end() && Now() < failed->second;
    if ((lander.address.empty() && !GoesByDoor(lander, reach)) || has_failed) continue;
    if (!best || IsBetter(lander, LanderOf(*best))) best = stream;
  }
  return best;
}

std::optional<LogId> Landers::ChooseNext(const Landing& landing) {
  return Choose(landing.request.parcel.batch.log, landing.request.streams, landing.request.reach);
}

Task<Duration> Landers::Land(Request request) {
  const auto landing = std::make_shared<Landing>();
  landing->request = std::move(request);
  const std::optional<LogId> first = ChooseNext(*landing);
  HARBOR_CHECK(first.has_value());
  landing->first_stream = landing->request.streams.front();
  Send(landing, *first, Copy::kFirst);
  const std::optional<LogId> second = ChooseNext(*landing);
  if (second) KeepWarm(*second);
  if (second && WantsEarlyCopy(*landing, LanderOf(*first), LanderOf(*second))) {
    Send(landing, *second, Copy::kFurther);
  }
  co_return co_await landing->outcome.Get();
}

bool Landers::WantsEarlyCopy(const Landing& landing, const Lander& first, const Lander& second) {
  const CopyBudget& budget = link_.copies();
  // An operator who limits the rate has said that bytes are scarce.
  if (peer_.bytes_per_second != 0 || second.is_silent()) return false;
  if (!budget.HasRoom(1ms * landing.request.parcel.lag_ms)) return false;
  // Nothing tells yet whether that door or its lander is well, or when a receipt is late.
  // Through one door, both copies could be lost with it.
  if (GoesByDoor(first, landing.request.reach)) return link_.doors().size() > 1;
  return Now() < second.warms_until ||
         budget.IsWorthEarlyCopies(first.trips.StalledShareOfTime(Now()));
}

// An idle connection is closed, and the stream may have moved. A new connection also sends only ten
// packets in its first round trip, so a busy node widens it with real copies.
void Landers::KeepWarm(LogId stream) {
  Lander& lander = LanderOf(stream);
  if (lander.is_cold() || Now() < lander.last_sent_at + kWarmingInterval) return;
  lander.last_sent_at = Now();
  if (link_.copies().burst_bytes() > kFirstFlightBytes) lander.warms_until = Now() + kWarmingTime;
  scope_.Spawn(CheckOn(stream));
}

Task<> Landers::CheckOn(LogId stream) {
  const std::shared_ptr<Lander> lander = streams_[stream].lander;
  auto found = co_await Try(link_.AskAsABatch(PeerAt(peer_.name, lander->address), stream));
  if (!found.ok() || found->epoch != lander->epoch) co_return Seek(stream);
  lander->reached_at = Now();
}

void Landers::Send(const LandingPtr& landing, LogId stream, Copy copy) {
  std::erase(landing->request.streams, stream);
  ++landing->under_way;
  if (copy == Copy::kFirst || peer_.bytes_per_second == 0) {
    return scope_.Spawn(Deliver(landing, stream));
  }
  const size_t bytes = landing->request.parcel.batch.chunk.bytes.size();
  landing->awaiting_turns.Spawn(PayAndDeliver(landing, bytes, stream));
}

Task<> Landers::PayAndDeliver(std::weak_ptr<Landing> landing, size_t bytes, LogId stream) {
  co_await link_.Spend(peer_.bytes_per_second, bytes);
  scope_.Spawn(Deliver(std::move(landing), stream));
}

// It outlives the landing, since a copy that loses the race tells the most about its lander.
Task<> Landers::Deliver(std::weak_ptr<Landing> weak, LogId stream) {
  const auto still_awaited = [&weak] {
    const LandingPtr landing = weak.lock();
    return landing && !landing->outcome.ready() ? landing : nullptr;
  };
  const std::shared_ptr<Lander> lander = streams_[stream].lander;
  const Instant sent_at = lander->last_sent_at = Now();
  const Instant crossed_at = sent_at + weak.lock()->request.time_to_cross;
  const Duration usual = timer_.Usual();
  const Duration patience =
      timer_.GiveUpAfter(weak.lock()->request.has_many_logs) - timer_.HedgeAfter();
  Bundler::Parcel parcel = weak.lock()->request.parcel;
  parcel.stream = stream;
  const LogId log = parcel.batch.log;
  const bool by_door = parcel.route.pass_on = GoesByDoor(*lander, weak.lock()->request.reach);
  const Address address = by_door ? DoorFor(*weak.lock(), stream) : lander->address;
  const Future<Duration> receipt =
      link_.bundler().Send(PeerAt(peer_.name, address), std::move(parcel));

  // Behind a queue each receipt is a little later than the last, whereas a stall stops them all.
  const auto alike_until = [&] {
    const bool answers = lander->answered_at > sent_at && lander->answered_copy <= sent_at;
    const Duration own = answers ? lander->answered_at - lander->answered_copy : 0s;
    return Rounded(sent_at +
                   std::max(link_.copies().LateAlikeUntil(), own + kHedgeRules.least_margin));
  };
  bool is_overdue = false;
  const auto hedge = [&] {
    if (Now() < alike_until()) return alike_until();
    lander->overdue_copy = std::max(lander->overdue_copy, sent_at);
    const LandingPtr landing = still_awaited();
    if (!std::exchange(is_overdue, true) && landing) ++landing->overdue;
    return landing ? Hedge(landing) : kNever;
  };
  const auto give_up = [&] {
    if (Now() < alike_until() + patience) return alike_until() + patience;
    if (const LandingPtr landing = still_awaited()) landing->request.on_stuck();
    return kNever;
  };
  const Instant hedge_at = Rounded(crossed_at + timer_.HedgeAfter());
  Result<Duration> held =
      co_await AwaitOrHedge(receipt.Get(), hedge_at, hedge, hedge_at + patience, give_up);

  if (sent_at >= lander->answered_copy) {
    lander->answered_copy = sent_at;
    lander->answered_at = Now();
  }
  if (held.ok() && !by_door) lander->reached_at = Now();
  const Duration trip = std::max(Now() - crossed_at, Duration{});
  // A refusal is quick, and says nothing of how soon the lander commits.
  if (held.ok() || is_overdue) lander->trips.NoteTrip(trip, timer_.Usual(), Now());
  // If it never fell overdue, it was this node that stalled.
  if (is_overdue) lander->trips.NoteOverdue(trip - usual, Now());
  if (!held.ok()) {
    lander->failed_until[log] = Now() + kFailedFor;
    if (lander == streams_[stream].lander) Seek(stream);
  }
  const LandingPtr landing = still_awaited();
  if (is_overdue && !landing) link_.copies().NoteOvertaken();
  if (landing && held.ok() && landing->overdue > 1) link_.copies().NoteBothOverdue();
  if (landing && held.ok()) NoteLanded(*landing, Now() - sent_at, *held);
  if (landing && !held.ok()) NoteFailure(landing, held.error());
}

Instant Landers::Hedge(const LandingPtr& landing) {
  const std::optional<LogId> next = ChooseNext(*landing);
  if (!next) return kNever;
  // If both are silent, the link most likely is.
  const Bundler::Parcel& parcel = landing->request.parcel;
  const CopyBudget::Late late{parcel.batch.chunk.bytes.size(), landing->began_at,
                              1ms * parcel.lag_ms};
  if (LanderOf(*next).is_silent() || !link_.copies().Spend(late)) return NextTick(kHedgeRetryTick);
  Send(landing, *next, Copy::kFurther);
  return kNever;
}

void Landers::NoteLanded(Landing& landing, Duration round_trip, Duration held) {
  // A bundle's receipts are one measurement.
  if (std::exchange(timed_at_, Rounded(Now())) != Rounded(Now())) timer_.NoteReceipt(round_trip);
  const Duration on_link = TimeOnLink(round_trip, held);
  link_.copies().NoteReceipt(
      {landing.request.parcel.batch.chunk.bytes.size(), round_trip, on_link});
  landing.outcome.Set(on_link);
}

void Landers::NoteFailure(const LandingPtr& landing, const Error& error) {
  HARBOR_CHECK(landing->under_way > 0);
  if (--landing->under_way > 0) return;
  const std::optional<LogId> next = ChooseNext(*landing);
  if (!next) return landing->outcome.Set(error);
  Send(landing, *next, Copy::kFurther);
  // The grant may have been revoked, or may not be open yet at a new lander.
  if (error.fault() == Fault::kRefused) landing->request.on_stuck();
}

void Landers::Seek(LogId stream) {
  if (!std::exchange(streams_[stream].is_sought, true)) scope_.Spawn(Locate(stream));
}

Task<> Landers::Locate(LogId id) {
  Stream& stream = streams_.at(id);
  const Instant next_try = Now() + kSinkIsLate;
  const bool is_cold = stream.lander->is_cold();
  const Epoch past = is_cold ? Epoch{} : stream.lander->epoch;
  auto found = co_await Try(link_.Find(peer_, {id, past, kWaitAtPeer / 1ms}));
  // The peer may have been replaced, so an earlier epoch is news too.
  const bool is_news =
      found.ok() && !found->owner.empty() &&
      (found->epoch != stream.lander->epoch || found->owner != stream.lander->address);
  bool is_reached = false;
  if (is_news || (is_cold && found.ok() && !found->owner.empty())) {
    is_reached = (co_await Try(link_.AskAsABatch(found->Owner(), {}))).ok();
  }
  if (is_news) stream.lander = std::make_shared<Lander>(Lander{found->owner, found->epoch});
  if (is_reached) {
    stream.lander->reached_at = Now();
  } else {
    co_await SleepUntil(next_try);
  }
  stream.is_sought = false;
}

}  // namespace harbor
