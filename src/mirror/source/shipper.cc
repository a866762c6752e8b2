#include "mirror/source/shipper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/records/levels.h"
#include "core/runtime/ticks.h"
#include "mirror/sites/awaited_word.h"
#include "mirror/sites/following.h"
#include "mirror/source/seed_window.h"
#include "mirror/source/seeder.h"
#include "mirror/wire/admission.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

// Between probes of a sink that needs nothing from here.
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kRareProbeInterval = 2s;
// For a sink that has gone to get an heir. Asking sooner would name the old one, and waste a trip.
constexpr Duration kMoveWait = 150ms;
constexpr Duration kMostProbePatience = 32s;
constexpr Position kMostBehindWhenEarly = 10'000;
constexpr Duration kLogInterval = 1min;

}  // namespace

Shipper::Shipper(OpenLog& open_log, Peer peer, PeerLink& link, const MirrorOptions& options)
    : open_log_(open_log),
      cluster_(open_log.context.cluster),
      peer_(std::move(peer)),
      link_(link),
      options_(options),
      early_(link.TakeEarlyProbe(open_log.id())),
      sender_(open_log, peer_, link, options, std::bind_front(&Shipper::Advance, this)),
      scope_(open_log.context.CloseOnError()) {
  scope_.Spawn(Run());
}

bool Shipper::IsOutdated() const {
  const Peer* peer = open_log_.state().settings.FindPeer(peer_.name);
  if (peer == nullptr || *peer != peer_) return true;
  // The log may never have bound the pause in between.
  const Added<CatchUpGoal> goal = GoalFor(open_log_, peer_, 0);
  return goal && (!goal_ || goal->since != goal_->since);
}

Task<> Shipper::Run() {
  Duration pause{};
  Instant closed_since{};
  Locate locate{open_log_.id()};
  sink_ = link_.door();
  while (true) {
    const Instant began = Now();
    ended_by_ = Obstacle::kOther;
    const Result<> ended = co_await Try(Converse(locate));
    awaits_room_ = ended.Is(Fault::kNoSpace);
    // What answers has lost data, or is not what gave the watermark.
    if (ended.Is(Fault::kCorrupt) || ended_by_ == Obstacle::kFork ||
        ended_by_ == Obstacle::kStranger) {
      open_log_.WithdrawWatermark(peer_.name);
    }
    if (sink_ && IsDoor(*sink_)) {
      sink_.reset();
      continue;
    }
    if (ended.ok()) {
      co_await AwaitNextProbe();
      continue;
    }
    if (progress_at() > began) pause = {};
    const bool has_lasted = Now() - std::max(began, progress_at()) >= kLeastPatience;
    if (pause >= 200ms || has_lasted) {
      NoteProblem({ended.error().what(), ended_by_});
      std::ignore = co_await Try(evidence_.StoreWatermark());
    }
    // If it can be, the pause is spent at the peer, which cuts it short when the log moves there.
    locate.past = sink_ ? sink_->epoch : Epoch{};
    const bool sink_left = ended.Is(Fault::kNotOwner) || ended.Is(Fault::kUnreachable);
    locate.wait_ms = sink_ ? std::max(pause, sink_left ? kMoveWait : Duration{}) / 1ms : 0;
    if (!std::exchange(sink_, std::nullopt)) co_await Sleep(pause);
    // A sink that is changing hands is back soon; one that refuses needs an operator.
    const bool refuses = ended.Is(Fault::kRefused) || ended.Is(Fault::kCorrupt);
    Duration longest = refuses ? 500ms : 200ms;
    // But thousands of logs take long to open after a restart, and each try makes that longer.
    const bool is_closed = ended.Is(Fault::kNotOwner) || ended.Is(Fault::kUnavailable);
    if (!is_closed || pause == 0s) closed_since = Now();
    if (open_log_.context.node->HasManyLogs()) {
      longest = std::clamp((Now() - closed_since) / 10, longest, kRareProbeInterval);
    }
    pause = std::min<Duration>(pause * 3 / 2 + 10ms, longest);
  }
}

