#include "mirror/source/shipper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/runtime/ticks.h"
#include "mirror/sites/awaited_word.h"
#include "mirror/sites/following.h"
#include "mirror/source/head_start.h"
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
      sender_(open_log, peer_, link, options, std::bind_front(&Shipper::OnReceipt, this)),
      scope_(open_log.context.CloseOnError()) {
  head_start_.Spawn(LandAhead(open_log, peer_, link, options, early_ ? early_->asked_at : Now()));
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
    progress_.OnProbe();
    const Result<> ended = co_await Try(Converse(locate));
    HARBOR_CHECK(!sender_.running());
    MoveWatermark(progress_.OnEnd(ended));
    if (sink_ && IsDoor(*sink_)) {
      sink_.reset();
      continue;
    }
    if (ended.ok()) {
      co_await AwaitNextProbe();
      continue;
    }
    if (moved_at() > began) pause = {};
    const bool has_lasted = Now() - std::max(began, moved_at()) >= kLeastPatience;
    if (pause >= 200ms || has_lasted) {
      NoteProblem(ended.error());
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
  while (Now() < rare && !progress_.sink_takes_entries() && open_log_.context.node->HasManyLogs() &&
         open_log_.state().settings.TakesEntries()) {
    co_await open_log_.directory->changed().Wait(rare);
  }
}

// Each try at a site that is gone names another node, so a new text alone is no news.
void Shipper::NoteProblem(const Error& error) {
  progress_.ShowError(error);
  const ShipProblem& problem = progress_.problem();
  const bool is_news = moved_at() > logged_at_ || problem.obstacle != logged_obstacle_;
  if (!is_news && Now() < logged_at_ + kLogInterval) return;
  logged_at_ = Now();
  logged_obstacle_ = problem.obstacle;
  spdlog::info("log {} to {}: {}", Raw(open_log_.id()), peer_.name, problem.text);
}

Task<> Shipper::Converse(Locate locate) {
  CheckWhole(open_log_, open_log_.entries.last());
  co_await FindSink(locate);
  const Position held = open_log_.entries.last();
  const bool was_outranked = open_log_.IsOutranked();
  const Instant asked_at = early_ ? early_->asked_at : Now();
  std::optional<SinkState> heard = co_await EarlyAnswer(held);
  const bool is_early = heard.has_value();
  const uint64_t number = is_early ? kOldestReceipt : NextReceiptNumber();
  if (!is_early) heard = co_await Ask(held, {});
  const SinkState& sink = *heard;
  const Duration trip = Now() - asked_at;
  head_start_.Cancel();
  co_await YieldIfOutranked(open_log_, peer_.name, sink);
  if (sink.reign.IsForeignTo(ReignOf(open_log_))) co_await NamePredecessor(open_log_, *sink_);
  if (!sink.damage.empty()) throw DamageAtPeer(sink.damage);
  // Its own seed may have begun meanwhile.
  CheckWhole(open_log_, held);

  const Position shared = SharedPosition(sink, held);
  if (!IsKnownPeer()) co_return co_await RecordPeer();
  if (sink.time && sink.takes_entries) sender_.clocks().HearSink(*sink.time, asked_at);
  const PeerProgress::Answer answer{
      .shared = shared,
      .needs_seed = shared + 1 < FirstShippable(sink) || (sink.wants_rows && held > 0),
      .source_takes_writes = open_log_.state().settings.TakesWrites(),
      .shown_from = is_early ? held : 0};
  // If the sink lacks what its landers have confirmed, landing it again may not help either.
  const bool has_confirmed = shared >= open_log_.LastConfirmedBy(peer_.name);
  co_await TakeAnswer(sink, answer, was_outranked, number);
  // A backlog gains nothing from one trip less, and may be on a link that has changed.
  const bool is_current = 1ms * sender_.LagMs(false).value_or(0) < kLeastPatience;
  const Grant grant = has_confirmed && is_current ? sink.grant.value_or(Grant{}) : Grant{};
  // Or a node's first batches would all seem late on a long link.
  if (grant && link_.copies().LateAlikeUntil() == 0s) link_.copies().NoteReceipt({0, trip, trip});

  if (!sink.seed.copying && !answer.needs_seed) seed_pace_.NoteNoSeed();
  const ShipDecision decision = co_await Decide(sink, answer, held);
  if (decision.next == ShipState::kSeeding) {
    co_await Seed(sink, *decision.filter, held);
  } else if (decision.next == ShipState::kStreaming) {
    sender_.on_grant = [this, filter = *decision.filter](const Grant& grant) {
      evidence_.NoteGrant(grant, filter);
    };
    co_await sender_.Run({*sink_, route_, *decision.filter, shared + 1, held, sink.level, grant,
                          /*has_sink=*/true, number});
  }
}

Task<> Shipper::FindSink(Locate locate) {
  if (!sink_) sink_ = co_await link_.Find(peer_, locate);
  if (sink_->epoch == Epoch{} && !IsDoor(*sink_)) co_await NamePredecessor(open_log_, *sink_);
  if (sink_->owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  route_ = {open_log_.id(), cluster_.settings().id, sink_->id, IsDoor(*sink_)};
}

Task<std::optional<SinkState>> Shipper::EarlyAnswer(Position last) {
  const std::optional<EarlyProbe> early = std::exchange(early_, std::nullopt);
  if (!early || !IsDoor(*sink_)) co_return std::nullopt;
  Result<SinkState> answer = co_await early->answer.Outcome();
  // It was asked without the log's end, so it tells nothing of a sink that is ahead or apart. Nor
  // was the sink told what it had confirmed.
  if (answer.ok() && Now() < early->asked_at + kLeastPatience && early->peer == sink_->id &&
      HoldsEndOf(*answer) && last - answer->last <= kMostBehindWhenEarly &&
      answer->last >= open_log_.LastConfirmedBy(peer_.name) &&
      !answer->wants_goal.value_or(false) && !IsNewGoal(goal_, answer->catch_up, answer->last)) {
    co_return std::move(*answer);
  }
  co_return std::nullopt;
}

Task<SinkState> Shipper::Ask(Position last, Reign to_join) {
  Probe probe = ProbeFrom(cluster_, route_);
  probe.last = last;
  probe.last_term = open_log_.state().history.IdAt(last);
  probe.to_join = to_join;
  if (const Word word = to_join.empty() ? Word{} : WordToSend(cluster_)) probe.news.awaited = *word;
  probe.awaits_room = progress_.awaits_room();
  if (goal_) probe.catch_up = CatchUpGoal{goal_->since, {last, probe.last_term}};
  if (const Position confirmed = open_log_.LastConfirmedBy(peer_.name);
      confirmed > 0 && sink_->id == peer_.id) {
    probe.confirmed = KnownLack{ReignOf(open_log_), confirmed};
  }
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

Task<> Shipper::TakeAnswer(const SinkState& sink, PeerProgress::Answer answer, bool was_outranked,
                           uint64_t receipt_number) {
  const Filter& filter = sink.last == 0 ? peer_.filter : sink.filter;
  // First, since those whom the watermark wakes ask which keys it speaks for.
  open_log_.peer_filters[peer_.name] = filter;
  MoveWatermark(progress_.OnAnswer(sink, answer), receipt_number);
  asked_while_outranked_ = was_outranked;
  co_await evidence_.NoteAnswer(filter, progress_.promised());
}

Task<ShipDecision> Shipper::Decide(const SinkState& sink, PeerProgress::Answer answer,
                                   Position held) {
  const Reign reign = ReignOf(open_log_);
  SourceFacts facts{.takes_entries = open_log_.state().settings.TakesEntries(),
                    .level = open_log_.state().settings.level,
                    .filter = open_log_.state().origin.filter,
                    .sink_is_behind = answer.shared < held,
                    .sink_needs_seed = answer.needs_seed,
                    .seed_fit = FitOfSeed(open_log_, sink)};
  if (!reign.empty()) facts.standing = StandingOf(reign, sink.followed, sink.reign);
  while (true) {
    const ShipDecision decision = DecideShipping(peer_, facts, sink);
    progress_.Follow(decision);
    if (decision.filter) open_log_.peer_filters[peer_.name] = *decision.filter;
    if (decision.error) throw Error(*decision.error);
    if (decision.next != ShipState::kProbing) co_return decision;

    HARBOR_CHECK(!facts.asked_to_join);
    const SinkState joined = co_await Ask(open_log_.entries.last(), reign);
    facts.asked_to_join = true;
    facts.standing = StandingOf(reign, joined.followed, joined.reign);
    facts.takes_entries = open_log_.state().settings.TakesEntries();
  }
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

void Shipper::Refuse(Obstacle obstacle, const std::string& why) {
  progress_.OnRefusal(obstacle);
  throw Error(Fault::kRefused, why);
}

Task<> Shipper::Seed(SinkState sink, Filter filter, Position held) {
  HARBOR_CHECK(progress_.seeding() && !open_log_.watermarks().Of(peer_.name));
  seed_pace_.NoteWanted(Now());
  if (sink.last == 0 && !co_await seed_line_.AwaitTurn(held)) co_return seed_pace_.NoteAlive(Now());
  Seeder seeder = co_await Seeder::For(open_log_, route_, std::move(sink), std::move(filter));
  SeedWindow window(std::min(options_.window_bytes / 2, kFullCommitBytes));
  while (!seeder.finished()) {
    // It is read while earlier ones cross the link.
    const Instant began = Now();
    SeedRows piece = co_await seeder.NextPiece(window.piece_bytes());
    seed_pace_.NoteRead(Now() - began, Now());
    if (piece.from_row.empty()) co_await seed_line_.ConfirmStart();
    piece.reign = ReignOf(open_log_);
    piece.level = open_log_.state().settings.level;
    const size_t bytes = piece.rows.size();
    while (!window.HasRoomFor(bytes)) {
      co_await window.AwaitOldest();
      seeded_at_ = Now();
    }
    co_await link_.Spend(peer_.bytes_per_second, bytes);
    const CallOptions call{Priority::kRepair, window.TimeoutFor(bytes)};
    // Called here, since a coroutine would send it only once it is awaited.
    Task<Empty> receipt = cluster_.network().Call(sink_->Owner(), piece, call);
    window.Add(bytes, NoteReach(std::move(receipt), bytes, piece.newest.position));
  }
  while (!window.empty()) {
    co_await window.AwaitOldest();
    seeded_at_ = Now();
  }
}

// A sink that has taken a piece is not whole before its log reaches the piece's newest entry.
Task<Empty> Shipper::NoteReach(Task<Empty> receipt, size_t bytes, Position newest) {
  co_await receipt;
  seed_bytes_ += bytes;
  seed_pace_.NoteAlive(Now());
  open_log_.SetSeedReach(peer_.name, newest);
  co_return {};
}

void Shipper::OnReceipt(Position position, uint64_t number) {
  MoveWatermark(progress_.OnReceipt(position), number);
}

void Shipper::MoveWatermark(std::optional<WatermarkMove> move, uint64_t receipt_number) {
  if (!move) return;
  sender_.relay_feed().NoteMove(*move);
  open_log_.MoveWatermark(peer_.name, *move, receipt_number);
  HARBOR_CHECK(!progress_.seeding() || !open_log_.watermarks().Of(peer_.name));
}

Duration Shipper::active_lag() const {
  // Lag that a rate limit or a dead link causes is none that repair could relieve.
  const bool flowing = streaming() && peer_.bytes_per_second == 0 && Now() - moved_at() < 2s;
  return std::chrono::milliseconds(flowing ? sender_.LagMs(progress_.seeding()).value_or(0) : 0);
}

PeerStatus Shipper::status() const {
  // The promotion may have dropped what the peer confirmed before it.
  const bool has_ended = open_log_.IsOutranked() && !asked_while_outranked_;
  const std::optional<Position> watermark = open_log_.watermarks().Of(peer_.name);
  return {.watermark = has_ended ? std::nullopt : watermark,
          .lag_ms = sender_.LagMs(progress_.seeding()),
          .seeding = progress_.seeding(),
          .bytes_sent = seed_bytes_ + sender_.bytes_sent(),
          .problem = progress_.problem().text,
          .obstacle = progress_.problem().obstacle,
          .catching_up = watermark.value_or(0) < end_at_start_};
}

}  // namespace harbor
