#include "mirror/sink/sink.h"

#include "cluster/members/placement/placement.h"
#include "cluster/members/records/levels.h"
#include "core/runtime/stages.h"
#include "log/format/recent_commits.h"
#include "mirror/sink/new_values.h"
#include "mirror/sites/catch_up.h"
#include "mirror/sites/following.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

constexpr size_t kMaxWaitingBytes = 64 * kMiB;
// A commit here has more holders than the source's, and a trailer. With the same size, it could
// never keep up with a source whose commits are full.
constexpr size_t kCommitSizeFactor = 4;
// Commits are asked to take at most a third of the time, since each costs k+m messages.
constexpr int kPaceFactor = 3;
// Slow commits take several batches each anyway, so a longer pause would mostly add lag. See
// journal/bursts.md.
constexpr Duration kSlowestPace = 15ms;
// Less than a source waits for the answer.
constexpr Duration kLongestProbeWait = 1s;
constexpr Duration kLongestWaitForEtcd = 300ms;
constexpr Duration kLongestWaitForRows = 1s;
constexpr Duration kRestWithoutRows = 10s;
// No client waits for a receipt of a log that lags so much.
constexpr Duration kFarBehind = 30s;

Task<size_t> CountByRows(Applier& applier, RunPtr run) {
  auto rows = co_await applier.SnapshotFrom(run->first - 1, Now() + kLongestWaitForRows);
  co_return co_await BlockingOnTables(
      [run, rows = std::move(rows)] { return CountBeforeNewValue(run->entries, *rows); });
}

// A batch is paced only once it is committed, and for a second at most. A larger one could take the
// room that its own flush needs, and then no merge would ever fit.
RunPtr StartThatFits(RunPtr run, uint64_t room) {
  if (run->entries.size() <= room) return run;
  BytesView rest = run->entries;
  Position last = run->first - 1;
  while (TakeEntry(rest) && run->entries.size() - rest.size() <= room) {
    ++last;
  }
  return Slice(run, run->first, std::max(last, run->first));
}

}  // namespace

Sink::Sink(OpenLog& open_log)
    : open_log_(open_log),
      sources_(open_log),
      committer_(open_log.context, open_log.entries, open_log.proof, open_log.turn,
                 kCommitSizeFactor),
      large_turn_(open_log.context, open_log.applier, work_),
      scope_(open_log.context.CloseOnError()) {
  scope_.Spawn(Run());
}

Future<SinkState> Sink::Answer(Probe probe) { return Start(scope_, Describe(std::move(probe))); }

