#include "log/commit/committer.h"

#include <gtest/gtest.h>

#include "log/commit/commit_tick.h"
#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

class Committing : public testing::Test {
 protected:
  Committing() { rig_.options.commit_bytes = 1000; }

  void SetUp() override {
    context_ = rig_.Win();
    log_ = rig_.Open(*context_);
    committer_.emplace(*context_, log_->entries, log_->proof, turn_);
  }

  RunPtr NextRun(size_t bytes) {
    Bytes effects;
    Bytes entries;
    AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = Bytes(bytes, 'x')});
    AppendEntry(entries, 1, effects);
    return std::make_shared<const harbor::Run>(ParseRun(committer_->end().position + 1, entries));
  }

  // Notes where the log ended when the part's commit began.
  Future<> Add(const Committer::Place& place, RunPtr run) {
    const auto note = [this] { began_at_.push_back(log_->entries.last()); };
    return committer_->Add(place, {.run = std::move(run), .on_start = note});
  }

  Committer::Place Enter() { return rig_.world.Run(committer_->Enter()); }
  void RunUntilBegun(size_t parts) {
    while (began_at_.size() < parts) {
      rig_.world.Run(Pause(1us));
    }
  }

  LogRig rig_{{1, 2}, 4};
  std::unique_ptr<LogContext> context_;
  std::unique_ptr<OpenLog> log_;
  Mutex turn_;
  std::optional<Committer> committer_;
  std::vector<Position> began_at_;
  Scope scope_;
};

TEST_F(Committing, RunsAddedDuringACommitShareTheNext) {
  const auto place = Enter();
  Add(place, NextRun(10));
  RunUntilBegun(1);
  const Future<> second = Add(place, NextRun(10));
  const Future<> reader = Add(place, nullptr);
  const Future<> third = Add(place, NextRun(10));
  EXPECT_EQ(committer_->end().position, 3);
  rig_.world.Run(reader.Get());
  EXPECT_TRUE(second.ready() && third.ready() && committer_->idle());
  EXPECT_EQ(began_at_, (std::vector<Position>{0, 1, 1, 1}));
  EXPECT_EQ(log_->entries.last(), 3);
}

TEST_F(Committing, NoRunPassesOneThatIsStillBeingCompressed) {
  const auto place = Enter();
  Add(place, NextRun(kMiB));
  rig_.world.Run(Add(place, NextRun(10)).Get());
  const auto runs = rig_.world.Run(log_->entries.Read(1, 2 * kMiB, Priority::kRead));
  ASSERT_EQ(runs.size(), 2);
  EXPECT_GT(runs[0]->entries.size(), kMiB);
}

TEST_F(Committing, NobodyEntersWhileTheNextCommitIsFull) {
  const auto place = Enter();
  Add(place, NextRun(10));
  RunUntilBegun(1);
  Add(place, NextRun(1000));
  EXPECT_EQ(committer_->room(), 0);
  Enter();
  EXPECT_EQ(log_->entries.last(), 1);
  EXPECT_EQ(committer_->room(), 1000);
  rig_.world.Run(committer_->AwaitIdle());
}

TEST_F(Committing, WhoeverAsksForTheTurnGetsItBeforeMoreEnter) {
  auto place = Enter();
  EXPECT_EQ(Enter(), place);
  const auto other = Start(scope_, turn_.Lock());
  const auto next = Start(scope_, committer_->Enter());
  rig_.world.Run(Add(place, NextRun(10)).Get());
  EXPECT_FALSE(other.ready() || next.ready());
  place.reset();
  Mutex::Guard turn = rig_.world.Run(other.Get());
  EXPECT_FALSE(next.ready());
  turn.reset();
  EXPECT_TRUE(rig_.world.Run(next.Get()));
}

TEST_F(Committing, WorkWithNoRunFailsOnceAnotherOwnerServes) {
  const auto place = Enter();
  rig_.world.Run(Add(place, nullptr).Get());
  const auto later = rig_.Win();
  const auto successor = rig_.Open(*later);
  EXPECT_TRUE(rig_.world.Attempt(Add(place, nullptr).Get()).Is(Fault::kNotOwner));
}

// Each takes this long, and unless its clients await their replies, a job comes meanwhile.
void RunBatches(CommitTick& tick, int count, Duration commit, bool clients_wait = false) {
  for (int i = 0; i < count; ++i) {
    tick.NoteBatch(1);
    tick.NoteOverlap(!clients_wait);
    tick.NoteCommit(commit);
  }
}

