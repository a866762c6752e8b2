#include "log/commit/stream_sender.h"

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/stages.h"

namespace harbor {
namespace {

constexpr CallOptions kAppendCall{Priority::kCommit, 2s};
constexpr Duration kFailedFor = 100ms;
// Moving the tick splits the node's logs for once, so it ignores less.
constexpr Duration kPhaseNoise = 100us;
// A batch that gives up goes to its log's own stripes.
constexpr HedgeTimer::Rules kHedgeRules{
    .first_round_trip = 10ms, .give_up_after = 4, .give_up_after_with_many_logs = 12};

}  // namespace

StreamSender::StreamSender(Cluster& cluster, Local local)
    : cluster_(cluster), local_(std::move(local)), timer_(kHedgeRules) {}

Task<> StreamSender::Run() {
  std::vector<Epoch> seen;
  while (true) {
    const View& view = cluster_.view();
    const Member* self = view.Find(cluster_.self());
    std::vector<LogId> wanted;
    if (self != nullptr && !self->stopping) wanted = StreamsOfNode(view, cluster_.self());
    std::vector<Epoch> landers(wanted.size());
    std::ranges::transform(wanted, landers.begin(),
                           [&view](LogId stream) { return view.OwnerOf(stream).epoch; });
    if (wanted != wanted_ || landers != seen) changed_.Notify();
    wanted_ = std::move(wanted);
    seen = std::move(landers);
    co_await cluster_.changed().Wait();
  }
}

Future<bool> StreamSender::Send(NewPiece batch, std::vector<LogId> streams) {
  raw_bytes_ += batch.piece.raw_bytes;
  const auto parcel = std::make_shared<Parcel>(Parcel{std::move(batch), std::move(streams)});
  SendOn(parcel);
  return parcel->landed;
}

const std::shared_ptr<StreamSender::Record>& StreamSender::RecordOf(LogId stream) {
  const Epoch lander = cluster_.view().OwnerOf(stream).epoch;
  std::shared_ptr<Record>& record = records_[stream];
  if (!record || record->lander != lander) record = std::make_shared<Record>(Record{lander});
  return record;
}

// So a lander that stalls delays only the batches that it already has.
std::optional<LogId> StreamSender::Choose(std::span<const LogId> streams) {
  const Instant now = Now();
  std::optional<std::tuple<bool, ptrdiff_t, LogId>> best;
  for (const LogId stream : streams) {
    const Record& record = *RecordOf(stream);
    const Duration silent = record.unanswered.empty() ? 0s : now - *record.unanswered.begin();
    if (now < record.failed_until || silent >= GiveUpAfter()) continue;
    const std::tuple rank(silent >= timer_.HedgeAfter(),
                          std::ranges::find(wanted_, stream) - wanted_.begin(), stream);
    if (!best || rank < *best) best = rank;
  }
  return best ? std::optional(std::get<LogId>(*best)) : std::nullopt;
}

// Adds it to the next message for its best stream that is left.
void StreamSender::SendOn(const std::shared_ptr<Parcel>& parcel) {
  if (parcel->landed.ready()) return;
  const std::optional<LogId> stream = Choose(parcel->untried);
  if (!stream) {
    if (parcel->awaited == 0) parcel->landed.Set(false);
    return;
  }
  std::erase(parcel->untried, *stream);
  ++parcel->awaited;
  Parcels& message = next_messages_[*stream];
  message.push_back(parcel);
  if (message.size() == 1) scope_.Spawn(Deliver(*stream));
}

Task<> StreamSender::Deliver(LogId stream) {
  co_await NextTurn();
  const Parcels parcels = std::exchange(next_messages_[stream], {});
  HARBOR_CHECK(!parcels.empty());
  const std::shared_ptr<Record> record = RecordOf(stream);
  const Instant sent_at = Now();
  const auto unanswered = record->unanswered.insert(sent_at);
  const auto hedge = [&] {
    std::ranges::for_each(parcels, std::bind_front(&StreamSender::SendOn, this));
    return kNever;
  };
  bool is_given_up = false;
  const auto give_up = [&] {
    is_given_up = true;
    Settle(parcels, nullptr);
    return kNever;
  };
  Result<Appended> answer =
      co_await AwaitOrHedge(Call(stream, parcels), sent_at + timer_.HedgeAfter(), hedge,
                            sent_at + GiveUpAfter(), give_up);
  if (!is_given_up) Settle(parcels, answer.ok() ? &*answer : nullptr);
  record->unanswered.erase(unanswered);
  if (answer.ok()) {
    NoteStage("stream_trip", Now() - sent_at);
    timer_.NoteReceipt(Now() - sent_at);
  } else {
    record->failed_until = Now() + kFailedFor;
  }
}

void StreamSender::Settle(const Parcels& parcels, const Appended* answer) {
  for (uint32_t i = 0; i < parcels.size(); ++i) {
    HARBOR_CHECK(parcels[i]->awaited > 0);
    --parcels[i]->awaited;
    if (answer != nullptr && !std::ranges::binary_search(answer->refused, i)) {
      parcels[i]->landed.Set(true);
    }
    SendOn(parcels[i]);
    HARBOR_CHECK(parcels[i]->landed.ready() || parcels[i]->awaited > 0);
  }
}

Task<Appended> StreamSender::Call(LogId stream, const Parcels& parcels) {
  AppendPieces request{stream, cluster_.self()};
  const Duration site_ahead = cluster_.clock().FineSteady() - Now().time_since_epoch();
  request.round = Round::Of(Now().time_since_epoch() + load_->site_ahead, load_->steady_period);
  if (std::chrono::abs(site_ahead - load_->site_ahead) > kPhaseNoise)
    load_->site_ahead = site_ahead;
  request.batches.reserve(parcels.size());
  for (const auto& parcel : parcels) {
    request.batches.push_back(parcel->batch);
  }
  const NodeId lander = cluster_.view().OwnerOf(stream).node;
  if (lander == cluster_.self()) return local_(std::move(request));
  return cluster_.Call(lander, request, kAppendCall);
}

}  // namespace harbor