Task<SinkState> Sink::Describe(Probe probe) {
  co_await YieldIfOutranked(open_log_, probe.news);
  sources_.NoteCall(probe.route.from, {probe.source_name, probe.source_addresses});
  // An early probe does not know the source's end.
  if (probe.last > 0 && probe.source_name == open_log_.state().origin.name) {
    open_log_.arrears.NoteSourceEnd(probe.last);
  }
  if (probe.time && open_log_.state().settings.TakesEntries()) HearSource(open_log_, *probe.time);
  std::optional<std::string> damage = open_log_.landed.WhyUnsound();
  Position durable = 0;
  if (!damage) {
    // Below full width the log's tail is not stored widely enough to be claimed.
    open_log_.context.RequireWritable();
    if (open_log_.context.standing.IsHeldUp() && open_log_.turn.locked()) {
      Fail(Fault::kUnavailable, "the peer cannot commit: {}",
           open_log_.context.standing.Describe());
    }
    if (!probe.to_join.empty()) co_await JoinReign(open_log_, probe.to_join, probe.news);
    durable = co_await SettleEnd();
    if (probe.confirmed) lacks_.Note(*probe.confirmed);
    const bool is_lack_stored = co_await lacks_.AwaitStored(Now() + kLongestWaitForEtcd);
    // Last, so that no answer shows the reign as followed without it.
    if (NeedsGoal(open_log_, probe.catch_up, WantsGoal())) {
      co_await open_log_.directory->Commit({.catch_up = probe.catch_up}).Get();
      has_taken_goal_ = true;
    }
    damage = open_log_.landed.WhyUnsound();
    if (!is_lack_stored) damage = "it has lost entries, and waits for its etcd to record that";
  }
  const Position last = std::max(durable, open_log_.entries.stored());
  const DirectoryState& state = open_log_.state();
  const Term* term = state.history.At(last);
  Seed seed = state.seed;
  seed.next_row = LoadedNow().next_row;
  const bool lacks_room = probe.awaits_room && LacksRoomAfter(last);
  if (lacks_room) open_log_.trimmer.NoteBatch();
  co_return SinkState{
      .takes_entries = state.settings.TakesEntries(),
      .last = last,
      .last_term = term != nullptr ? *term : Term{},
      .has_source_last = probe.last <= last && state.history.Has(probe.last, probe.last_term),
      .reign = ReignOf(state.settings, state.history, last),
      .followed = state.settings.followed,
      .origin_name = state.origin.name,
      .filter = state.origin.filter,
      .seed = std::move(seed),
      .may_go_back = state.settings.IsFrozen(),
      .progress = ProgressOfSeed(),
      .primaries = state.settings.primaries,
      .damage = damage.value_or(""),
      // Each `rejoin` counts as a demotion.
      .wants_rows = last == 0 && state.settings.demotions > 0,
      .lacks_room = lacks_room,
      .time = TimeForReceipt(open_log_),
      .level = state.settings.level,
      .catch_up = state.catch_up,
      .wants_goal = WantsGoal(),
      .grant = IsGrantFor(probe.route.from, probe.source_name) ? open_log_.landed.Offered()
                                                               : Added<Grant>{}};
}

// Any other source must first send a batch, which notes that the log has several.
bool Sink::IsGrantFor(ClusterId id, const std::string& name) const {
  const DirectoryState& state = open_log_.state();
  return name == state.origin.name && (state.sole_source == id || state.sole_source == ClusterId{});
}

// Only a takeover accepts a loss, so a goal that this owner has taken is from after that.
bool Sink::WantsGoal() const { return !has_taken_goal_ && IsRefilling(open_log_); }

bool Sink::MustAwaitOtherLogs() const {
  return source_lag_ >= kFarBehind && open_log_.trimmer.MustAwaitOtherLogs();
}

bool Sink::LacksRoomAfter(Position last) const {
  const Cluster& cluster = open_log_.context.cluster;
  if (open_log_.context.MustDeletesWait() || MustAwaitOtherLogs()) return true;
  const bool needs_room = unfit_after_ == last || Now() < rows_missed_until_;
  return needs_room ? !HasRoom(cluster) : !HasRoomForDeletes(cluster);
}

// Yields an end that may be claimed, and that covers all that has arrived or landed.
Task<Position> Sink::SettleEnd() {
  // A source that hears of an end before a batch that has arrived would send it all again.
  const Instant give_up = Now() + kLongestProbeWait;
  for (const uint64_t ahead = taken_;
       !unanswered_.empty() && *unanswered_.begin() <= ahead && Now() < give_up;) {
    co_await answers_.Wait(give_up);
  }
  co_return co_await open_log_.landed.ConfirmDurable();
}

std::optional<SinkTime> Sink::Answer(const CheckIn& check_in) {
  sources_.NoteCall(check_in.route.from, check_in.source);
  sources_.NoteShipment(check_in.route.from);
  NoteLag(check_in.lag_ms);
  if (check_in.time && open_log_.state().grant.term != TermId{})
    HearSource(open_log_, *check_in.time);
  if (const auto damage = open_log_.landed.WhyUnsound()) throw DamageAtPeer(*damage);
  if (open_log_.entries.last() < check_in.confirmed) {
    open_log_.landed.Remind();
    Fail(Fault::kUnavailable, "the log lacks entries that have landed");
  }
  return TimeForReceipt(open_log_);
}

