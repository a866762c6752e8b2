#include "log/execute/executor.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/placement.h"
#include "core/runtime/stages.h"
#include "core/runtime/ticks.h"
#include "log/commit/stream_sender.h"
#include "log/takeover/takeover.h"

namespace harbor {
namespace {

// So many replies go out before the next commit starts. The disks would idle through more.
constexpr size_t kFewReplies = 16;
// Input is run without waiting for the commit in flight once there is this much, and a third of
// that commit. Less takes little time, and small runs cost more to compress.
constexpr size_t kRunAheadBytes = 96 * kKiB;
// More is worth a trip to another thread, since a busy log is bound by its loop.
constexpr size_t kMostLoopBytes = 256 * kKiB;
constexpr size_t kLightRoomsInTail = 16;
// How long writes wait for a log that commits nothing: for want of nodes, or for any other reason.
constexpr Duration kWaitForNodes = 10s;
constexpr Duration kLongestStall = 60s;
constexpr Duration kStallCheckInterval = 500ms;

// Heartbeats fall on ticks of the clock, so that the holders on every site share their syncs.
// A node's logs share one. With a single one, the burst would delay other logs' writes.
Instant NextHeartbeat(const LogContext& context) {
  constexpr int kTicks = 4;
  const Duration interval = context.options.heartbeat_interval;
  const Duration phase = interval * (Raw(context.cluster.self()) % kTicks) / kTicks;
  // The cluster's clock may reach a tick just after the timer did, which must not beat twice.
  const Duration slack = interval / 100;
  const Duration soon = 1ms * context.cluster.clock().Civil() + slack;
  return Now() + slack + interval - (soon + phase) % interval;
}

// Null if at least deletes do.
const char* WhyNothingFits(const LogContext& context) {
  if (context.MustLeaveSpace()) {
    return "a branch must leave the rest of the disks to the mirror; drop it, or add space";
  }
  if (HasRoomForDeletes(context.cluster)) return nullptr;
  return "the cluster's disks are too full even for deletes; let peers catch up, or add space";
}

// Logs that share no commits gain nothing by waiting for each other.
std::shared_ptr<CommitTick::Load> LoadOf(const NodeShare& node) {
  return node.sender != nullptr ? node.sender->load() : std::make_shared<CommitTick::Load>();
}

}  // namespace

Executor::Executor(LogContext& context, Directory& directory, LogEntries& entries, Applier& applier,
                   OwnershipProof& proof, Mutex& turn)
    : context_(context),
      directory_(directory),
      entries_(entries),
      applier_(applier),
      proof_(proof),
      tick_(context.options.commit_interval, LoadOf(*context.node)),
      fetcher_(context, entries, applier, waiting_, [this] { NoteReadyJob(); }),
      committer_(context, entries, proof, turn),
      large_turn_(context, applier, work_),
      scope_(context.CloseOnError()) {
  committer_.on_commit = std::bind_front(&OwnershipProof::NoteCommit, &proof_);
  scope_.Spawn(Run());
  scope_.Spawn(WatchForStalls());
}

bool Executor::IsPrimary() const {
  const Settings& bound = directory_.state().settings;
  return bound.TakesWrites() && deposed_era_ != bound.era;
}

std::optional<Error> Executor::WhyNotWritable() const {
  const DirectoryState& state = directory_.state();
  if (stopped_ || context_.closed()) return Error(Fault::kNotOwner, "the log is moving");
  if (!IsPrimary()) return Error(Fault::kReadOnly, "this cluster is not the primary");
  if (!context_.writable()) return Error(Fault::kUnavailable, context_.standing.Describe());
  if (!IsWhole(state, entries_.last()))
    return Error(Fault::kUnavailable, "the log is being seeded");
  return stall_;
}

Future<Position> Executor::Submit(std::shared_ptr<Job> job) {
  if (auto refusal = WhyNotWritable()) return Failed<Position>(refusal->fault(), refusal->what());
  if (!fetcher_.empty() || !waiting_.empty() || tick_.AnyIsCommitting()) {
    tick_.NoteOverlap(tick_.AnyIsCommitting());
  }
  if (job->kept_until != Instant{}) tick_.NoteKeptJob(job->kept_until);
  JobLine::Waiting waiting{{.job = job}, {}};
  const Future<Position> done = waiting.done.future();
  gate_.Add(std::move(waiting), shares_);
  if (!fetcher_.empty()) tick_.NoteFetch();
  if (tick_.awaits_tick() && waiting_.bytes() < CommitTick::kEnoughBytes) {
    const Instant ahead = NextBatchAhead();
    const CommitTick::Reading next =
        tick_.NextReading(ahead != kNever ? ahead : tick_.Due(0), fetcher_.usual_time());
    job->starts_at = next.at;
    job->tick = next.period;
    input_held_ = true;
  }
  return done;
}

// Most jobs only join a batch that is due already.
void Executor::NoteReadyJob() {
  const bool many = waiting_.bytes() >= CommitTick::kEnoughBytes;
  if (waiting_.size() == 1 || many || !waiting_.AllBrief()) work_.Notify();
  if (light_room_ && shares_.IsLight(waiting_.last().account())) light_work_.Notify();
}

bool Executor::Beat() {
  if (WhyNotWritable()) return false;
  next_heartbeat_ = Now();
  work_.Notify();
  return true;
}

void Executor::Stop() {
  stopped_ = true;
  gate_.SetLate(false);
  work_.Notify();
}

void Executor::FailWaiting(const Error& error) {
  waiting_.FailAll(error);
  large_turn_.Drop();
}

void Executor::NoteProgress() {
  progressed_at_ = Now();
  stall_.reset();
}

// The commit goes on waiting, since it may have reached some holders. Its clients do not.
Task<> Executor::WatchForStalls() {
  while (true) {
    co_await SleepUntil(NextTick(kStallCheckInterval));
    if (uncommitted_.empty() && waiting_.empty() && !stall_) progressed_at_ = Now();
    const Duration waited = Now() - progressed_at_;
    // Clients that give up and try again leave their jobs behind.
    const bool piles_up = waited > 1s && waiting_.bytes() > context_.TailBytes();
    if ((waited >= kWaitForNodes || piles_up) && context_.LacksNodes()) {
      stall_ = Error(Fault::kUnavailable, "too few nodes are up to write a stripe");
    } else if (waited >= kLongestStall) {
      stall_ = Error(Fault::kUnavailable, "the log cannot commit; see 'harbor status'");
    }
    if (!stall_) continue;
    if (!executing_) {
      waiting_.FailAll(*stall_);
      if (!large_batch_) large_turn_.Drop();
      next_heartbeat_ = Now();  // It tells when the stall is over.
      work_.Notify();
    }
    if (waited < kWaitForNodes) continue;
    for (Promise<Position>& job : started_ | std::views::join) {
      job.Set(Error(Fault::kUnknownOutcome, stall_->what()));
    }
  }
}

Task<> Executor::WaitForWork() {
  for (Instant start = NextBatchAt(); Now() < start; start = NextBatchAt()) {
    co_await work_.Wait(start);
  }
  // Connections now read what they had left in their sockets.
  for (size_t had = 0; input_held_ && waiting_.bytes() < CommitTick::kEnoughBytes &&
                       std::exchange(had, waiting_.size()) != waiting_.size();) {
    co_await NextTurn();
  }
  input_held_ = false;
  // Jobs that have been through a commit are older than any that wait for one.
  if (std::exchange(few_replies_due_, false)) co_await NextTurn();
}

Instant Executor::NextBatchAt() {
  if (!HasJobToRun()) {
    if (!uncommitted_.empty()) return kNever;
    return NeedsHeartbeat() ? Instant{} : next_heartbeat_;
  }
  if (WhyNotWritable()) return {};
  const Instant due = tick_.Due(waiting_.bytes());
  const Instant ahead = NextBatchAhead();
  if (uncommitted_.empty()) {
    // It keeps in step with the node's other logs, so that they share a message.
    return ahead != kNever && waiting_.bytes() < CommitTick::kEnoughBytes ? ahead : due;
  }
  if (waiting_.bytes() >= std::max(kRunAheadBytes, committer_.last_commit_bytes() / 3)) return {};
  return ahead != kNever || waiting_.AllBrief() ? ahead : due;
}

Instant Executor::NextBatchAhead() {
  return committer_.SendsAhead() ? tick_.DueAhead(waiting_.bytes()) : kNever;
}

bool Executor::HasJobToRun() {
  if (WhyNotWritable() || !waiting_.HasLarge()) return !waiting_.empty();
  // Nobody passes once the turn has come, so a large job is not starved.
  if (!large_turn_.held()) waiting_.PassLargeJobs();
  large_turn_.Ask();
  return large_turn_.held() || !waiting_.StartsLarge();
}

// Returns once the log may take more from all senders, or else from a light one that is waiting.
Task<> Executor::AwaitIntake() {
  light_room_ = light_room_.value_or(context_.TailBytes() / kLightRoomsInTail);
  co_await FirstOf(CatchUp(), AwaitLightJob());
}

// The workspace remembers what is not applied yet, so this bounds it.
Task<> Executor::CatchUp() {
  co_await applier_.CatchUpTo(context_.TailBytes() / 2, [this] { large_turn_.Drop(); });
  light_room_.reset();
}

Task<> Executor::AwaitLightJob() {
  while (light_room_ && PassHeavySenders() == 0) {
    co_await light_work_.Wait();
  }
}

size_t Executor::PassHeavySenders() {
  // Without a state they could only fail, where the others wait for it.
  if (*light_room_ == 0 || applier_.applied() < seen_applied_ || !workspace_) return 0;
  shares_.Fade(Now());
  return waiting_.PassHeavySenders(shares_, std::min(*light_room_, kFullCommitBytes));
}

Task<> Executor::Run() {
  while (true) {
    co_await WaitForWork();
    if (!WhyNotWritable()) co_await AwaitIntake();
    Committer::Place place = co_await committer_.Enter();
    if (stall_ && uncommitted_.empty()) NoteProgress();
    std::optional<Error> refusal = WhyNotWritable();
    if (const char* why = refusal ? nullptr : WhyNothingFits(context_)) {
      refusal = Error(Fault::kNoSpace, why);
      FailWaiting(*refusal);
      // A read that is waiting for a heartbeat may use what is left.
      if (NeedsHeartbeat()) refusal.reset();
    }
    if (!refusal) {
      auto ran = co_await Try(RunBatch(place));
      if (ran.Is(Fault::kUnavailable)) refusal = ran.error();
      if (!refusal) *ran;
    }
    if (refusal) {
      FailWaiting(*refusal);
      needed_time_ms_ = 0;
      next_heartbeat_ = Now() + std::min<Duration>(context_.options.heartbeat_interval, 100ms);
      batch_ended_.Notify();
    }
    place.reset();
    if (std::exchange(large_batch_, false)) co_await EndLargeTurn();
  }
}

Task<> Executor::EndLargeTurn() {
  co_await committer_.AwaitIdle();
  const auto snapshot = co_await large_turn_.End();
  if (snapshot && workspace_ && workspace_end_ == entries_.last()) {
    // An empty batch makes the workspace let go of the entries too.
    workspace_->Begin(snapshot, clock_.reached_ms());
    workspace_->Finish(/*heartbeat=*/false);
    seen_applied_ = workspace_end_;
  }
}

// Throws kUnavailable only before it has started any job.
Task<> Executor::RunBatch(Committer::Place place) {
  ClusterClock& time = context_.cluster.clock();
  if (!time.agreed()) co_await time.AwaitAgreed();
  if (!clock_.Aligned()) {
    co_await committer_.AwaitIdle();
    co_await clock_.Align();
    next_heartbeat_ = Now();
  }
  auto snapshot = co_await PrepareWorkspace();
  if (!clock_.HasSiteRuler()) co_return;  // The next round aligns again.
  workspace_->SetTerm(directory_.state().history.IdAt(workspace_end_ + 1));
  auto execution = std::make_shared<Execution>(workspace_, PlanBatch(std::move(snapshot)));
  uncommitted_.push_back(clock_.reached_ms());
  const Instant shown_at = clock_.WhenPassed(clock_.reached_ms());
  executing_ = true;
  if (waiting_.bytes() > kMostLoopBytes || !execution->RunOnLoop()) {
    co_await BlockingOnTables([execution] { execution->RunOnThread(); });
  }
  workspace_end_ = workspace_->last();
  fetcher_.may_have_hashes = !workspace_->SetsAreBlind();
  fetcher_.Warm(workspace_->TakeComingRows());
  started_.push_back(waiting_.TakeStarted(execution->outcomes.size()));
  jobs_in_commits_ += started_.back().size();
  tick_.SetCommitting(jobs_in_commits_ > 0);
  executing_ = false;
  batch_was_full_ = execution->was_full();
  for (const auto& [account, cost] : execution->costs) {
    shares_.Charge(account, cost);
    if (light_room_) *light_room_ -= std::min(*light_room_, cost.bytes);
  }
  gate_.Note(workspace_->TakeDeadlineChanges());
  RunPtr run = std::move(execution->run);
  std::vector<Result<Position>> outcomes = std::move(execution->outcomes);
  execution.reset();  // It has the fetched rows.
  // A short command can write much too, such as RENAME of a large value.
  if (run && run->entries.size() > kFullCommitBytes) {
    large_batch_ = true;
    co_await large_turn_.Take();
  }
  if (const Instant due = shown_at - LogClock::kMostEarly; Now() < due) co_await SleepUntil(due);
  scope_.Spawn(CommitAndAnswer(std::move(place), std::move(run), shown_at, std::move(outcomes)));
}

// Yields the snapshot for the next batch.
Task<std::shared_ptr<const Snapshot>> Executor::PrepareWorkspace() {
  if (!workspace_ || workspace_end_ != committer_.end().position) {
    HARBOR_CHECK(committer_.idle());
    auto snapshot = co_await applier_.SnapshotFrom(entries_.last());
    workspace_ = co_await BlockingOnTables([snapshot] { return Workspace::Create(*snapshot); });
    workspace_end_ = entries_.last();
    seen_applied_ = entries_.last();
  }
  // An engine that was opened again must first replay what the workspace has forgotten.
  auto snapshot = co_await applier_.SnapshotFrom(seen_applied_);
  seen_applied_ = snapshot->applied().position;
  workspace_->SetLevel(directory_.state().settings.level);
  workspace_->SetDisksFull(!HasRoom(context_.cluster));
  workspace_->SetDeletesWait(context_.MustDeletesWait());
  workspace_->SetPatchBytes(context_.PatchBytes());
  co_return snapshot;
}

std::vector<ReadyJob> Executor::ChooseJobs() {
  if (light_room_) {
    const size_t light = PassHeavySenders();
    std::vector<ReadyJob> jobs = waiting_.First(/*with_large=*/false);
    jobs.resize(light);
    return jobs;
  }
  shares_.Fade(Now());
  if (!large_turn_.held()) {
    if (batch_was_full_) waiting_.OrderBy(shares_);
    if (batch_was_full_ && waiting_.HasLarge()) waiting_.PassLargeJobs();
    waiting_.PassBacklog(context_.options.commit_bytes);
  }
  large_batch_ = large_turn_.held() && waiting_.StartsLarge();
  return waiting_.First(large_batch_);
}

Execution::Plan Executor::PlanBatch(std::shared_ptr<const Snapshot> snapshot) {
  const bool beat_due = Now() >= next_heartbeat_;
  if (beat_due) next_heartbeat_ = NextHeartbeat(context_);
  tick_.NoteBatch(waiting_.bytes());
  return {.jobs = ChooseJobs(),
          .snapshot = std::move(snapshot),
          .oldest_fetch = fetcher_.OldestFetch(),
          .time = clock_.TimeForBatch(),
          .log_time_ms = committer_.end().time_ms,
          .byte_limit = committer_.room(),
          .heartbeat = beat_due || NeedsHeartbeat()};
}

Task<> Executor::CommitAndAnswer(Committer::Place place, RunPtr run, Instant shown_at,
                                 std::vector<Result<Position>> outcomes) {
  std::vector<Promise<Position>>& started = started_.back();
  const auto on_start = [&started] {
    std::ranges::for_each(started, &Promise<Position>::MayTakeEffect);
  };
  const Instant began = Now();
  const Position last = run ? run->last : 0;
  const Future<> committed = committer_.Add(
      place, {.run = std::move(run), .on_start = on_start, .may_go_ahead = tick_.IsOutlasted()});
  const Result<> certain = co_await committed.Outcome();
  tick_.NoteCommit(Now() - began);
  if (certain.ok() && last != 0 && !started.empty()) co_await departures_.Await(last);
  // Whatever a client does next, on any node, must get no earlier time. A commit usually takes
  // longer than this.
  if (Now() < shown_at) {
    NoteStage("clock_wait", shown_at - Now());
    co_await SleepUntil(shown_at);
  }
  while (&started != &started_.front()) {
    co_await batch_ended_.Wait();
  }
  uncommitted_.pop_front();
  jobs_in_commits_ -= started.size();
  tick_.SetCommitting(jobs_in_commits_ > 0);
  few_replies_due_ = started.size() <= kFewReplies && !waiting_.empty();
  for (size_t i = 0; i < started.size(); ++i) {
    started[i].Set(certain.ok() ? std::move(outcomes[i]) : certain.error());
  }
  started_.pop_front();
  NoteProgress();
  batch_ended_.Notify();
  work_.Notify();
}

}  // namespace harbor
