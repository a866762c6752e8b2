#include "partition/executor.h"

#include <algorithm>

#include "cluster/placement.h"
#include "partition/takeover.h"
#include "state/large_rows.h"

namespace harbor {
namespace {

constexpr size_t kNodeReadsAtOnce = 64;
constexpr size_t kLeastReadsAtOnce = 8;
// So many replies go out before the next commit starts. The disks would idle through more.
constexpr size_t kFewReplies = 16;
// Reads share the time of a commit in flight for this long.
constexpr Duration kStuckCommit = 1s;

// Compressing costs about what it saves in sending and writing, and a backlog takes less disk.
Task<Chunk> ChunkToStore(RunPtr run) {
  return BlockingIf(run->entries.size() > kInlineBytes, [run] { return CompressedChunk(*run); });
}

Error ExpiryIsNotCommitted() {
  return {Fault::kUnavailable, "a key's expiry cannot be committed while writing is paused"};
}

// Heartbeats fall on ticks of the clock, so that the holders on every site share their syncs.
// With a single tick, the burst would delay other logs' writes.
Instant NextHeartbeat(const Tenure& tenure) {
  constexpr int kTicks = 4;
  const Duration interval = tenure.options.heartbeat_interval;
  const Duration phase = interval * (Raw(tenure.ids.log()) % kTicks) / kTicks;
  return Now() + interval - (1ms * tenure.cluster.clock().Civil() + phase) % interval;
}

}  // namespace

// Owns all that it touches, since it may run on another thread after the log has closed.
struct Executor::Batch {
  std::shared_ptr<Workspace> workspace;
  std::shared_ptr<const Snapshot> snapshot;
  Applied log_end;
  WallMs now_ms = 0;
  int64_t ahead_of_date_ms = 0;
  size_t byte_limit = 0;
  bool heartbeat = false;
  bool blind = false;  // No job reads, so it runs on the loop.
  std::vector<std::shared_ptr<Job>> jobs;

  std::vector<Result<Position>> outcomes;  // Of the jobs that fitted.
  RunPtr run;