CheckedIn Sink::Answer(const CheckInForGrant& check_in) {
  CheckedIn answer{Answer(static_cast<const CheckIn&>(check_in))};
  if (!IsGrantFor(check_in.route.from, check_in.source.name)) return answer;
  open_log_.landed.MoveGrantTo(check_in.sender);
  sources_.RefreshOrigin(check_in.route.from);
  answer.grant = open_log_.landed.Offered();
  return answer;
}

void Sink::NoteLag(int64_t lag_ms) {
  heard_at_ = Now();
  source_lag_ = 1ms * std::clamp<int64_t>(lag_ms, 0, 1 << 30);
}

Future<BatchReceipt> Sink::Take(Batch batch) {
  const bool large = IsLarge(batch.chunk);
  auto place = large ? open_log_.context.node->large_batches.TryTake() : nullptr;
  if (waiting_bytes_ > kMaxWaitingBytes || (large && !place)) {
    return Failed<BatchReceipt>(Fault::kUnavailable, "the sink is not keeping up");
  }
  NoteLag(batch.lag_ms);
  open_log_.landed.NoteSender(batch.sender);
  open_log_.trimmer.NoteBatch();
  bytes_received_ += batch.chunk.bytes.size();
  const bool crowds = waiting_bytes_ > open_log_.context.TailBytes() / 4;
  waiting_bytes_ += batch.chunk.bytes.size() + sizeof(Waiting);
  waiting_.push_back({++taken_, std::move(batch), {}, Now(), crowds, std::move(place)});
  unanswered_.insert(taken_);
  work_.Notify();
  return waiting_.back().receipt.future();
}

void Sink::CheckTakesEntries(const Reign& source, Position end) const {
  const LogContext& context = open_log_.context;
  if (context.closed()) Fail(Fault::kNotOwner, "the log is moving");
  CheckSource(open_log_.state(), end, source);
  context.RequireWritable();
  if (!HasRoomForDeletes(context.cluster)) throw DisksAreFull();
  if (const auto damage = open_log_.landed.WhyUnsound()) throw DamageAtPeer(*damage);
  if (open_log_.landed.stripes() == LandedEntries::Stripes::kOutOfReach) {
    Fail(Fault::kUnavailable,
         "the peer cannot read all of its data until more of its nodes are up");
  }
}

bool Sink::StartsTerm(const Batch& batch, Position end) const {
  return batch.chunk.last > end && open_log_.state().history.IdAt(end + 1) != batch.term.id;
}

// How many of its first entries full disks may take.
Task<size_t> Sink::CountHarmless(RunPtr run) {
  const Position end = run->first - 1;
  size_t harmless = CountBeforeNewValue(run->entries, *EmptySnapshot());
  if (FirstValueMayBeHeld(run->entries)) {
    auto counted = co_await Try(CountByRows(open_log_.applier, run));
    if (!counted.ok()) {
      rows_missed_until_ = Now() + kRestWithoutRows;
      co_return harmless;
    }
    harmless = *counted;
  }
  if (end + harmless < run->last) unfit_after_ = end + harmless;
  co_return harmless;
}

