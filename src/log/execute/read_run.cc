#include "log/execute/read_run.h"

#include "core/runtime/future.h"
#include "log/state/large_rows.h"

namespace harbor {
namespace {

constexpr size_t kMostLoopBytes = 16 * kKiB;  // Of input.
constexpr size_t kMostLoopHints = 128;

bool RunUnlessStopped(Job& job, Reading& reading) try {
  job.Run(reading.transaction());
  return true;
} catch (const NeedsThread&) {
  return false;
}

bool RunOnThread(Job& job, Reading& reading, bool may_stop) try {
  const LargeRowTurn turn(may_stop);
  reading.SetOnLoop(nullptr);
  PrefetchFor(job, reading.transaction());
  return RunUnlessStopped(job, reading);
} catch (const NeedsThread&) {
  return false;
}

// Null if a thread must fetch them.
Task<std::shared_ptr<const Prefetched>> FetchOnLoop(const Job& job, const Snapshot& snapshot) {
  if (job.input_bytes() > kMostLoopBytes) co_return nullptr;
  std::vector<ReadHint> hints;
  job.Foresee(hints);
  if (hints.empty() || hints.size() > kMostLoopHints) co_return nullptr;
  const auto rows = std::make_shared<Prefetched>();
  const bool has_all = co_await rows->FetchOnLoop(snapshot, hints, /*may_have_hashes=*/true);
  co_return has_all ? rows : nullptr;
}

}  // namespace

Task<ReadOutcome> RunRead(std::shared_ptr<Job> job, std::shared_ptr<const Snapshot> snapshot,
                          LogTime time, std::optional<WallMs> stop_after_ms) {
  const bool may_stop = stop_after_ms.has_value();
  std::shared_ptr<const Prefetched> rows;
  if (may_stop) rows = co_await FetchOnLoop(*job, *snapshot);
  std::shared_ptr<Reading> reading =
      Reading::Create(std::move(snapshot), std::move(time), stop_after_ms);
  const auto outcome = [](const Reading& read, bool done) {
    return ReadOutcome{done, read.latest_expiry_seen(), read.time_told()};
  };
  if (rows) {
    reading->SetOnLoop(std::move(rows));
    if (RunUnlessStopped(*job, *reading)) co_return outcome(*reading, true);
  }
  // The thread frees the rows that it has fetched.
  auto run = [job, reading = std::move(reading), may_stop, outcome]() mutable {
    const std::shared_ptr<Reading> own = std::move(reading);
    return outcome(*own, RunOnThread(*job, *own, may_stop));
  };
  co_return co_await BlockingOnTables(std::move(run));
}

}  // namespace harbor
