#include "log/owner/filling.h"

#include "log/directory/borrowed_extents.h"

namespace harbor {
namespace {

constexpr Duration kReplayTimePerCall = 2s;
// Behind the mirror's commits and flushes.
constexpr CallOptions kBorrowing{Priority::kCompaction, 10s};

Task<std::vector<RunPtr>> Borrow(OpenLog& open_log, Position from, LogPoint fork) {
  const BorrowEntries request{ParentOf(open_log.id()), from, fork};
  co_return co_await RunsOf(co_await AskParent(open_log.context.cluster, request, kBorrowing));
}

// Fetches the next entries while it applies the last. Yields how many are left.
Task<uint64_t> ReplaySome(OpenLog& open_log, LogPoint fork) {
  const Instant until = Now() + kReplayTimePerCall;
  Position applied = (co_await open_log.applier.SnapshotFrom(0))->applied().position;
  HARBOR_CHECK(applied <= fork.position);
  Gather<std::vector<RunPtr>> fetching;
  if (applied < fork.position) fetching.Add(0, Borrow(open_log, applied + 1, fork));
  while (auto fetched = co_await fetching.Next()) {
    std::vector<RunPtr> runs = std::move(*fetched->result);
    applied = runs.back()->last;
    if (applied < fork.position && Now() < until) {
      fetching.Add(0, Borrow(open_log, applied + 1, fork));
    }
    co_await open_log.applier.ApplyBorrowed(std::move(runs));
  }
  co_return fork.position - applied;
}

}  // namespace

Task<> ForkIfNew(LogContext& context, Directory& directory) {
  const LogId log = context.claim.log();
  if (!IsBranchLog(log) || directory.state().fork) co_return;
  // It would answer nil for all its keys.
  if (directory.state().settings.TakesWrites()) {
    Fail(Fault::kRefused, "nothing is left of it; drop the branch");
  }
  auto loan = co_await Try(
      AskParent(context.cluster, BorrowFiles{ParentOf(log), BranchNumberOf(log)}, kBorrowing));
  if (loan.Is(Fault::kNotFound)) throw Error(Fault::kRefused, loan.error().what());
  // Otherwise, on the site that wrote the term, the log's time would jump to the present.
  loan->term.base = {};
  Edit edit{.seed = Seed{.copying = true, .ready_at = loan->fork.at.position}};
  if (loan->fork.at.position > 0) edit.history = History{{loan->term}};
  edit.fork = std::move(loan->fork);
  co_await directory.Commit(std::move(edit)).Get();
}

Task<uint64_t> Fill(OpenLog& open_log, FillBranchLog request) {
  const auto turn = co_await open_log.turn.Lock();
  const std::optional<LogPoint> fork = open_log.state().fork;
  if (!fork) Fail(Fault::kInvalid, "log {} is not a branch's", Raw(request.log));
  if (open_log.whole()) co_return 0;
  open_log.context.RequireWritable();
  if (const uint64_t left = co_await ReplaySome(open_log, *fork); left > 0) co_return left;

  co_await open_log.applier.PassTime({fork->position, request.time_ms});
  co_await open_log.applier.Flush();
  const Applied end = (co_await open_log.applier.SnapshotFrom(0))->applied();
  if (open_log.applier.flushed() != fork->position || end.time_ms < request.time_ms) {
    Fail(Fault::kUnavailable, "its state was opened again before all of it was stored");
  }
  HARBOR_CHECK(end.position == fork->position);
  const auto no_trimming = co_await open_log.trimmer.turn().Lock();
  Edit edit{.checkpoint = Checkpoint{end.position, end, open_log.context.cluster.clock().Steady()},
            .start_after = end,
            .seed = Seed{.ready_at = end.position}};
  co_await open_log.directory->Commit(std::move(edit)).Get();
  open_log.writer->StartAfter(end);
  co_return 0;
}

}  // namespace harbor
