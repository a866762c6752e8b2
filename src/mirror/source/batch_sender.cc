#include "mirror/source/batch_sender.h"

#include <algorithm>

#include "core/runtime/stages.h"
#include "core/runtime/ticks.h"
#include "log/commit/stream_sender.h"
#include "mirror/sites/following.h"
#include "mirror/wire/admission.h"
#include "mirror/wire/filtering.h"

namespace harbor {
namespace {

// The sink takes a batch whole, so one must not make its flushes write much more than this.
constexpr uint64_t kFullPatchedBytes = 32 * kMiB;
constexpr size_t kMaxBatchesInFlight = 512;
constexpr size_t kSmallBatchBytes = 24 * kKiB;
// A batch that lands out of its round costs the stream a commit of its own.
constexpr size_t kSmallLandingBytes = 160 * kKiB;
// Smaller runs compress much better together.
constexpr size_t kWellCompressedBytes = 32 * kKiB;
// With fewer, compressing their batches together would not repay the sink for compressing again.
constexpr size_t kLeastLogsToBundle = 3;
constexpr Duration kMostPatience = 64s;
// A probe makes the sink collect, prove its ownership and commit, and may need a new extent.
constexpr int kPatienceInRoundTrips = 16;
constexpr Duration kQuickLargeBatch = 1s;
constexpr Duration kLongestQueue = 1s;
constexpr Duration kEntryIsLate = 100ms;
constexpr Duration kDoorDrainTime = 500ms;
constexpr Duration kCheckInInterval = 500ms;
// For a node's many logs, each of which wakes another node of the peer.
constexpr Duration kRareCheckInInterval = 2s;
// Ample for the sink to collect what has landed.
constexpr Duration kCollectTime = 5s;
// Longer than a takeover. A log that stays away may have lost what the landers' entries follow.
constexpr Duration kLongestWithoutSink = 10s;

}  // namespace

BatchSender::BatchSender(OpenLog& open_log, const Peer& peer, PeerLink& link,
                         const MirrorOptions& options, Confirmed confirmed)
    : open_log_(open_log),
      cluster_(open_log.context.cluster),
      peer_(peer),
      link_(link),
      options_(options),
      confirmed_(std::move(confirmed)) {}

Task<> BatchSender::Run(Terms terms) {
  HARBOR_CHECK(!running());
  HARBOR_CHECK(0 < terms.next && terms.next <= open_log_.entries.last() + 1);
  terms_.emplace(std::move(terms));
  // An heir may have no connection to the landers of its predecessor's grant, or of the next.
  const bool has_door = terms_->sink_level >= FormatLevel::kContinuity && terms_->grant;
  const auto reach = has_door ? Landers::Reach::kOrByDoor : Landers::Reach::kDirectly;
  in_flight_.emplace(cluster_.network(), link_, terms_->sink, peer_, bytes_sent_,
                     *open_log_.context.node, cluster_.view().log_count(),
                     BatchesInFlight::Start{terms_->grant, reach, terms_->has_sink});
  reader_.emplace(open_log_.context, open_log_.entries);
  window_.emplace(link_.window(), options_.window_bytes);
  confirmed_through_ = 0;
  last_asked_ = terms_->probe_number;
  link_is_quick_ = sink_is_quiet_ = changing_address_ = false;
  Task<> work = terms_->has_sink ? FirstOf(Send(), CollectReceipts(), CheckInWhileLanding(),
                                           FollowSink(), UntilProbeIsNeeded())
                                 : FirstOf(Send(), CollectReceipts());
  Result<> ended = co_await Try(std::move(work));
  in_flight_.reset();
  reader_.reset();
  window_.reset();
  *ended;
}

Duration BatchSender::patience() const { return link_.AtLeast(patience_, kPatienceInRoundTrips); }

bool BatchSender::WindowIsFull() const {
  if (in_flight_->size() == 0) return false;
  if (changing_address_) return true;
  // The receipts of the node's other logs keep the window wide while this log's sink is slow.
  const Duration age = Now() - in_flight_->oldest()->at;
  if (age > link_.copies().LateAlikeUntil() + kLongestQueue) return true;
  // One large batch would fill the window, and leave the link idle while the sink commits it.
  const size_t oldest = in_flight_->oldest()->raw_bytes;
  const size_t exempt = link_is_quick_ && oldest > kFullCommitBytes ? oldest : 0;
  return in_flight_->raw_bytes() - exempt >= window_->limit() ||
         in_flight_->size() >= kMaxBatchesInFlight;
}

size_t BatchSender::FullBatchBytes() const {
  return std::min(options_.batch_bytes, window_->batch_bytes());
}

Task<Chunk> BatchSender::NextChunk(Position term_end, size_t& raw_bytes) {
  std::vector<RunPtr> runs =
      co_await reader_->Read(terms_->next, in_flight_->Capped(FullBatchBytes()));
  std::erase_if(runs, [term_end](const RunPtr& run) { return run->first > term_end; });
  uint64_t patched = 0;
  std::erase_if(runs, [&](const RunPtr& run) {
    return std::exchange(patched, patched + run->patched_bytes) >= kFullPatchedBytes;
  });
  // A large run goes alone, or it would grow at each hop of a chain until it no longer fits.
  if (runs.size() > 1 && runs.back()->entries.size() > kFullCommitBytes) runs.pop_back();
  runs.back() = Slice(runs.back(), 0, term_end);
  std::vector<Frames> stored;
  size_t bytes_to_compress = 0;
  for (const RunPtr& run : runs) {
    const bool as_stored = terms_->filter.prefixes.empty() &&
                           (runs.size() == 1 || run->entries.size() >= kWellCompressedBytes);
    stored.push_back(as_stored ? reader_->FramesOf(run) : nullptr);
    raw_bytes += run->entries.size();
    if (!stored.back()) bytes_to_compress += run->entries.size();
  }
  // Under a limit each batch waits for its own turn, and is charged for its own bytes.
  if (raw_bytes < kTinyBytes && peer_.bytes_per_second == 0 &&
      open_log_.context.node->logs >= kLeastLogsToBundle) {
    co_return PlainChunk(JoinFiltered(runs, terms_->filter));
  }
  auto make = [runs = std::move(runs), stored = std::move(stored), filter = terms_->filter] {
    if (filter.prefixes.empty()) return JoinedChunk(runs, stored);
    return CompressedChunk(JoinFiltered(runs, filter));
  };
  if (bytes_to_compress <= kInlineBytes) co_return make();
  co_return co_await Blocking(std::move(make));
}

// Small batches take more bytes, so they need a link with room. On a long one, half of the window's
// places are left for rounds.
bool BatchSender::ShipsAtOnce() const {
  return open_log_.state().settings.TakesWrites() && peer_.bytes_per_second == 0 &&
         (link_.room().HasRoom(Now()) || CommitsGatherARound()) &&
         in_flight_->size() < kMaxBatchesInFlight / 2;
}

// Rounds would then save nothing. See journal/noisy-hosts.md.
bool BatchSender::CommitsGatherARound() const {
  const StreamSender* sender = open_log_.context.node->sender;
  return sender != nullptr && (sender->load()->usual_commit >= options_.batch_interval * 3 / 4 ||
                               CommitTickOfNode() >= options_.batch_interval);
}

Duration BatchSender::CommitTickOfNode() const {
  const StreamSender* sender = open_log_.context.node->sender;
  return sender != nullptr ? sender->load()->steady_period : 0s;
}

Task<> BatchSender::GatherBatch(Instant last_sent) {
  const auto gathered = [this] { return open_log_.entries.BytesAfter(terms_->next - 1); };
  if (gathered() >= FullBatchBytes()) co_return;
  if (open_log_.entries.BytesPatchedAfter(terms_->next - 1) >= kFullPatchedBytes) co_return;
  const Duration interval = options_.batch_interval;
  const Duration tick = interval / ShipRounds::kTicksPerInterval;
  // A quiet log of a busy node waits for the others.
  const bool was_idle = Now() >= std::max(last_sent, link_.bundler().last_sent_at()) + 2 * interval;
  // The sink's pace is rounded to the nearest tick.
  const Instant earliest = last_sent + pace_ - tick / 2;
  if (Now() < earliest) co_await SleepUntil(earliest);
  if (was_idle || tick == 0s || CommitsGatherARound()) co_return;
  const size_t enough =
      std::min(in_flight_->lands() ? kSmallLandingBytes : kSmallBatchBytes, FullBatchBytes());
  co_await link_.rounds().Await({.interval = interval,
                                 .commit_tick = CommitTickOfNode(),
                                 .grew = open_log_.entries.grew(),
                                 .has_enough = [=] { return gathered() >= enough; }});
}

Task<> BatchSender::Send() {
  LogEntries& log = open_log_.entries;
  const History& history = open_log_.state().history;
  const auto last = [&] { return open_log_.context.unsure.SureThrough(log.last()); };
  Instant last_sent{};
  while (true) {
    while (WindowIsFull()) {
      co_await window_changed_.Wait();
    }
    // Replies wait for a batch that takes all that is left, and never for a backlog.
    std::optional<Departures::Hold> replies;
    if (log.BytesAfter(terms_->next - 1) <= FullBatchBytes() && last() == log.last()) {
      replies.emplace(open_log_.executor.departures(), terms_->next);
    }
    // Asking again now and then finds a sink that has lost entries while this log is quiet.
    if (terms_->next > last() && !co_await log.grew().WaitFor(5s) && in_flight_->size() == 0)
      co_return;
    if (ShipsAtOnce()) {
      link_.rounds().Skip(CommitTickOfNode());
    } else {
      replies.reset();
      co_await GatherBatch(last_sent);
    }
    const bool is_large = log.SeemsLargeAt(terms_->next);
    // Its turn waits for the peer, and a read for other nodes.
    if (is_large || !log.HasInMemory(terms_->next)) replies.reset();
    Credit::Loan large_turn;
    if (is_large) large_turn = co_await link_.AwaitLargeTurn();
    if (terms_->next > last()) continue;

    Batch batch{terms_->route, history.IdAt(terms_->next - 1), *history.At(terms_->next),
                terms_->filter};
    // Entries go back to where they came from only once that cluster has said it lacks them.
    if (terms_->next > terms_->held_when_asked &&
        std::ranges::count(batch.term.tags, terms_->route.to) > 0)
      co_return;
    if (std::ranges::count(batch.term.tags, terms_->route.from) == 0) {
      batch.term.tags.push_back(terms_->route.from);
    }
    size_t raw_bytes = 0;
    last_sent = Now();
    const Position first = terms_->next;
    const Position term_end = history.EndOfTerm(first, last());
    batch.chunk = co_await NextChunk(term_end, raw_bytes);
    // No gap, one term, and nothing that is not committed.
    HARBOR_CHECK(batch.chunk.first == first && batch.chunk.last <= term_end);
    HARBOR_CHECK(term_end <= log.last());
    batch.level = open_log_.state().settings.level;
    // The sink would refuse it, but a lander would not.
    if (batch.level > terms_->sink_level) co_return;
    if (raw_bytes <= kFullCommitBytes) large_turn.reset();
    co_await link_.Spend(peer_.bytes_per_second, batch.chunk.bytes.size());
    batch.reign = ReignOf(open_log_);
    batch.sender = cluster_.self();
    batch.lag_ms = LagForSink();
    batch.time = clocks_.ForSink();
    NoteStage("ship_wait", 1ms * open_log_.executor.clock().AgeMs(batch.chunk.first_time_ms));
    terms_->next = std::max(terms_->next, batch.chunk.last + 1);
    window_->NoteSent(raw_bytes);
    Added<RelayBase> base;
    if (in_flight_->lands()) base = relay_feed_.BaseFor(terms_->sink_level, batch.lag_ms);
    in_flight_->Send(std::move(batch), raw_bytes, std::move(large_turn), std::move(base));
    last_asked_ = in_flight_->newest()->receipt_number;
    reader_->Advance(terms_->next);
  }
}

Task<> BatchSender::CollectReceipts() {
  while (true) {
    const BatchesInFlight::Sent sent = co_await in_flight_->TakeOldest();
    HARBOR_CHECK(sent.last < terms_->next && sent.last <= open_log_.entries.last());
    const BatchReceipt receipt = sent.receipt.value_or(BatchReceipt{});
    const bool same_history = sent.receipt && receipt.last <= open_log_.entries.last() &&
                              open_log_.state().history.Has(receipt.last, receipt.last_term);
    // The sink may be further on, with entries that came by another way.
    const Position held = same_history ? receipt.last : sent.last;
    terms_->next = std::max(terms_->next, held + 1);
    confirmed_through_ = held;
    confirmed_(held, sent.receipt_number);
    const Duration round_trip = Now() - sent.at;
    NoteStage(sent.receipt ? "sink_trip" : "lander_trip", round_trip);
    if (sent.receipt) NoteStage(sent.why_at_sink, round_trip);
    if (receipt.time) clocks_.HearSink(*receipt.time, sent.at);
    if (round_trip < kLeastPatience / 2) patience_ = kLeastPatience;
    if (sent.raw_bytes > kFullCommitBytes) link_is_quick_ = round_trip < kQuickLargeBatch;
    const Duration lag = 1ms * open_log_.executor.clock().AgeMs(sent.first_time_ms);
    const uint64_t appended = open_log_.entries.bytes_appended();
    window_->NoteReceipt({.bytes = sent.raw_bytes,
                          .on_link = sent.on_link,
                          .whole_trip = round_trip,
                          .lag = lag,
                          .appended_bytes = appended - std::exchange(appended_bytes_, appended)});
    link_.room().NoteReceipt(sent.at, sent.on_link, Now());
    pace_ = std::clamp<Duration>(Duration(receipt.pace_us), {}, 100ms);
    landed_ |= !sent.receipt;
    receipt_at_ = Now();
    window_changed_.Notify();
    if (std::exchange(heir_, receipt.heir) != receipt.heir && !heir_.empty()) {
      scope_.Spawn(link_.Connect(PeerAt(terms_->sink.name, heir_)));
    }
  }
}

// A wait needs a new receipt, and a log that cannot commit has no batch to get one for.
Task<> BatchSender::UntilProbeIsNeeded() {
  const auto is_wanted = [this] { return open_log_.receipts_wanted_after > last_asked_; };
  while (true) {
    while (!is_wanted()) {
      co_await open_log_.receipts_wanted.Wait();
    }
    const Position seen = open_log_.entries.last();
    co_await Sleep(kEntryIsLate);
    if (is_wanted() && open_log_.entries.last() == seen && in_flight_->size() == 0) co_return;
  }
}

Task<> BatchSender::CheckInWhileLanding() {
  Position due = 0;
  Position due_next = 0;
  Instant next_at = Now();
  Instant rest_until{};
  for (Instant well_at = Now();;) {
    co_await SleepUntil(NextTick(kCheckInInterval));
    if (in_flight_->grant()) on_grant(in_flight_->grant());
    if (Now() >= next_at) {
      due = std::exchange(due_next, confirmed_through_);
      next_at = Now() + kCollectTime;
    }
    const bool rests = open_log_.context.node->HasManyLogs() && !sink_is_quiet_;
    if (rests && landed_ && Now() < rest_until) continue;
    if (std::exchange(landed_, false) || sink_is_quiet_) {
      rest_until = NextTick(kRareCheckInInterval);
      sink_is_quiet_ = !co_await CheckInAt(terms_->sink.owner, due, well_at + kLongestWithoutSink);
    }
    if (!sink_is_quiet_) well_at = Now();
    if (Now() > well_at + kLongestWithoutSink) {
      Fail(Fault::kTimeout, "the peer's log does not take in what has landed");
    }
  }
}

// Yields whether the log is open there, and has reached `due`.
Task<bool> BatchSender::CheckInAt(Address sink, Position due, Instant deadline) {
  const CheckIn request{terms_->route, OriginFrom(cluster_), LagForSink(), clocks_.ForSink(), due};
  const Instant sent_at = Now();
  const Duration timeout =
      std::max(kLeastPatience / 2, std::min(link_.LateAfter({}), deadline - Now()));
  auto answer = co_await Try(CallToCheckIn(PeerAt(terms_->sink.name, sink), request, timeout));
  if (!answer.ok()) co_return false;
  // One that waited for a connection or a takeover says little about the clocks.
  if (answer->time && sink == terms_->sink.owner) clocks_.HearSink(*answer->time, sent_at);
  in_flight_->FollowGrant(open_log_.id(), answer->grant);
  co_return true;
}

Task<CheckedIn> BatchSender::CallToCheckIn(Callee sink, CheckIn request, Duration timeout) {
  const CallOptions options{Priority::kCommit, timeout};
  // A thin link would feel the grant's bytes in every answer.
  if (terms_->sink_level < FormatLevel::kContinuity || Now() < ask_for_grant_at_) {
    co_return CheckedIn{co_await cluster_.network().Call(sink, request, options)};
  }
  ask_for_grant_at_ = NextTick(kRareCheckInInterval);
  const CheckInForGrant for_grant{std::move(request), cluster_.self()};
  co_return co_await cluster_.network().Call(sink, for_grant, options);
}

Duration BatchSender::StalledFor() const {
  if (in_flight_->size() == 0) return {};
  return Now() - std::max({receipt_at_, in_flight_->oldest()->at, in_flight_->held_until()});
}

// While there is any doubt about the sink, a question waits at the peer for the log to move.
// Batches go on landing meanwhile.
Task<> BatchSender::FollowSink() {
  Location& sink = terms_->sink;
  while (true) {
    while (!IsDoor(sink) && !sink_is_quiet_ && StalledFor() < link_.LateAfter(kSinkIsLate)) {
      co_await SleepUntil(NextTick(kSinkIsLate));
    }
    auto [answered, heir] = co_await link_.AwaitMove(peer_, open_log_.id(), sink.epoch);
    if (heir && heir->id != sink.id) Fail(Fault::kNotOwner, "the peer is another cluster now");
    if (heir && co_await CheckInAt(heir->owner, 0)) {
      if (IsDoor(sink)) co_await DrainDoor();
      sink = std::move(*heir);
      terms_->route.pass_on = sink_is_quiet_ = false;
      in_flight_->SendAgainToSink();
    } else if (StalledFor() >= patience()) {
      // If the peer still answers, the link may just be slow for a batch of this size.
      if (answered) patience_ = std::min(2 * patience_, kMostPatience);
      if (!answered) window_->NoteTimeout();
      Fail(Fault::kTimeout, "the peer does not acknowledge batches");
    } else if (heir) {
      co_await Sleep(kSinkIsLate / 4);
    }
  }
}

// A batch that overtook one at the door would be refused. Once batches land none is there, and
// otherwise they pause for a round trip.
Task<> BatchSender::DrainDoor() {
  const Instant pause_at = Now() + kDoorDrainTime;
  while (in_flight_->awaits_sink()) {
    // The door or the sink is slow. All goes again, in order, and a new probe would only wait.
    if (StalledFor() >= link_.LateAfter(2 * kSinkIsLate)) break;
    changing_address_ = Now() >= pause_at;
    co_await window_changed_.WaitFor(kSinkIsLate);
  }
  changing_address_ = false;
  window_changed_.Notify();
}

int64_t BatchSender::LagForSink() const {
  return LagMs(/*seeding=*/!open_log_.watermarks().Of(peer_.name)).value_or(0);
}

std::optional<int64_t> BatchSender::LagMs(bool seeding) const {
  const BatchesInFlight::Sent* oldest = in_flight_ && !seeding ? in_flight_->oldest() : nullptr;
  return lag_.LagMs(oldest != nullptr ? oldest->first_time_ms : 0);
}

}  // namespace harbor