TEST_F(Committing, LogsThatOverlapShareATickThatFollowsTheLoad) {
  CommitTick one(1ms);
  CommitTick other(1ms);
  EXPECT_LE(one.Due(1), Now());
  for (const auto& [commit, period] :
       {std::pair{300us, 1ms}, {600us, 2ms}, {2500us, 8ms}, {30'000us, 16ms}, {1300us, 4ms}}) {
    RunBatches(one, 200, commit);
    EXPECT_EQ(one.Period(), period);
  }
  RunBatches(one, 2, 1s);
  EXPECT_EQ(one.Period(), 4ms);

  rig_.world.Run(Pause(NextTick(4ms) - Now() + 100us));
  RunBatches(one, 1, 1300us);
  const Instant due = one.Due(1);
  EXPECT_GT(due, Now() + 3ms);
  EXPECT_EQ(one.Due(CommitTick::kEnoughBytes), Now() + 1ms);
  rig_.world.Run(Pause(2ms));
  RunBatches(other, 200, 1300us);
  EXPECT_EQ(other.Due(1), due);
}

TEST_F(Committing, TicksFallOnTheSitesTimeWheneverTheMachineBooted) {
  const auto load = std::make_shared<CommitTick::Load>();
  load->site_ahead = 3h + 1234us;
  CommitTick tick(1ms, load);
  RunBatches(tick, 200, 2500us);
  EXPECT_EQ((tick.Due(1).time_since_epoch() + load->site_ahead) % 8ms, 0s);
  EXPECT_LE(tick.Due(1), Now() + 8ms);
}

TEST_F(Committing, AJobThatItsSenderKeptForATickDoesNotWaitForTheNext) {
  CommitTick tick(1ms);
  RunBatches(tick, 200, 2500us);
  for (Instant due = tick.Due(1), end = due + 100ms; due < end; due += 8ms) {
    rig_.world.Run(Pause(due + 100us - Now()));
    tick.NoteKeptJob(due);
    EXPECT_EQ(tick.Due(1), due);
    tick.NoteBatch(1);
  }
}

TEST_F(Committing, AQuietLogKeepsTheTickOfItsBusyNode) {
  const auto load = std::make_shared<CommitTick::Load>();
  std::deque<CommitTick> logs;
  for (int i = 0; i < 10; ++i) {
    logs.emplace_back(1ms, load);
  }
  // Each sees a job during only one commit in ten.
  for (int round = 0; round < 50; ++round) {
    logs[round % 10].NoteOverlap(/*during_commit=*/true);
    const Instant due = logs[0].Due(1);
    for (CommitTick& log : logs) {
      EXPECT_EQ(log.Due(1), due);
    }
    rig_.world.Run(Pause(due - Now()));
    for (CommitTick& log : logs) {
      log.NoteBatch(1);
      log.NoteCommit(2500us);
    }
  }
  EXPECT_EQ(logs[3].Period(), 8ms);

  logs.back().SetCommitting(true);
  EXPECT_TRUE(logs[0].AnyIsCommitting());
  logs.pop_back();
  EXPECT_FALSE(logs[0].AnyIsCommitting());
}

TEST_F(Committing, LogsThatStartTogetherAfterALongCommitKeepTheTick) {
  const auto load = std::make_shared<CommitTick::Load>();
  std::deque<CommitTick> logs;
  RunBatches(logs.emplace_back(1ms, load), 200, 2500us);
  logs[0].NoteOverlap(/*during_commit=*/true);
  while (logs.size() < 10) {
    rig_.world.Run(Pause(logs.emplace_back(1ms, load).Due(1) - Now()));
  }
  for (CommitTick& log : logs) {
    log.NoteBatch(1);
    log.SetCommitting(true);
    EXPECT_TRUE(log.stretched());
  }
}

TEST_F(Committing, ClientsThatAwaitTheirRepliesSeldomGetALongTick) {
  CommitTick tick(1ms);
  int stretched = 0;
  for (int i = 0; i < 1000; ++i) {
    RunBatches(tick, 1, 5ms, /*clients_wait=*/true);
    stretched += tick.stretched() ? 1 : 0;
  }
  EXPECT_LT(stretched, 40);
  RunBatches(tick, 200, 5ms);
  EXPECT_EQ(tick.Period(), 16ms);
  EXPECT_TRUE(tick.awaits_tick());
  EXPECT_EQ(tick.FetchLead(), 0s);
  // Their rows are fetched while they wait, so their connections must be read sooner.
  tick.NoteFetch();
  EXPECT_EQ(tick.Period(), 16ms);
  EXPECT_TRUE(tick.awaits_tick());
  EXPECT_EQ(tick.FetchLead(), 4ms);
}

}  // namespace
}  // namespace harbor