// Yields no run for a repeat, and only the first entries if the rest do not fit.
// Landed entries may be absorbed at any moment, even in the log's turn.
Task<Committer::Part> Sink::Admit(Batch batch, uint64_t number) {
  CheckTakesEntries(batch.reign, committer_.end().position);
  RequireLevel(open_log_.state().settings, batch.level);
  if (const Added<CatchUpGoal> goal = GoalUnderOldSource(open_log_, batch)) {
    co_await open_log_.directory->Commit({.catch_up = goal}).Get();
  }
  // Even for a repeat, since its receipt lets that source land entries without this sink.
  if (const ClusterId sole = open_log_.state().sole_source;
      sole != ClusterId{} && sole != batch.route.from) {
    co_await open_log_.directory->Commit({.sole_source = ClusterId{}}).Get();
  }
  if (open_log_.landed.Covers(batch.term)) {
    // The source sends no batch here before those ahead of it are here or have landed.
    if (batch.chunk.first > committer_.end().position + 1) {
      co_await committer_.AwaitIdle();
      co_await open_log_.landed.CatchUpTo(batch.chunk.first - 1);
    }
  } else if (const DirectoryState& state = open_log_.state();
             state.grant &&
             batch.term.first > state.history.TimesAt(committer_.end().position).first) {
    // Receipts name the grant.
    while (*unanswered_.begin() < number) {
      co_await answers_.Wait();
    }
    co_await open_log_.landed.DrainForNewTerm();
  }
  auto part = co_await Try(AdmitAtEnd(std::move(batch)));
  // The batch began no term after all.
  if (open_log_.landed.is_revoking()) co_await open_log_.landed.Revoke();
  co_return std::move(*part);
}

Task<Committer::Part> Sink::AdmitAtEnd(Batch batch) {
  const auto [end, end_time_ms] = committer_.end();
  sources_.RequireSender(batch.route);
  CheckFollows(open_log_.state(), end, batch);
  if (batch.chunk.last > end) sources_.RequireMayFill(batch.route.from, end);
  sources_.NoteShipment(batch.route.from);
  if (batch.time) HearSource(open_log_, *batch.time);
  if (batch.chunk.last <= end) co_return Committer::Part{};
  if (MustAwaitOtherLogs()) throw DisksAreFull();

  RunPtr run;
  if (batch.chunk.bytes.size() <= kInlineBytes) {
    run = CheckedRunOf(batch.chunk);
  } else {
    const auto lent = std::make_shared<Chunk>(std::move(batch.chunk));
    run = co_await Blocking([lent] { return CheckedRunOf(*lent); });
    batch.chunk = std::move(*lent);
  }
  if (run->first <= end) run = Slice(run, end + 1, run->last);
  if (!HasRoom(open_log_.context.cluster)) {
    if (open_log_.context.MustDeletesWait() && HasEffects(run->entries)) throw DisksAreFull();
    const size_t harmless = co_await CountHarmless(run);
    if (harmless == 0) throw DisksAreFull();
    run = Slice(run, run->first, end + harmless);
  } else {
    run = StartThatFits(std::move(run), open_log_.applier.FillingLimit());
  }
  if (run->first != batch.chunk.first || run->last != batch.chunk.last) {
    batch.chunk = CompressedChunk(*run);
  }
  if (run->first_time_ms < end_time_ms) Fail(Fault::kInvalid, "entry times go back");
  if (StartsTerm(batch, end) || end == 0) co_await AddTermOf(batch, end);
  // Decompressing and the term's edit let other tasks run.
  const DirectoryState& state = open_log_.state();
  HARBOR_CHECK(state.settings.TakesEntries() && !state.seed.copying);
  HARBOR_CHECK(run->first == end + 1);
  if (state.history.IdAt(run->first) != batch.term.id ||
      state.history.IdAt(run->last) != batch.term.id) {
    Fail(Fault::kRefused, "the peer's log is a fork of this one");
  }
  co_return Committer::Part{.run = std::move(run), .chunk = std::move(batch.chunk)};
}