// After a switchover a standby has its primary as a peer, and only its trims wait for the answers.
Task<> Shipper::AwaitNextProbe() {
  const Instant rare = NextTick(kRareProbeInterval);
  co_await Sleep(kProbeInterval);
  while (Now() < rare && !sink_takes_entries_ && open_log_.context.node->HasManyLogs() &&
         open_log_.state().settings.TakesEntries()) {
    co_await open_log_.directory->changed().Wait(rare);
  }
}

// Each try at a site that is gone names another node, so a new text alone is no news.
void Shipper::NoteProblem(Problem problem) {
  problem_ = std::move(problem);
  const bool is_news = progress_at() > logged_at_ || problem_.obstacle != logged_obstacle_;
  if (!is_news && Now() < logged_at_ + kLogInterval) return;
  logged_at_ = Now();
  logged_obstacle_ = problem_.obstacle;
  spdlog::info("log {} to {}: {}", Raw(open_log_.id()), peer_.name, problem_.text);
}

Task<> Shipper::Converse(Locate locate) {
  CheckWhole(open_log_, open_log_.entries.last());
  if (!sink_) sink_ = co_await link_.Find(peer_, locate);
  if (sink_->epoch == Epoch{} && !IsDoor(*sink_)) co_await NamePredecessor(open_log_, *sink_);
  if (sink_->owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  route_ = {open_log_.id(), cluster_.settings().id, sink_->id, IsDoor(*sink_)};
  const Position held = open_log_.entries.last();
  const bool was_outranked = open_log_.IsOutranked();
  const Instant asked_at = early_ ? early_->asked_at : Now();
  const SinkState sink = co_await FirstAnswer(held);
  co_await YieldIfOutranked(open_log_, peer_.name, sink);
  if (sink.reign.IsForeignTo(ReignOf(open_log_))) co_await NamePredecessor(open_log_, *sink_);
  if (!sink.damage.empty()) throw DamageAtPeer(sink.damage);
  // Its own seed may have begun meanwhile.
  CheckWhole(open_log_, held);

  const Position shared = SharedPosition(sink, held);
  if (!IsKnownPeer()) co_return co_await RecordPeer();
  if (sink.time && sink.takes_entries) sender_.clocks().HearSink(peer_.name, *sink.time, asked_at);
  const bool needs_seed = shared + 1 < FirstShippable(sink) || (sink.wants_rows && held > 0);
  seeding_ = sink.seed.copying || (sink.last == 0 && needs_seed) || shared < sink.seed.ready_at;
  ready_at_ = sink.seed.ready_at;
  // The answer is linearizable, so if it is lower than before, the peer really has less.
  const bool is_rival = open_log_.state().settings.TakesWrites() && !sink.takes_entries;
  const bool claims = !seeding_ && !sink.may_go_back && !is_rival;
  open_log_.peer_filters[peer_.name] = sink.last == 0 ? peer_.filter : sink.filter;
  open_log_.SetWatermark(peer_.name,
                         claims && shared >= shown_from_ ? std::optional(shared) : std::nullopt);
  asked_while_outranked_ = was_outranked;
  sink_takes_entries_ = sink.takes_entries;
  co_await evidence_.NoteAnswer(open_log_.peer_filters[peer_.name], claims ? shared : 0);
  problem_ = {peer_.paused ? "shipping is paused" : ""};
  if (peer_.paused) co_return;
  if (!sink.takes_entries) {
    if (shared < held) problem_ = {"the peer is not a standby"};
    co_return;
  }
  if (const FormatLevel level = open_log_.state().settings.level; sink.level < level) {
    problem_ = {DescribeLowerLevel(peer_.name, sink.level, level), Obstacle::kLowerLevel};
    co_return;
  }
  if ((needs_seed && sink.last > 0) || !CanFinishSeed(open_log_, sink)) {
    Refuse(Obstacle::kNeedsSeed,
           "the peer cannot follow on from what it holds, and needs a new seed");
  }
  open_log_.peer_filters[peer_.name] = filter_ = ChooseFilter(sink);
  if (!co_await GetFollowed(sink)) co_return;
  if (sink.lacks_room) throw DisksAreFull();
  if (sink.seed.copying || needs_seed) co_return co_await Seed(sink);

  co_await sender_.Run({*sink_, route_, filter_, shared + 1, held, sink.level});
}

Task<SinkState> Shipper::FirstAnswer(Position last) {
  shown_from_ = 0;
  if (auto early = std::exchange(early_, std::nullopt); early && IsDoor(*sink_)) {
    Result<SinkState> answer = co_await early->answer.Outcome();
    // It was asked without the log's end, so it tells nothing of a sink that is ahead or apart.
    if (answer.ok() && Now() < early->asked_at + kLeastPatience && early->peer == sink_->id &&
        HoldsEndOf(*answer) && last - answer->last <= kMostBehindWhenEarly &&
        !answer->wants_goal.value_or(false) && !IsNewGoal(goal_, answer->catch_up, answer->last)) {
      // The former owner may have shown a higher watermark since.
      shown_from_ = last;
      co_return std::move(*answer);
    }
  }
  co_return co_await Ask(last, {});
}

Task<SinkState> Shipper::Ask(Position last, Reign to_join) {
  Probe probe = ProbeFrom(cluster_, route_);
  probe.last = last;
  probe.last_term = open_log_.state().history.IdAt(last);
  probe.to_join = to_join;
  if (const Word word = to_join.empty() ? Word{} : WordToSend(cluster_)) probe.news.awaited = *word;
  probe.awaits_room = awaits_room_;
  if (goal_) probe.catch_up = CatchUpGoal{goal_->since, {last, probe.last_term}};
  if (auto time = sender_.clocks().ForSink()) probe.time = std::move(*time);
  Gather<SinkState> call;
  // On the batches' own connection, so that a dead one is found out and replaced.
  const CallOptions options{Priority::kCommit,
                            std::max(sender_.patience(), std::exchange(probe_patience_, {}))};
  call.Add(0, cluster_.network().Call(sink_->Owner(), probe, options));
  auto answer = co_await call.Next(Now() + link_.LateAfter(kSinkIsLate));
  if (answer) co_return std::move(*answer->result);
  Gather<Location> sign_of_life;
  if (!IsDoor(*sink_))
    sign_of_life.Add(0, cluster_.network().Call(sink_->Owner(), Locate{}, options));
  // The node that named the sink may not yet have heard of its death.
  const auto take = [](auto& from, auto& into) -> Task<> { into = co_await from.Next(); };
  co_await FirstOf(take(call, answer), FailOnceSinkMoves());
  // A sink that is only slow would do the same work for each probe in vain.
  if (answer->result.Is(Fault::kTimeout)) {
    const auto sign = co_await sign_of_life.Next(Now());
    if (sign && sign->result.ok())
      probe_patience_ = std::min(2 * options.timeout, kMostProbePatience);
  }
  co_return std::move(*answer->result);
}

Task<> Shipper::FailOnceSinkMoves() {
  // Any owner is later than a door, so a late door is given up at once.
  while (!(co_await link_.AwaitMove(peer_, open_log_.id(), sink_->epoch)).heir) {
  }
  Fail(Fault::kNotOwner, "the log has a new owner at the peer");
}

// Gives whether the sink's cluster follows this log's reign, after asking it to if it may.
Task<bool> Shipper::GetFollowed(SinkState sink) {
  const Reign reign = ReignOf(open_log_);
  // An empty relay has nothing to offer yet.
  if (reign.empty()) co_return false;
  if (StandingOf(reign, sink.followed, sink.reign) == ReignStanding::kToBeJoined) {
    sink = co_await Ask(open_log_.entries.last(), reign);
  }
  const ReignStanding standing = StandingOf(reign, sink.followed, sink.reign);
  if (standing == ReignStanding::kFollowed) co_return true;
  if (standing == ReignStanding::kForeign)
    Refuse(Obstacle::kFork, std::string(RefusalFor(standing)));
  // A relay that is catching up will have entries of the later reign soon.
  if (!open_log_.state().settings.TakesEntries()) {
    problem_ = {std::string(RefusalFor(standing))};
  }
  co_return false;
}

// False if no cluster has answered under the peer's name before. Refuses another than that one.
bool Shipper::IsKnownPeer() {
  // Below full width the log binds no settings.
  const Settings& latest = cluster_.settings();
  const Peer* entry =
      latest.version > open_log_.state().settings.version ? latest.FindPeer(peer_.name) : nullptr;
  const Peer& peer = entry != nullptr ? *entry : peer_;
  if (IsStranger(peer, *sink_)) {
    Refuse(Obstacle::kStranger, "another cluster than before answers under the peer's name");
  }
  // A deposed cluster confirms nothing, and may be going back, which needs its settings to stay.
  return peer.id != ClusterId{} || latest.IsFrozen();
}

Task<> Shipper::RecordPeer() {
  return ChangeOwnSettings(cluster_, [name = peer_.name, id = sink_->id](Settings& settings) {
    if (settings.IsFrozen()) return;
    for (Peer& peer : settings.peers) {
      if (peer.name == name && peer.id == ClusterId{}) peer.id = id;
    }
  });
}

bool Shipper::HoldsEndOf(const SinkState& sink) const {
  return sink.last <= open_log_.entries.last() &&
         open_log_.state().history.Has(sink.last, sink.last_term.id);
}

Position Shipper::SharedPosition(const SinkState& sink, Position asked_last) {
  if (HoldsEndOf(sink)) return sink.last;
  if (sink.has_source_last) return asked_last;
  Refuse(Obstacle::kFork, "the peer's log is a fork of this one, or holds other data");
}

// Entries from before a widening would leave a more complete copy different from this one.
Position Shipper::FirstShippable(const SinkState& sink) const {
  const std::optional<Widening>& latest = open_log_.state().widening;
  const Filter& wanted = sink.last == 0 ? peer_.filter : sink.filter;
  const Widening* widening = latest ? latest->LatestToLack(wanted) : nullptr;
  if (widening == nullptr) return open_log_.entries.first();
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
                wanted.Covers(offered) ? Obstacle::kNeedsSeed : Obstacle::kTooNarrow};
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
    piece.level = open_log_.state().settings.level;
    const size_t bytes = piece.rows.size();
    while (!window.HasRoomFor(bytes)) {
      co_await window.AwaitOldest();
      seeded_at_ = Now();
    }
    co_await link_.Spend(peer_.bytes_per_second, bytes);
    seed_bytes_ += bytes;
    const CallOptions call{Priority::kRepair, window.TimeoutFor(bytes)};
    // Called here, since a coroutine would send it only once it is awaited.
    Task<Empty> receipt = cluster_.network().Call(sink_->Owner(), piece, call);
    window.Add(bytes, NoteReach(std::move(receipt), piece.newest.position));
  }
  while (!window.empty()) {
    co_await window.AwaitOldest();
    seeded_at_ = Now();
  }
}

