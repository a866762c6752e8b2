#include "mirror/source/batches_in_flight.h"

#include "core/runtime/ticks.h"
#include "log/commit/landed_terms.h"
#include "log/owner/receipt_numbers.h"

namespace harbor {
namespace {

// The conversation gives up on a receipt first.
constexpr CallOptions kBatchCall{Priority::kCommit, 5min};
// A log that ships more than this makes good stripes by itself, and a lander could not carry 16.
// The backlog of a short stall still lands, since a fault is no time to depend on the sink.
constexpr size_t kMostLandedPerSecond = 1 * kMiB;
constexpr size_t kLandedBySmallSite = 4 * kMiB;
constexpr Duration kLongestBurst = 1s;
// So that a backlog goes in batches that a lander takes. Before compression.
constexpr size_t kFullLandingBytes = 128 * kKiB;
// Beyond the link's usual trip. The sink paces its commits, and each takes two rounds.
constexpr Duration kSinkMargin = 35ms;
// Each change of way repeats some bytes or costs the sink a collection.
constexpr Duration kStayWithSink = 500ms;
// The receipts of the node's other logs refill the budget for copies.
constexpr Duration kBudgetInterval = 20ms;
// Well below the conversation's patience.
constexpr Duration kLongestCrossing = 1s;
// For sending again if the sink moves. A larger batch is read from the log again.
constexpr size_t kMostKeptBytes = kMiB;

}  // namespace

BatchesInFlight::BatchesInFlight(Network& network, PeerLink& link, const Location& sink,
                                 const Peer& peer, std::shared_ptr<uint64_t> bytes_sent,
                                 const NodeShare& node, uint32_t site_logs, Start start)
    : network_(network),
      link_(link),
      sink_(sink),
      peer_(peer),
      bytes_sent_(std::move(bytes_sent)),
      node_(node),
      site_logs_(site_logs),
      reach_(start.reach),
      has_sink_(start.has_sink),
      grant_(std::move(start.grant)) {
  link_.landers().Prepare(peer_, grant_.streams);
}

void BatchesInFlight::Send(Batch batch, size_t raw_bytes, Credit::Loan large_turn,
                           Added<RelayBase> base) {
  const Position last = batch.chunk.last;
  HARBOR_CHECK(sent_through_ < batch.chunk.first && batch.chunk.first <= last);
  sent_through_ = last;
  const size_t bytes = batch.chunk.bytes.size();
  const bool is_large = bytes > kMaxLandingBytes || raw_bytes > kMostKeptBytes;
  if (!IsWithinLandingRate(paid_until_, bytes) || is_large) land_from_ = Now() + kStayWithSink;
  const Sent sent{last, batch.chunk.first_time_ms, raw_bytes, Now(), NextReceiptNumber()};
  flying_.push_back(std::make_shared<Flying>(sent, std::move(large_turn), std::move(batch)));
  flying_.back()->bytes = bytes;
  flying_.back()->is_large = is_large;
  flying_.back()->base = std::move(base);
  raw_bytes_ += raw_bytes;
  flying_.back()->sent.why_at_sink = WhyNotLand(*flying_.back());
  if (flying_.back()->sent.why_at_sink.empty()) {
    scope_.Spawn(LandOrSendOn(flying_.back()));
  } else {
    SendToSinkThrough(last);
  }
}

std::string_view BatchesInFlight::WhyNotLand(const Flying& flying) {
  if (flying.is_large || Now() < land_from_) return "sink_trip_bulk";
  if (!grant_) return "sink_trip_no_grant";
  if (flying.batch->term.line() != grant_.term) return "sink_trip_new_line";
  return HasLanderFor(*flying.batch) ? "" : "sink_trip_no_lander";
}

void BatchesInFlight::FollowGrant(LogId log, const Grant& grant) {
  if (!grant || !grant_ || grant.id != grant_.id || grant.streams == grant_.streams) return;
  link_.landers().Prepare(peer_, grant.streams);
  if (link_.landers().CanTake(log, grant.streams, Landers::Reach::kDirectly)) grant_ = grant;
}

size_t BatchesInFlight::Capped(size_t batch_bytes) const {
  return lands() ? std::min(batch_bytes, kFullLandingBytes) : batch_bytes;
}

bool BatchesInFlight::IsWithinLandingRate(Instant& paid_until, size_t bytes) const {
  const size_t rate = std::max(kMostLandedPerSecond, kLandedBySmallSite / site_logs_);
  const Instant most = Now() + kLongestBurst;
  paid_until = std::clamp(paid_until, Now(), most) + Duration(bytes * 1'000'000 / rate);
  return paid_until <= most;
}

bool BatchesInFlight::HasLanderFor(const Batch& batch) {
  if (!grant_ || batch.term.line() != grant_.term) return false;
  link_.landers().Prepare(peer_, grant_.streams);
  return link_.landers().CanTake(batch.route.log, grant_.streams, reach_);
}

// The first batches of a line have no grant, and a busy log's go to the sink by choice. One
// slow node would hold those up, where either lander could take them.
Instant BatchesInFlight::LandBesideSink(const FlyingPtr& flying) {
  const Instant late_at = flying->sent.at + link_.copies().LateAlikeUntil() + kSinkMargin;
  if (Now() < late_at) return late_at;
  if (flying->is_large || peer_.bytes_per_second != 0 || HasLanded(*flying)) return kNever;
  const Duration lag = 1ms * flying->batch->lag_ms;
  if (flying->landing || flying->tried == grant_.id || !HasLanderFor(*flying->batch) ||
      !link_.copies().IsClear() || !link_.copies().Spend({flying->bytes, flying->sent.at, lag})) {
    return NextTick(kBudgetInterval);
  }
  if (IsWithinLandingRate(copies_paid_until_, flying->bytes)) scope_.Spawn(LandOrSendOn(flying));
  return kNever;
}

// A limit suggests a link that is not much quicker, where a batch is late only because of the bytes
// ahead of it, and a second copy would use up the budget.
Duration BatchesInFlight::TimeToCross() const {
  if (peer_.bytes_per_second == 0) return {};
  size_t bytes = 0;
  for (const FlyingPtr& flying : flying_) {
    if (flying->batch) bytes += flying->batch->chunk.bytes.size();
  }
  return std::min(Duration(bytes * 1'000'000 / peer_.bytes_per_second), kLongestCrossing);
}

Task<> BatchesInFlight::LandOrSendOn(FlyingPtr flying) {
  const Batch& batch = *flying->batch;
  HARBOR_CHECK(grant_ && batch.term.line() == grant_.term);
  const GrantId grant = grant_.id;
  flying->landing = flying->tried = grant;
  ++flying->copies;
  Landers::Request request{
      .parcel = {.route = batch.route,
                 .lag_ms = batch.lag_ms,
                 .batch = {batch.route.log, grant, grant_.term, batch.chunk, flying->base,
                           TermBegunAt(batch.term, batch.chunk.first)},
                 .bytes_sent = bytes_sent_},
      .streams = grant_.streams,
      .reach = reach_,
      .time_to_cross = TimeToCross(),
      .has_many_logs = node_.HasManyLogs(),
      .on_stuck = [this, last = flying->sent.last] { SendToSinkThrough(last); }};
  Result<Duration> on_link = co_await Try(link_.landers().Land(std::move(request)));
  if (on_link.ok()) {
    flying->sent.on_link = *on_link;
    flying->landed = grant;
  }
  flying->landing.reset();
  if (!HasLanded(*flying)) SendToSinkThrough(flying->sent.last);
  answered_.Notify();
}

// Those ahead go too, unless they have landed, so the sink never waits for a batch to turn up.
void BatchesInFlight::SendToSinkThrough(Position last) {
  for (const FlyingPtr& flying : flying_) {
    if (flying->sent.last > last) break;
    if (HasLanded(*flying) || std::exchange(flying->at_sink, true)) continue;
    if (flying->sent.why_at_sink.empty()) flying->sent.why_at_sink = "sink_trip_not_landed";
    if (has_sink_) {
      sink_calls_.Spawn(CallSink(flying));
    } else {
      flying->failure = Error(Fault::kUnavailable, "a batch could not land");
      answered_.Notify();
    }
  }
}

void BatchesInFlight::SendAgainToSink() {
  sink_calls_.Cancel();
  Position through = 0;
  for (const FlyingPtr& flying : flying_) {
    if (!flying->at_sink || flying->sent.receipt) continue;
    if (!flying->batch) Fail(Fault::kNotOwner, "the log has a new owner at the peer");
    flying->at_sink = false;
    flying->failure.reset();
    through = flying->sent.last;
  }
  SendToSinkThrough(through);
}

Instant BatchesInFlight::held_until() const {
  if (flying_.empty()) return {};
  return flying_.front()->awaits_turn ? Now() : flying_.front()->held_until;
}

Task<> BatchesInFlight::UntilLanded(const Flying& flying) {
  while (!HasLanded(flying)) {
    co_await answered_.Wait();
  }
}

Task<bool> BatchesInFlight::AwaitTurnAtSink(Flying& flying) {
  // Under an earlier grant, the copy that is under way will not count.
  const auto may_land = [&] { return flying.landing == grant_.id && !HasLanded(flying); };
  const auto has_budget = [&] {
    // The sink takes them in order, so only the oldest is worth an overdraft.
    return link_.copies().Spend({flying.bytes, flying.sent.at, 1ms * flying.batch->lag_ms,
                                 &flying == flying_.front().get()});
  };
  while (may_land() && !has_budget()) {
    co_await answered_.WaitFor(kBudgetInterval);
  }
  if (HasLanded(flying)) co_return false;
  const bool is_paid = flying.copies++ == 0;
  // One that is paid for still waits out the pause after a copy that went ahead of it.
  if (peer_.bytes_per_second == 0 || (is_paid && copy_paid_at_ <= flying.sent.at)) co_return true;
  flying.awaits_turn = true;
  co_await FirstOf(link_.Spend(peer_.bytes_per_second, is_paid ? 0 : flying.bytes),
                   UntilLanded(flying));
  flying.awaits_turn = false;
  flying.held_until = Now();
  if (!is_paid && !HasLanded(flying)) copy_paid_at_ = Now();
  co_return !HasLanded(flying);
}

Task<> BatchesInFlight::CallSink(FlyingPtr flying) {
  HARBOR_CHECK(flying->at_sink && flying->batch && !flying->sent.receipt);
  Mutex::Guard turn = co_await sink_order_.Lock();
  if (!co_await AwaitTurnAtSink(*flying)) {
    flying->at_sink = false;
    co_return;
  }
  Chunk& chunk = flying->batch->chunk;
  if (IsTinyAndPlain(chunk)) CompressIfPlain(chunk);
  const size_t bytes = chunk.bytes.size();
  flying->batch->route.pass_on = IsDoor(sink_);
  Task<BatchReceipt> call = network_.Call(sink_.Owner(), *flying->batch, kBatchCall);
  if (flying->sent.raw_bytes > kMostKeptBytes) flying->batch.reset();
  turn.reset();
  const Instant asked = Now();
  auto receipt = co_await AwaitOrHedge(
      std::move(call), asked + kSinkMargin, [&] { return LandBesideSink(flying); }, kNever,
      [] { return kNever; });
  if (receipt.ok()) {
    *bytes_sent_ += bytes;
    flying->sent.on_link = TimeOnLink(Now() - asked, 1us * receipt->held_us);
    if (!flying->landed) link_.copies().NoteReceipt({bytes, Now() - asked, flying->sent.on_link});
    flying->sent.receipt = std::move(*receipt);
  } else {
    flying->failure = receipt.error();
  }
  answered_.Notify();
}

Task<BatchesInFlight::Sent> BatchesInFlight::TakeOldest() {
  while (flying_.empty() || !(flying_.front()->sent.receipt || HasLanded(*flying_.front()))) {
    if (!flying_.empty() && flying_.front()->failure && !flying_.front()->landing) {
      throw Error(*flying_.front()->failure);
    }
    co_await answered_.Wait();
  }
  const Sent sent = flying_.front()->sent;
  flying_.front()->large_turn.reset();
  flying_.pop_front();
  HARBOR_CHECK(taken_through_ < sent.last && sent.last <= sent_through_);
  taken_through_ = sent.last;
  HARBOR_CHECK(sent.raw_bytes <= raw_bytes_);
  raw_bytes_ -= sent.raw_bytes;
  HARBOR_CHECK(!flying_.empty() || (raw_bytes_ == 0 && taken_through_ == sent_through_));
  if (sent.receipt && sent.receipt->grant != grant_) {
    const GrantId before = std::exchange(grant_, sent.receipt->grant).id;
    link_.landers().Prepare(peer_, grant_.streams);
    if (grant_.id != before && !flying_.empty()) SendToSinkThrough(flying_.back()->sent.last);
  }
  co_return sent;
}

}  // namespace harbor
