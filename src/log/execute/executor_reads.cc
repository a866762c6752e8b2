#include <algorithm>

#include "log/execute/executor.h"
#include "log/execute/read_run.h"
#include "log/takeover/takeover.h"

namespace harbor {
namespace {

constexpr size_t kNodeReadsAtOnce = 64;
constexpr size_t kLeastReadsAtOnce = 8;
// No read waits for a commit that has been in flight for this long.
constexpr Duration kStuckCommit = 1s;
constexpr Duration kLongestWaitForCommit = 10ms;
constexpr Duration kLongestWaitForState = 30s;

Error ExpiryIsNotCommitted() {
  return {Fault::kUnavailable, "a key's expiry cannot be committed while writing is paused"};
}

// Until then a commit may prove the read.
Instant WhenToAskHolders(const OwnershipProof& proof, const Job& read) {
  if (read.is_open_loop && proof.RoundsAreDear()) return proof.EndOfPatience();
  const Instant soon = Now() + kLongestWaitForCommit;
  return read.is_patient && proof.ExpectsCommitBy(soon) ? soon : Now();
}

}  // namespace

// A standby has only its entries. A primary that cannot write still shows no key past its deadline.
WallMs Executor::TimeForRead() {
  if (!IsPrimary()) return 0;
  return WhyNotWritable() ? clock_.Now() : clock_.Tick();
}

Task<> Executor::AwaitCommitsBefore(WallMs time_ms) {
  while (!uncommitted_.empty() && uncommitted_.front() < time_ms) {
    const Duration age = 1ms * (std::max(clock_.Now(), time_ms) - uncommitted_.front());
    if (age >= kStuckCommit) break;
    if (!co_await batch_ended_.WaitFor(kStuckCommit - age)) break;
  }
}

// Reads of large rows wait for memory on their threads, so they have a line of their own. So have
// jobs that could not be stopped at such a row.
Task<Position> Executor::Read(std::shared_ptr<Job> job) {
  std::optional<Position> position;
  if (job->brief()) position = co_await ReadIn(small_reads_, job);
  if (!position) position = co_await ReadIn(other_reads_, job);
  co_return position.value();
}

Task<std::optional<Position>> Executor::ReadIn(Credit& line, std::shared_ptr<Job> job) {
  const auto check_whole = [this](Position position) {
    // A copy with no entries is yet to be seeded, or was emptied for a new seed.
    const bool awaits_source = position == 0 && !directory_.state().settings.TakesWrites();
    if (awaits_source || !MayBeShown(directory_.state(), position)) {
      Fail(Fault::kUnavailable, "the log is being seeded");
    }
    const Term* term = directory_.state().history.At(position);
    if (term != nullptr && directory_.state().settings.followed.IsForeignTo({term->founder})) {
      Fail(Fault::kUnavailable, "the log lacks this cluster's data; run `harbor rejoin --reseed`");
    }
  };
  check_whole(entries_.last());
  const Instant give_up = Now() + kLongestWaitForState;
  ClusterClock& time = context_.cluster.clock();
  if (!time.agreed() && !WhyNotWritable()) co_await time.AwaitAgreed();
  const bool is_primary = IsPrimary();
  const WallMs clock_ms = TimeForRead();
  // A commit in flight has an earlier time, so it may use or renew a key that has expired since.
  // A read that can be stopped at such a key waits only if it meets one, by coming here again.
  const bool may_stop = &line == &small_reads_;
  if (!may_stop) co_await AwaitCommitsBefore(clock_ms);
  const Position last = entries_.last();
  // Every entry after `last` will be at least as new as this.
  const WallMs next_entry_ms = uncommitted_.empty() ? clock_ms : uncommitted_.front();
  // If a commit is to be the proof, the job runs meanwhile. Nothing of it is shown before.
  const uint64_t arrived = proof_.NextMoment();
  const Instant ask_at = WhenToAskHolders(proof_, *job);
  if (job->is_patient) proof_.NotePatientRead();
  if (ask_at <= Now()) co_await proof_.Prove();
  // A read may take a thread. Logs have their own lines, so one that cannot read holds up no other.
  line.SetLimit(std::max(kLeastReadsAtOnce, kNodeReadsAtOnce / context_.node->logs));
  Credit::Loan reading_now = co_await line.Take();
  auto snapshot = context_.unsure.Guard(co_await applier_.SnapshotFrom(last, give_up));
  const Applied at = snapshot->applied();
  // A seed may have begun meanwhile.
  check_whole(at.position);
  const WallMs settled_ms = std::max(next_entry_ms, at.time_ms);
  const auto [done, expiry_ms, told_ms] = co_await RunRead(
      job, std::move(snapshot), clock_.TimeForRead(at.position, clock_ms, is_primary),
      may_stop ? std::optional(settled_ms) : std::nullopt);
  if (!proof_.IsProvedAfter(arrived)) {
    reading_now.reset();
    co_await proof_.ProveAfter(arrived, ask_at);
  }
  context_.unsure.RequireTimeReached(expiry_ms, at.position);
  // A stuck commit may yet renew the key.
  if (expiry_ms > settled_ms) throw ExpiryIsNotCommitted();
  co_await ReachTime(expiry_ms);
  // As a write's reply does.
  Instant shown_at = clock_.WhenPassed(std::max(at.time_ms, expiry_ms));
  if (is_primary && told_ms != 0) shown_at = std::max(shown_at, clock_.WhenTickPassed(told_ms));
  if (is_primary && Now() < shown_at) co_await SleepUntil(shown_at);
  co_return done ? std::optional(at.position) : std::nullopt;
}

Task<> Executor::ReachTime(WallMs time_ms) {
  while (entries_.end().time_ms < time_ms) {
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