// A sink that has taken a piece is not whole before its log reaches the piece's newest entry.
Task<Empty> Shipper::NoteReach(Task<Empty> receipt, Position newest) {
  co_await receipt;
  open_log_.SetSeedReach(peer_.name, newest);
  co_return {};
}

void Shipper::Advance(Position position) {
  seeding_ = seeding_ && position < ready_at_;
  const auto known = WatermarkOf(open_log_.watermarks, peer_.name);
  if (!seeding_ && position >= shown_from_ && (!known || *known < position))
    open_log_.SetWatermark(peer_.name, position);
}

Duration Shipper::active_lag() const {
  // Lag that a rate limit or a dead link causes is none that repair could relieve.
  const bool flowing = streaming() && peer_.bytes_per_second == 0 && Now() - progress_at() < 2s;
  return std::chrono::milliseconds(flowing ? sender_.LagMs(seeding_).value_or(0) : 0);
}

PeerStatus Shipper::status() const {
  // The promotion may have dropped what the peer confirmed before it.
  const bool has_ended = open_log_.IsOutranked() && !asked_while_outranked_;
  const std::optional<Position> watermark = WatermarkOf(open_log_.watermarks, peer_.name);
  return {.watermark = has_ended ? std::nullopt : watermark,
          .lag_ms = sender_.LagMs(seeding_),
          .seeding = seeding_,
          .bytes_sent = seed_bytes_ + sender_.bytes_sent(),
          .problem = problem_.text,
          .obstacle = problem_.obstacle,
          .catching_up = watermark.value_or(0) < end_at_start_};
}

}  // namespace harbor
