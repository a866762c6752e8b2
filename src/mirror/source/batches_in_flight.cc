#include "mirror/source/batches_in_flight.h"

namespace harbor {
namespace {

// The conversation gives up on a receipt first.
constexpr CallOptions kBatchCall{Priority::kCommit, 5min};
// A log that ships more than this makes good stripes by itself, and a lander could not carry 16.
// The backlog of a short stall still lands, since a fault is no time to depend on the sink.
constexpr size_t kMostLandedPerSecond = 1 * kMiB;
constexpr size_t kLandedBySmallSite = 4 * kMiB;
constexpr Duration kLongestBurst = 250ms;
// Each change of way repeats some bytes or costs the sink a collection.
constexpr Duration kStayWithSink = 500ms;
// A lander that is no later than this keeps its senders. While any have left, two streams commit.
constexpr Duration kHiccup = 10ms;
// The receipts of the node's other logs refill the budget for copies.
constexpr Duration kBudgetInterval = 20ms;
// Well below the conversation's patience.
constexpr Duration kLongestCrossing = 1s;
// For sending again if the sink moves. A larger batch is read from the log again.
constexpr size_t kMostKeptBytes = kMiB;

// A slow commit at the peer is no queue. Taken for one, it would shrink the window just when larger
// commits are needed. See journal/bursts.md.
Duration OnLink(Duration round_trip, Duration held) {
  return round_trip - std::min(round_trip, held);
}

}  // namespace

void BatchesInFlight::Send(Batch batch, size_t raw_bytes, Credit::Loan large_turn) {
  const Position last = batch.chunk.last;
  HARBOR_CHECK(sent_through_ < batch.chunk.first && batch.chunk.first <= last);
  sent_through_ = last;
  const size_t bytes = batch.chunk.bytes.size();
  paid_until_ =
      std::clamp(paid_until_, Now(), Now() + kLongestBurst) +
      Duration(bytes * 1'000'000 / std::max(kMostLandedPerSecond, kLandedBySmallSite / site_logs_));
  const bool is_large = bytes > kMaxLandingBytes || raw_bytes > kMostKeptBytes;
  if (is_large || paid_until_ > Now() + kLongestBurst) {
    land_from_ = Now() + kStayWithSink;
  }
  std::optional<LogId> stream;
  if (!is_large && lands() && batch.term.id == grant_.term) {
    landers_.Prepare(grant_.streams);
    stream = landers_.Choose(grant_.streams);
  }
  const Sent sent{last, batch.chunk.first_time_ms, raw_bytes, Now()};
  flying_.push_back(std::make_shared<Flying>(sent, std::move(large_turn), std::move(batch)));
  flying_.back()->bytes = bytes;
  raw_bytes_ += raw_bytes;
  if (stream) {
    scope_.Spawn(LandOrSendOn(flying_.back(), *stream));
  } else {
    SendToSinkThrough(last);
  }
}

Task<> BatchesInFlight::PayForCopy(Flying& flying) {
  if (flying.copies++ > 0) co_await link_.Spend(bytes_per_second_, flying.bytes);
}

Task<Duration> BatchesInFlight::CallLander(FlyingPtr flying, GrantId grant, LogId stream) {
  co_await PayForCopy(*flying);
  const Batch& batch = *flying->batch;
  const Future<Duration> receipt =
      link_.bundler().Send(PeerAt(sink_.name, link_.LanderOf(stream).address),
                           {.route = batch.route,
                            .stream = stream,
                            .lag_ms = batch.lag_ms,
                            .batch = {batch.route.log, grant, batch.term.id, batch.chunk},
                            .bytes_sent = bytes_sent_});
  co_return co_await receipt.Get();
}

// A limit suggests a link that is not much quicker, where a batch is late only because of the bytes
// ahead of it, and a second copy would use up the budget.
Duration BatchesInFlight::TimeToCross() const {
  if (bytes_per_second_ == 0) return {};
  size_t bytes = 0;
  for (const FlyingPtr& flying : flying_) {
    if (flying->batch) bytes += flying->batch->chunk.bytes.size();
  }
  return std::min(Duration(bytes * 1'000'000 / bytes_per_second_), kLongestCrossing);
}

Task<> BatchesInFlight::LandOrSendOn(FlyingPtr flying, LogId stream) {
  HARBOR_CHECK(grant_ && flying->batch->term.id == grant_.term);
  const Grant grant = grant_;
  std::vector<std::pair<LogId, Instant>> asked;
  Gather<Duration> answers;
  const auto ask = [&](LogId lander) {
    answers.Add(asked.size(), CallLander(flying, grant.id, lander));
    asked.emplace_back(lander, Now());
  };
  const auto other = [&] {
    return asked.size() == 1 ? landers_.Choose(grant.streams, stream) : std::nullopt;
  };
  flying->landing = grant.id;
  ask(stream);
  const Instant crossed_at = Now() + TimeToCross();
  const HedgeTimer& timer = landers_.timer();
  // Each log has its own timer, but a bundle's hedges should share a message too.
  Instant hedge_at = std::chrono::ceil<std::chrono::milliseconds>(crossed_at + timer.HedgeAfter());
  Instant avoid_at = hedge_at + kHiccup;
  Instant give_up_at = crossed_at + timer.GiveUpAfter(node_.HasManyLogs());
  while (answers.pending() > 0 && !flying->landed) {
    auto answer = co_await answers.Next(std::min({hedge_at, avoid_at, give_up_at}));
    if (answer && answer->result.ok()) {
      const Duration round_trip = Now() - asked[answer->tag].second;
      landers_.NoteReceipt(round_trip);
      flying->sent.on_link = OnLink(round_trip, *answer->result);
      flying->landed = grant.id;
    } else if (const Instant alike = flying->sent.at + link_.copies().LateAlikeUntil();
               !answer && hedge_at != kNever && Now() < alike) {
      const Duration longer = alike - hedge_at;
      hedge_at += longer;
      avoid_at += longer;
      give_up_at = std::max(give_up_at, avoid_at) + longer;
    } else if (answer) {
      landers_.NoteFailure(asked[answer->tag].first);
      if (other()) ask(*other());
      // The grant may have been revoked, or may not be open yet at a new lander.
      if (answer->result.Is(Fault::kRefused)) SendToSinkThrough(flying->sent.last);
    } else if (std::exchange(hedge_at, kNever) != kNever) {
      if (other() && link_.copies().Spend(flying->bytes)) ask(*other());
    } else if (std::exchange(avoid_at, kNever) != kNever) {
      landers_.NoteLate(stream);
    } else {
      give_up_at = kNever;
      SendToSinkThrough(flying->sent.last);
    }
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
    sink_calls_.Spawn(CallSink(flying));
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
  while (may_land() && !link_.copies().Spend(flying.bytes)) {
    co_await answered_.WaitFor(kBudgetInterval);
  }
  if (HasLanded(flying)) co_return false;
  if (flying.copies == 0 || bytes_per_second_ == 0) {
    ++flying.copies;
    co_return true;
  }
  flying.awaits_turn = true;
  co_await FirstOf(PayForCopy(flying), UntilLanded(flying));
  flying.awaits_turn = false;
  flying.held_until = Now();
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
  auto receipt = co_await Try(std::move(call));
  if (receipt.ok()) {
    *bytes_sent_ += bytes;
    flying->sent.on_link = OnLink(Now() - asked, 1us * receipt->held_us);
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
  link_.copies().NoteReceipt(flying_.front()->bytes, sent.on_link);
  flying_.front()->large_turn.reset();
  flying_.pop_front();
  HARBOR_CHECK(taken_through_ < sent.last && sent.last <= sent_through_);
  taken_through_ = sent.last;
  HARBOR_CHECK(sent.raw_bytes <= raw_bytes_);
  raw_bytes_ -= sent.raw_bytes;
  HARBOR_CHECK(!flying_.empty() || (raw_bytes_ == 0 && taken_through_ == sent_through_));
  if (sent.receipt && std::exchange(grant_, sent.receipt->grant) != sent.receipt->grant) {
    landers_.Prepare(grant_.streams);
    if (!flying_.empty()) SendToSinkThrough(flying_.back()->sent.last);
  }
  co_return sent;
}

}  // namespace harbor
