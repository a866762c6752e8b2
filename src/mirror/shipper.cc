#include "mirror/shipper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/runtime/stages.h"
#include "core/runtime/ticks.h"
#include "mirror/admission.h"
#include "mirror/filtering.h"
#include "mirror/following.h"
#include "mirror/seed_window.h"
#include "mirror/seeder.h"

namespace harbor {
namespace {

constexpr size_t kMaxBatchesInFlight = 256;
constexpr size_t kSmallBatchBytes = 24 * kKiB;
constexpr int kTicksPerInterval = 3;
constexpr Duration kLeastPatience = 2s;
constexpr Duration kMostPatience = 64s;
constexpr Duration kStallCheckInterval = 250ms;
// Between probes of a sink that needs nothing from here.
constexpr Duration kProbeInterval = 100ms;
// For a sink that has gone to get an heir. Asking sooner would name the old one, and waste a trip.
constexpr Duration kMoveWait = 150ms;
constexpr Duration kQuickLargeBatch = 1s;
constexpr Duration kLogInterval = 1min;
constexpr Duration kCheckInInterval = 500ms;

}  // namespace

Shipper::Shipper(OpenLog& open_log, Peer peer, PeerLink& link, const MirrorOptions& options)
    : open_log_(open_log),
      cluster_(open_log.context.cluster),
      peer_(std::move(peer)),
      link_(link),
      options_(options),
      window_(options.window_bytes),
      patience_(kLeastPatience),
      scope_(open_log.context.CloseOnError()) {
  scope_.Spawn(Run());
}

Task<> Shipper::Run() {
  Duration pause{};
  Locate locate{open_log_.id()};
  sink_ = link_.door();
  while (true) {
    const Instant began = Now();
    ended_by_ = Obstacle::kOther;
    const Result<> ended = co_await Try(Converse(locate));
    in_flight_.reset();
    link_is_quick_ = changing_address_ = false;
    if (UsesDoor()) {
      sink_.reset();
      continue;
    }
    if (ended.ok()) {
      co_await Sleep(kProbeInterval);
      continue;
    }
    if (progress_at_ > began) pause = {};
    const bool has_lasted = Now() - std::max(began, progress_at_) >= kLeastPatience;
    if (pause >= 200ms || has_lasted) NoteProblem({ended.error().what(), ended_by_});
    // If it can be, the pause is spent at the peer, which cuts it short when the log moves there.
    locate.past = sink_ ? sink_->epoch : Epoch{};
    const bool sink_left = ended.Is(Fault::kNotOwner) || ended.Is(Fault::kUnreachable);
    locate.wait_ms = sink_ ? std::max(pause, sink_left ? kMoveWait : Duration{}) / 1ms : 0;
    if (!std::exchange(sink_, std::nullopt)) co_await Sleep(pause);
    // A sink that is changing hands is back soon; one that refuses needs an operator.
    pause = std::min<Duration>(pause * 3 / 2 + 10ms, ended.Is(Fault::kRefused) ? 500ms : 200ms);
  }
}

// Each try at a site that is gone names another node, so a new text alone is no news.
void Shipper::NoteProblem(Problem problem) {
  problem_ = std::move(problem);
  const bool is_news = progress_at_ > logged_at_ || problem_.obstacle != logged_obstacle_;
  if (!is_news && Now() < logged_at_ + kLogInterval) return;
  logged_at_ = Now();
  logged_obstacle_ = problem_.obstacle;
  spdlog::info("log {} to {}: {}", Raw(open_log_.id()), peer_.name, problem_.text);
}

Task<> Shipper::Converse(Locate locate) {
  if (!open_log_.whole()) Fail(Fault::kUnavailable, "this copy is itself being seeded");
  if (!sink_) sink_ = co_await link_.Find(peer_, locate);
  if (sink_->epoch == Epoch{} && !UsesDoor()) co_await NamePredecessor(open_log_, *sink_);
  if (sink_->owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  route_ = {open_log_.id(), cluster_.settings().id, sink_->id, UsesDoor()};
  const Position held = open_log_.entries.last();
  SinkState sink;
  co_await FirstOf(Ask(held, {}, sink), UntilSinkMoves());
  co_await YieldIfOutranked(open_log_, peer_.name, sink);
  if (sink.reign.IsForeignTo(ReignOf(open_log_))) co_await NamePredecessor(open_log_, *sink_);

  const Position shared = SharedPosition(sink, held);
  const bool needs_seed = shared + 1 < FirstShippable(sink);
  seeding_ = sink.seed.copying || (sink.last == 0 && needs_seed) || shared < sink.seed.ready_at;
  ready_at_ = sink.seed.ready_at;
  // The answer is linearizable, so if it is lower than before, the peer really has less.
  const bool claims = !seeding_ && !sink.may_go_back;
  open_log_.peer_filters[peer_.name] = sink.last == 0 ? peer_.filter : sink.filter;
  open_log_.SetWatermark(peer_.name, claims ? std::optional(shared) : std::nullopt);
  problem_ = {peer_.paused ? "shipping is paused" : ""};
  if (peer_.paused) co_return;
  if (!sink.takes_entries) {
    if (shared < held) problem_ = {"the peer is not a standby"};
    co_return;
  }
  if ((needs_seed && sink.last > 0) || !CanFinishSeed(open_log_, sink)) {
    Refuse(Obstacle::kNeedsSeed,
           "the peer cannot follow on from what it holds, and needs a new seed");
  }
  open_log_.peer_filters[peer_.name] = filter_ = ChooseFilter(sink);
  if (!co_await GetFollowed(sink)) co_return;
  if (sink.seed.copying || needs_seed) co_return co_await Seed(sink);

  next_ = shared + 1;
  in_flight_.emplace(cluster_.network(), *sink_, landers_, bytes_sent_);
  window_.Restart();
  co_await FirstOf(Send(held), CollectReceipts(), CheckInWhileLanding(), WatchForStall());
}

Task<> Shipper::Ask(Position last, Reign to_join, SinkState& answer) {
  const Probe probe{route_,
                    last,
                    open_log_.state().history.IdAt(last),
                    cluster_.settings().name,
                    SomeLinkAddresses(cluster_.view(), cluster_.self()),
                    to_join};
  // On the batches' own connection, so that a dead one is found out and replaced.
  answer = co_await cluster_.network().Call(sink_->owner, probe, {Priority::kCommit, patience_});
}

// The node that named the sink may not yet have heard of its death.
Task<> Shipper::UntilSinkMoves() {
  while (true) {
    co_await Sleep(kStallCheckInterval);
    co_await CheckSinkStays();
  }
}

// Gives whether the peer answered.
Task<bool> Shipper::CheckSinkStays() {
  auto found = co_await Try(link_.Find(peer_, {open_log_.id()}));
  if (found.ok() && found->epoch > sink_->epoch) {
    Fail(Fault::kNotOwner, "the log has a new owner at the peer");
  }
  co_return found.ok();
}

// Gives whether the sink's cluster follows this log's reign, after asking it to if it may.
Task<bool> Shipper::GetFollowed(SinkState sink) {
  const Reign reign = ReignOf(open_log_);
  // An empty relay has nothing to offer yet.
  if (reign.empty()) co_return false;
  if (StandingOf(reign, sink.followed, sink.reign) == Standing::kToBeJoined) {
    co_await FirstOf(Ask(open_log_.entries.last(), reign, sink), UntilSinkMoves());
  }
  const Standing standing = StandingOf(reign, sink.followed, sink.reign);
  if (standing == Standing::kFollowed) co_return true;
  if (standing == Standing::kForeign) Refuse(Obstacle::kFork, std::string(RefusalFor(standing)));
  // A relay that is catching up will have entries of the later reign soon.
  if (open_log_.state().settings.role != Role::kStandby) {
    problem_ = {std::string(RefusalFor(standing))};
  }
  co_return false;
}

Position Shipper::SharedPosition(const SinkState& sink, Position asked_last) {
  const History& history = open_log_.state().history;
  if (sink.last <= open_log_.entries.last() && history.Has(sink.last, sink.last_term.id)) {
    return sink.last;
  }
  if (sink.has_source_last) return asked_last;
  Refuse(Obstacle::kFork, "the peer's log is a fork of this one, or holds other data");
}

// Entries from before a widening would leave a more complete copy different from this one.
Position Shipper::FirstShippable(const SinkState& sink) const {
  const std::optional<Widening>& widening = open_log_.state().widening;
  const Filter& wanted = sink.last == 0 ? peer_.filter : sink.filter;
  if (!widening || widening->before.Covers(wanted)) return open_log_.entries.first();
  if (open_log_.entries.last() < widening->at)
    Fail(Fault::kUnavailable, "the log is being promoted");
  return std::max(open_log_.entries.first(), widening->at + 1);
}

Filter Shipper::ChooseFilter(const SinkState& sink) {
  const Filter& held = open_log_.state().origin.filter;
  const Filter& offered = peer_.filter.Covers(held) ? held : peer_.filter;
  const Filter& wanted = sink.last == 0 ? offered : sink.filter;
  if (!held.Covers(wanted)) {
    Refuse(Obstacle::kNeedsSeed,
           "the peer's copy has keys that this one lacks, and needs a new seed");
  }
  if (!wanted.Covers(offered) || !offered.Covers(wanted)) {
    problem_ = {"the peer's copy keeps its old filter, and needs a new seed to change it",
                Obstacle::kNeedsSeed};
  }
  return wanted;
}

void Shipper::Refuse(Obstacle obstacle, const std::string& why) {
  ended_by_ = obstacle;
  throw Error(Fault::kRefused, why);
}

Task<> Shipper::Seed(SinkState sink) {
  Seeder seeder = co_await Seeder::For(open_log_, route_, std::move(sink), filter_);
  SeedWindow window(std::min(options_.window_bytes / 2, kFullCommitBytes));
  while (!seeder.finished()) {
    // It is read while earlier ones cross the link.
    SeedRows piece = co_await seeder.NextPiece(window.piece_bytes());
    piece.reign = ReignOf(open_log_);
    const size_t bytes = piece.rows.size();
    while (!window.HasRoomFor(bytes)) {
      co_await window.AwaitOldest();
      progress_at_ = Now();
    }
    co_await link_.Spend(peer_.bytes_per_second, bytes);
    bytes_sent_ += bytes;
    const CallOptions call{Priority::kRepair, window.TimeoutFor(bytes)};
    window.Add(bytes, cluster_.network().Call(sink_->owner, piece, call));
  }
  while (!window.empty()) {
    co_await window.AwaitOldest();
    progress_at_ = Now();
  }
}

bool Shipper::WindowIsFull() const {
  if (in_flight_->size() == 0) return false;
  if (changing_address_) return true;
  // One large batch would fill the window, and leave the link idle while the sink commits it.
  const size_t oldest = in_flight_->oldest()->raw_bytes;
  const size_t exempt = link_is_quick_ && oldest > kFullCommitBytes ? oldest : 0;
  return in_flight_->raw_bytes() - exempt >= window_.bytes() ||
         in_flight_->size() >= kMaxBatchesInFlight;
}

size_t Shipper::FullBatchBytes() const {
  return std::min(options_.batch_bytes, window_.bytes() / 2 + 1);
}

Task<Chunk> Shipper::NextChunk(Position term_end, size_t& raw_bytes) {
  std::vector<RunPtr> runs =
      co_await open_log_.entries.Read(next_, FullBatchBytes(), Priority::kRead);
  std::erase_if(runs, [term_end](const RunPtr& run) { return run->first > term_end; });
  // A large run goes alone, or it would grow at each hop of a chain until it no longer fits.
  if (runs.size() > 1 && runs.back()->entries.size() > kFullCommitBytes) runs.pop_back();
  runs.back() = Slice(runs.back(), 0, term_end);
  std::vector<Frames> stored;
  size_t bytes_to_compress = 0;
  for (const RunPtr& run : runs) {
    stored.push_back(filter_.prefixes.empty() ? open_log_.entries.FramesOf(run) : nullptr);
    raw_bytes += run->entries.size();
    if (!stored.back()) bytes_to_compress += run->entries.size();
  }
  auto make = [runs = std::move(runs), stored = std::move(stored), filter = filter_] {
    if (filter.prefixes.empty()) return JoinedChunk(runs, stored);
    return CompressedChunk(JoinFiltered(runs, filter));
  };
  if (bytes_to_compress <= kInlineBytes) co_return make();
  co_return co_await Blocking(std::move(make));
}

// A batch costs the sink k+m syncs whatever its size. So all logs ship on the same ticks of the
// wall clock, which lets the sink's holders share those syncs, and a small batch skips some ticks.
Task<> Shipper::GatherBatch(Instant last_sent) {
  const auto gathered = [this] { return open_log_.entries.BytesAfter(next_ - 1); };
  if (gathered() >= FullBatchBytes()) co_return;
  const Duration interval = options_.batch_interval;
  const Duration tick = interval / kTicksPerInterval;
  const bool was_idle = Now() >= last_sent + 2 * interval;
  // The sink's pace is rounded to the nearest tick.
  const Instant earliest = last_sent + pace_ - tick / 2;
  if (Now() < earliest) co_await SleepUntil(earliest);
  if (was_idle || tick == 0s) co_return;

  const Instant latest = Now() + interval - 1ms * cluster_.clock().Civil() % interval;
  for (Instant at = latest - (kTicksPerInterval - 1) * tick; at <= latest; at += tick) {
    if (at <= Now()) continue;
    co_await SleepUntil(at);
    if (gathered() >= std::min(kSmallBatchBytes, FullBatchBytes())) co_return;
  }
}

Task<> Shipper::Send(Position held_when_asked) {
  LogEntries& log = open_log_.entries;
  const History& history = open_log_.state().history;
  Instant last_sent{};
  while (true) {
    while (WindowIsFull()) {
      co_await window_changed_.Wait();
    }
    // Asking again now and then finds a sink that has lost entries while this log is quiet.
    if (next_ > log.last() && !co_await log.grew().WaitFor(5s) && in_flight_->size() == 0)
      co_return;
    co_await GatherBatch(last_sent);
    std::optional<Counted> large_turn;
    if (log.SeemsLargeAt(next_)) large_turn.emplace(co_await link_.AwaitLargeTurn());
    if (next_ > log.last()) continue;

    Batch batch{route_, history.IdAt(next_ - 1), *history.At(next_), filter_};
    // Entries go back to where they came from only once that cluster has said it lacks them.
    if (next_ > held_when_asked && std::ranges::count(batch.term.tags, route_.to) > 0) co_return;
    if (std::ranges::count(batch.term.tags, route_.from) == 0) {
      batch.term.tags.push_back(route_.from);
    }
    size_t raw_bytes = 0;
    last_sent = Now();
    batch.chunk = co_await NextChunk(history.EndOfTerm(next_, log.last()), raw_bytes);
    if (raw_bytes <= kFullCommitBytes) large_turn.reset();
    co_await link_.Spend(peer_.bytes_per_second, batch.chunk.bytes.size());
    batch.reign = ReignOf(open_log_);
    batch.lag_ms = LagMs().value_or(0);
    batch.time = clocks_.ForSink();
    NoteStage("ship_wait", 1ms * open_log_.executor.clock().AgeMs(batch.chunk.first_time_ms));
    next_ = std::max(next_, batch.chunk.last + 1);
    in_flight_->Send(std::move(batch), raw_bytes, std::move(large_turn));
  }
}

Task<> Shipper::CollectReceipts() {
  while (true) {
    const BatchesInFlight::Sent sent = co_await in_flight_->TakeOldest();
    const BatchReceipt receipt = sent.receipt.value_or(BatchReceipt{});
    const bool same_history = sent.receipt && receipt.last <= open_log_.entries.last() &&
                              open_log_.state().history.Has(receipt.last, receipt.last_term);
    // The sink may be further on, with entries that came by another way.
    Advance(same_history ? receipt.last : sent.last);
    const Duration round_trip = Now() - sent.at;
    NoteStage(sent.receipt ? "sink_trip" : "lander_trip", round_trip);
    if (receipt.time) clocks_.HearSink(*receipt.time, round_trip);
    if (round_trip < kLeastPatience / 2) patience_ = kLeastPatience;
    if (sent.raw_bytes > kFullCommitBytes) link_is_quick_ = round_trip < kQuickLargeBatch;
    window_.OnReceipt(sent.raw_bytes, round_trip);
    pace_ = std::clamp<Duration>(Duration(receipt.pace_us), {}, 100ms);
    landed_ |= !sent.receipt;
    progress_at_ = Now();
    window_changed_.Notify();
    if (std::exchange(heir_, receipt.heir) != receipt.heir && !heir_.empty()) {
      scope_.Spawn(link_.Connect(heir_));
    }
  }
}

// This also follows the log to a new owner, which the watermark does not wait for.
Task<> Shipper::CheckInWhileLanding() {
  while (true) {
    co_await SleepUntil(NextTick(kCheckInInterval));
    if (UsesDoor()) co_await FollowSink();
    if (!std::exchange(landed_, false)) continue;
    const CheckIn request{
        route_,
        {cluster_.settings().name, SomeLinkAddresses(cluster_.view(), cluster_.self())},
        LagMs().value_or(0),
        clocks_.ForSink()};
    const Instant sent_at = Now();
    auto time = co_await Try(
        cluster_.network().Call(sink_->owner, request, {Priority::kCommit, kLeastPatience / 2}));
    if (!time.ok()) co_await FollowSink();
    if (time.ok() && *time) clocks_.HearSink(**time, Now() - sent_at);
  }
}

Task<> Shipper::FollowSink() {
  auto found = co_await Try(link_.Find(peer_, {open_log_.id()}));
  const bool moved = found.ok() && found->id == sink_->id && found->epoch > sink_->epoch;
  if (!moved || found->owner.empty()) co_return;
  co_await link_.Connect(found->owner);
  // A batch that overtook another would be refused.
  changing_address_ = true;
  while (in_flight_->awaits_sink()) {
    co_await window_changed_.WaitFor(kStallCheckInterval);
  }
  changing_address_ = false;
  *sink_ = std::move(*found);
  route_.pass_on = false;
  window_changed_.Notify();
}

void Shipper::Advance(Position position) {
  next_ = std::max(next_, position + 1);
  seeding_ = seeding_ && position < ready_at_;
  const auto known = WatermarkOf(open_log_.watermarks, peer_.name);
  if (!seeding_ && (!known || *known < position)) {
    open_log_.SetWatermark(peer_.name, position);
  }
}

Task<> Shipper::WatchForStall() {
  const auto stalled_for = [this] {
    if (in_flight_->size() == 0) return Duration{};
    return Now() - std::max(progress_at_, in_flight_->oldest()->at);
  };
  while (true) {
    co_await SleepUntil(NextTick(kStallCheckInterval));
    if (stalled_for() < 2 * kStallCheckInterval) continue;
    const bool peer_answers = co_await CheckSinkStays();
    if (stalled_for() < patience_) continue;
    // If the peer still answers, the link may just be slow for a batch of this size.
    if (peer_answers) patience_ = std::min(2 * patience_, kMostPatience);
    Fail(Fault::kTimeout, "the peer does not acknowledge batches");
  }
}

std::optional<int64_t> Shipper::LagMs() const {
  const BatchesInFlight::Sent* oldest = in_flight_ && !seeding_ ? in_flight_->oldest() : nullptr;
  return lag_.LagMs(oldest != nullptr ? oldest->first_time_ms : 0);
}

Duration Shipper::active_lag() const {
  // Lag that a rate limit or a dead link causes is none that repair could relieve.
  const bool flowing = streaming() && peer_.bytes_per_second == 0 && Now() - progress_at_ < 2s;
  return std::chrono::milliseconds(flowing ? LagMs().value_or(0) : 0);
}

PeerStatus Shipper::status() const {
  return {.watermark = WatermarkOf(open_log_.watermarks, peer_.name),
          .lag_ms = LagMs(),
          .seeding = seeding_,
          .bytes_sent = bytes_sent_,
          .problem = problem_.text,
          .obstacle = problem_.obstacle};
}

}  // namespace harbor