// A term with no entries yet is harmless: the next takeover or the next line drops it.
Task<> Sink::AddTermOf(const Batch& batch, Position end) {
  const bool resumes = end > 0 && open_log_.state().history.IdAt(end) == batch.term.id;
  Term term = resumes ? *open_log_.state().history.At(end) : batch.term;
  if (!resumes && term.first != end + 1) Fail(Fault::kInvalid, "a batch skips its term's start");
  if (term.continues) RequireLevel(open_log_.state().settings, FormatLevel::kContinuity);
  const ClusterId source = batch.route.from;
  if (open_log_.landed.Covers(term)) {
    co_await open_log_.landed.AddCoveredTerm(std::move(term)).Get();
    co_return sources_.RefreshOrigin(source);
  }
  if (open_log_.state().grant && !open_log_.landed.is_revoking()) {
    Fail(Fault::kInvalid, "a batch's term is not of its line");
  }
  Edit edit{.term = std::move(term),
            .origin = sources_.OriginAfter(source, batch.filter),
            .sole_source = sources_.HasOther(source) ? ClusterId{} : source};
  co_await open_log_.landed.BeginTerm(std::move(edit));
}

Task<> Sink::Run() {
  while (true) {
    while (waiting_.empty()) {
      co_await work_.Wait();
    }
    co_await open_log_.applier.AwaitSmallBacklog();
    if (waiting_.front().large_place) co_await large_turn_.Take();
    co_await TakeNext();
    if (large_turn_.held()) {
      co_await committer_.AwaitIdle();
      co_await large_turn_.End();
    }
  }
}

Task<> Sink::TakeNext() {
  const Committer::Place place = co_await committer_.Enter();
  const auto last_term = [this] { return open_log_.state().history.IdAt(UINT64_MAX); };
  const TermId before = last_term();
  co_await TakeFirst(place);
  if (last_term() == before || large_turn_.held()) co_return;
  // Those that waited for a new term share its first commit, even if another wants the turn.
  for (size_t left = waiting_.size();
       left > 0 && !waiting_.front().large_place && committer_.room() > 0; --left) {
    co_await TakeFirst(place);
  }
}

Task<> Sink::TakeFirst(Committer::Place place) {
  Waiting first = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= first.batch.chunk.bytes.size() + sizeof(Waiting);
  first.large_place.reset();
  NoteStageSince("sink_wait", first.held_from);
  if (first.crowds) first.held_from = Now();
  const Position last = first.batch.chunk.last;
  auto part = co_await Try(Admit(std::move(first.batch), first.number));
  if (!part.ok()) co_return Reply(first, part.error());
  scope_.Spawn(CommitAndAnswer(std::move(place), std::move(*part), last, std::move(first)));
}

Task<> Sink::CommitAndAnswer(Committer::Place place, Committer::Part part, Position last,
                             Waiting waiting) {
  LogEntries& log = open_log_.entries;
  if (part.run) {
    const bool is_whole = part.run->last == last;
    const Future<> committed = committer_.Add(place, std::move(part));
    const Result<> outcome = co_await committed.Outcome();
    if (!outcome.ok()) co_return Reply(waiting, outcome.error());
    if (!is_whole) co_return Reply(waiting, DisksAreFull());
  }
  // What it repeats may still be on its way, or may only have landed.
  while (log.last() < last) {
    co_await log.grew().Wait();
  }
  if (log.stored() < last) co_await log.Store();
  HARBOR_CHECK(open_log_.context.writable() && log.stored() >= last);
  RecentCommits::OfThisNode().Note(open_log_.context.claim.log(), 1, log.stored());
  const Duration pace = std::min(kPaceFactor * committer_.commit_time(), kSlowestPace);
  // A source that ships before it replies cannot keep the pace itself.
  committer_.SetPace(pace);
  const Duration held = std::min<Duration>(Now() - waiting.held_from, 1min);
  Reply(waiting, BatchReceipt{log.stored(), open_log_.state().history.IdAt(log.stored()),
                              pace.count(), heir_, TimeForReceipt(open_log_),
                              open_log_.landed.Offer(), static_cast<uint32_t>(held / 1us)});
}

void Sink::Reply(Waiting& waiting, Result<BatchReceipt> receipt) {
  waiting.receipt.Set(std::move(receipt));
  unanswered_.erase(waiting.number);
  answers_.Notify();
}

}  // namespace harbor