  void Execute() {
    Transaction& transaction = workspace->Begin(std::move(snapshot), now_ms);
    transaction.ahead_of_date_ms = ahead_of_date_ms;
    size_t prefetched = blind ? jobs.size() : 0;
    for (const auto& job : jobs) {
      if (workspace->batch_bytes() >= byte_limit) break;
      if (outcomes.size() == prefetched) {
        prefetched += PrefetchFor(std::span(jobs).subspan(prefetched), transaction);
      }
      const Position before = workspace->last();
      try {
        job->Run(transaction);
        outcomes.emplace_back(workspace->last());
      } catch (const Error& error) {
        transaction.AbandonEntry();
        const bool wrote = workspace->last() != before;
        outcomes.emplace_back(Error(wrote ? Fault::kUnknownOutcome : error.fault(), error.what()));
      }
      if (job->ran_long()) break;
    }
    run = workspace->Finish(heartbeat || workspace->latest_expiry_seen() > log_end.time_ms);
  }
};

Executor::Executor(Tenure& tenure, Directory& directory, Log& log, Applier& applier,
                   OwnershipProof& proof, Mutex& turn)
    : tenure_(tenure),
      directory_(directory),
      log_(log),
      applier_(applier),
      proof_(proof),
      turn_(turn),
      large_turn_(tenure, applier, work_),
      scope_(tenure.CloseOnError()) {
  scope_.Spawn(Run());
}

bool Executor::IsPrimary() const {
  const Settings& bound = directory_.state().settings;
  return bound.role == Role::kPrimary && deposed_era_ != bound.era;
}

std::optional<Error> Executor::WhyNotWritable() const {
  const DirectoryState& state = directory_.state();
  if (stopped_ || tenure_.closed) return Error(Fault::kNotOwner, "the log is moving");
  if (!IsPrimary()) return Error(Fault::kReadOnly, "this cluster is not the primary");
  if (!tenure_.writable) return Error(Fault::kUnavailable, tenure_.problem);
  if (!IsWhole(state, log_.last())) return Error(Fault::kUnavailable, "the log is being seeded");
  return std::nullopt;
}

Future<Position> Executor::Submit(std::shared_ptr<Job> job) {
  if (auto refusal = WhyNotWritable()) return Failed<Position>(refusal->fault(), refusal->what());
  work_.Notify();
  return waiting_.Add(std::move(job));
}

bool Executor::Beat() {
  if (WhyNotWritable()) return false;
  next_heartbeat_ = Now();
  work_.Notify();
  return true;
}

void Executor::Stop() {
  stopped_ = true;
  work_.Notify();
}

void Executor::FailWaiting(const Error& error) {
  waiting_.FailAll(error);
  large_turn_.Drop();
}

WallMs Executor::Tick() {
  if (!in_batch_) clock_ms_ = std::max({clock_ms_, clock_.Now(), log_.end().time_ms});
  return clock_ms_;
}

// A standby has only its entries. A primary that cannot write still shows no key past its deadline.
WallMs Executor::TimeForRead() {
  if (!IsPrimary()) return 0;
  const bool stuck = in_batch_ && clock_.Now() > clock_ms_ + kStuckCommit / 1ms;
  return stuck || WhyNotWritable() ? clock_.Now() : Tick();
}

Task<> Executor::WaitForWork() {
  // Jobs that have been through a commit are older than any that wait for one.
  if (std::exchange(few_replies_due_, false) && !waiting_.empty()) co_await NextTurn();
  // A job that came during the last commit is a sign of more, which can share the next one's syncs.
  // A lone client that awaits each reply is never held back.
  if (!waiting_.empty() && Now() < next_commit_) co_await SleepUntil(next_commit_);
  while (!HasJobToRun() && needed_time_ms_ <= log_.end().time_ms && Now() < next_heartbeat_) {
    co_await work_.Wait(next_heartbeat_);
  }
}

bool Executor::HasJobToRun() {
  if (WhyNotWritable() || !waiting_.HasLarge()) return !waiting_.empty();
  // Nobody passes once the turn has come, so a large job is not starved.
  if (!large_turn_.held()) waiting_.PassLargeJobs();
  large_turn_.Ask();
  return large_turn_.held() || !waiting_.StartsLarge();
}

Task<> Executor::Run() {
  while (true) {
    co_await WaitForWork();
    // The workspace remembers what is not applied yet, so this bounds it.
    if (!WhyNotWritable()) {
      co_await applier_.CatchUpTo(tenure_.TailBytes() / 2, [this] { large_turn_.Drop(); });
    }
    Mutex::Guard turn = co_await turn_.Lock();
    std::optional<Error> refusal = WhyNotWritable();
    if (!refusal && !HasRoomForDeletes(tenure_.cluster)) {
      refusal = Error(
          Fault::kNoSpace,
          "the cluster's disks are too full even for deletes; let peers catch up, or add space");
      FailWaiting(*refusal);
      // A read that is waiting for a heartbeat may use what is left.
      if (needed_time_ms_ > log_.end().time_ms) refusal.reset();
    }
    if (!refusal) {
      auto ran = co_await Try(RunBatch());
      if (ran.Is(Fault::kUnavailable)) refusal = ran.error();
      if (!refusal) *ran;
    }
    if (refusal) {
      FailWaiting(*refusal);
      needed_time_ms_ = 0;
      next_heartbeat_ = Now() + std::min<Duration>(tenure_.options.heartbeat_interval, 100ms);
    }
    batch_ended_.Notify();
    turn.reset();
    if (std::exchange(large_batch_, false)) co_await EndLargeTurn();
  }
}

Task<> Executor::EndLargeTurn() {
  const auto snapshot = co_await large_turn_.End();
  if (snapshot && workspace_ && workspace_end_ == log_.last()) {
    // An empty batch makes the workspace let go of the entries too.
    workspace_->Begin(snapshot, clock_ms_);
    workspace_->Finish(/*heartbeat=*/false);
    seen_applied_ = workspace_end_;
  }
}

Task<> Executor::Execute(std::shared_ptr<Batch> batch) {
  batch->blind = !large_batch_ && workspace_->SetsAreBlind() &&
                 std::ranges::all_of(batch->jobs, [](const auto& job) { return job->blind(); });
  if (batch->blind) {
    batch->Execute();
  } else {
    co_await Blocking([batch] { batch->Execute(); });
  }
}

// Throws kUnavailable only before it has started any job.
Task<> Executor::RunBatch() {
  if (!tenure_.cluster.clock().agreed()) co_await tenure_.cluster.clock().AwaitAgreed();
  if (!clock_.Aligned(clock_ms_)) co_await clock_.Align(clock_ms_);
  if (!workspace_ || workspace_end_ != log_.last()) {
    auto snapshot = co_await applier_.SnapshotFrom(log_.last());
    workspace_ = co_await Blocking([snapshot] { return Workspace::Create(*snapshot); });
    workspace_end_ = log_.last();
    seen_applied_ = log_.last();
  }
  auto batch = std::make_shared<Batch>();
  // An engine that was opened again must first replay what the workspace has forgotten.
  batch->snapshot = co_await applier_.SnapshotFrom(seen_applied_);
  seen_applied_ = batch->snapshot->applied().position;
  workspace_->SetDisksFull(!HasRoom(tenure_.cluster));
  batch->workspace = workspace_;
  batch->log_end = log_.end();
  batch->now_ms = Tick();
  batch->ahead_of_date_ms = clock_.AheadOfDate();
  batch->byte_limit = tenure_.options.commit_bytes;
  const bool beat_due = Now() >= next_heartbeat_;
  batch->heartbeat = beat_due || needed_time_ms_ > log_.end().time_ms;
  if (beat_due) next_heartbeat_ = NextHeartbeat(tenure_);
  large_batch_ = large_turn_.held() && waiting_.StartsLarge();
  if (!large_turn_.held()) waiting_.PassBacklog(batch->byte_limit);
  batch->jobs = waiting_.First(large_batch_);
  in_batch_ = true;
  next_commit_ = Now() + tenure_.options.commit_interval;
  co_await Execute(batch);

  std::vector<Promise<Position>> started = waiting_.TakeStarted(batch->outcomes.size());
  Result<> certain = Done{};
  if (batch->run) {
    // A short command can write much too, such as EXPIRE of a large value.
    if (batch->run->entries.size() > kFullCommitBytes) {
      co_await large_turn_.Take();
      large_batch_ = true;
    }
    std::vector<Chunk> chunks;
    chunks.push_back(co_await ChunkToStore(batch->run));
    // Committing at full width proves ownership too.
    co_await log_.Append(std::move(chunks), {batch->run});
    workspace_end_ = log_.last();
  } else {
    certain = co_await Try(proof_.Prove());
  }
  in_batch_ = false;
  few_replies_due_ = started.size() <= kFewReplies;
  for (size_t i = 0; i < started.size(); ++i) {
    started[i].Set(certain.ok() ? std::move(batch->outcomes[i]) : certain.error());
  }
}

// Each read takes a thread. Logs have their own lines, so one that cannot read holds up no other.
Task<Counted> Executor::AwaitReadTurn() {
  const size_t limit = std::max(kLeastReadsAtOnce, kNodeReadsAtOnce / tenure_.node->logs);
  if (reads_ >= limit || read_line_.locked()) {
    const Mutex::Guard first_in_line = co_await read_line_.Lock();
    while (reads_ >= limit) {
      co_await read_ended_.Wait();
    }
  }
  co_return Counted(reads_, read_ended_);
}

Task<Position> Executor::Read(std::shared_ptr<Job> job) {
  const auto check_whole = [this](Position position) {
    // A copy with no entries is yet to be seeded, or was emptied for a new seed.
    const bool awaits_source = position == 0 && directory_.state().settings.role != Role::kPrimary;
    if (awaits_source || !IsWhole(directory_.state(), position)) {
      Fail(Fault::kUnavailable, "the log is being seeded");
    }
    const Term* term = directory_.state().history.At(position);
    if (term != nullptr && directory_.state().settings.followed.IsForeignTo({term->founder})) {
      Fail(Fault::kUnavailable, "the log lacks this cluster's data; run `harbor rejoin --reseed`");
    }
  };
  check_whole(log_.last());
  ClusterClock& time = tenure_.cluster.clock();
  if (!time.agreed() && !WhyNotWritable()) co_await time.AwaitAgreed();
  const Position last = log_.last();
  const WallMs clock_ms = TimeForRead();
  // Every entry after `last` will be at least as new as this.
  const WallMs next_entry_ms = in_batch_ ? clock_ms_ : clock_ms;
  co_await proof_.Prove();
  const Counted reading_now = co_await AwaitReadTurn();
  auto snapshot = co_await applier_.SnapshotFrom(last);
  const Applied at = snapshot->applied();
  // A seed may have begun meanwhile.
  check_whole(at.position);
  const WallMs now_ms = std::max(clock_ms, at.time_ms);
  const WallMs expiry_ms = co_await Blocking(
      [job, snapshot = std::move(snapshot), now_ms, ahead_ms = clock_.AheadOfDate()] {
        const LargeRowTurn turn;
        const auto reading = Reading::Create(snapshot, now_ms);
        reading->transaction().ahead_of_date_ms = ahead_ms;
        PrefetchFor({&job, 1}, reading->transaction());
        job->Run(reading->transaction());
        return reading->latest_expiry_seen();
      });
  // The commit in flight may yet renew the key.
  if (expiry_ms > std::max(next_entry_ms, at.time_ms)) throw ExpiryIsNotCommitted();
  co_await ReachTime(expiry_ms);
  co_return at.position;
}

Task<> Executor::ReachTime(WallMs time_ms) {
  while (log_.end().time_ms < time_ms) {
    const std::optional<Error> refusal = WhyNotWritable();
    if (refusal && refusal->fault() != Fault::kUnavailable)
      Fail(Fault::kNotOwner, "{}", refusal->what());
    needed_time_ms_ = std::max(needed_time_ms_, time_ms);
    work_.Notify();
    if (refusal || !co_await batch_ended_.WaitFor(5s)) {
      throw ExpiryIsNotCommitted();
    }
  }
}

}  // namespace harbor
