// A log whose streams are slow sends its next batch before the last one is committed.

#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

constexpr Duration kStreamCommit = 40ms;

class BatchesAhead : public StreamCommitTest {
 protected:
  // A write every 2 ms from now on, and streams that have long been slow.
  void StartBusy(Plan plan = WithSpareNodes(6), uint64_t seed = 1) {
    writers_.Cancel();
    plan.every_value_bytes = 100;
    fate_ = nullptr;
    Start(std::move(plan), seed);
    scenario_->intercept = [this](const Message& message) {
      Note(message);
      Fate fate = fate_ ? fate_(message) : Fate{};
      if (AppendsEntries(message) && LogOfBlocks(message) != kLog) fate.delay += kStreamCommit;
      return fate;
    };
    writers_.Spawn(KeepWriting());
    scenario_->RunFor(6s);
    sent_ = sent_ahead_ = 0;
  }

  // The next batch reaches no stream and no holder, but later ones land. Yields its first position.
  Position MakeAGap() {
    gap_ = 0;
    fate_ = [this](const Message& message) {
      if (AppendsEntries(message)) return Fate{.lost = LogOfBlocks(message) == kLog};
      if (message.reply != nullptr) return Fate{};
      for (const Piece& piece : PiecesOf(message)) {
        if (gap_ == 0) gap_ = piece.chunk.first;
        if (piece.chunk.first == gap_) return Fate{.lost = true};
      }
      return Fate{};
    };
    scenario_->Await("a receipt beyond the gap", [&] { return gap_ != 0 && confirmed_ > gap_; });
    scenario_->RunFor(20ms);
    EXPECT_EQ(site().ledger(kLog).shown(), gap_ - 1);
    return gap_;
  }

  void Calm() {
    writers_.Cancel();
    scenario_->intercept = nullptr;
  }

  static LogId LogOfBlocks(const Message& message) {
    return Unpack<AppendBlocks>(message.request).copy.log;
  }
  static std::vector<Piece> PiecesOf(const Message& message) {
    if (message.method != AppendPieces::kMethod) return {};
    std::vector<Piece> pieces;
    for (NewPiece& batch : Unpack<AppendPieces>(message.request).batches) {
      pieces.push_back(std::move(batch.piece));
    }
    return pieces;
  }

  std::function<Fate(const Message&)> fate_;
  size_t sent_ = 0;
  size_t sent_ahead_ = 0;
  size_t failed_writes_ = 0;

 private:
  void Note(const Message& message) {
    for (const Piece& piece : PiecesOf(message)) {
      if (message.reply == nullptr) {
        ++sent_;
        sent_ahead_ += piece.sent_at_end.has_value();
      } else if (message.reply->ok() && Unpack<Appended>(**message.reply).refused.empty()) {
        confirmed_ = piece.chunk.first;
      }
    }
  }

  Task<> Write() {
    failed_writes_ += !(co_await Try(scenario_->clients().Send(site(), kLog, kBlindWrite))).ok();
  }
  Task<> KeepWriting() {
    while (true) {
      writers_.Spawn(Write());
      co_await Sleep(2ms);
    }
  }

  Position gap_ = 0;
  Position confirmed_ = 0;  // Where the batch of the last receipt begins.
  Scope writers_;
};
INSTANTIATE_TEST_SUITE_P(Codes, BatchesAhead, BothCodes());

TEST_P(BatchesAhead, ALogSendsOneEvery24Ms) {
  StartBusy();
  scenario_->RunFor(100 * 24ms);
  EXPECT_NEAR(sent_ahead_, 100, 10);
  EXPECT_EQ(failed_writes_, 0);
  Calm();
  scenario_->Finish();
}

TEST_P(BatchesAhead, NoneIsSentUntilTheUpgradeIsFinal) {
  Plan plan = WithSpareNodes(6);
  plan.ceiling = FormatLevel::kSafeguards;
  StartBusy(std::move(plan));
  scenario_->RunFor(1s);
  EXPECT_GT(sent_, 5);
  EXPECT_EQ(sent_ahead_, 0);
}

TEST_P(BatchesAhead, AnHeirEndsAtAGapAndReportsNoLoss) {
  const std::map<std::string, std::function<void()>> faults{
      {"its owner", [&] { scenario_->Owner(site()).machine.LosePower(); }},
      {"its owner and its lander",
       [&] {
         scenario_->Owner(site()).machine.LosePower();
         LanderOf(streams_[0]).machine.LosePower();
       }},
      {"the site", [&] {
         CutAllPower();
         site().BootStopped();
       }}};
  for (const auto& [lost, strike] : faults) {
    SCOPED_TRACE(lost);
    StartBusy();
    const Position gap = MakeAGap();
    const size_t writes = Writes();
    Calm();
    strike();
    EXPECT_GE(scenario_->ReadAll(site()), gap - 1);
    EXPECT_EQ(Writes(), writes);
    scenario_->Finish();
  }
}

TEST_P(BatchesAhead, SoDoesOneThatServesOnlyReads) {
  StartBusy(WithSpareNodes(0));
  const Position gap = MakeAGap();
  Calm();
  scenario_->Owner(site()).machine.LosePower();
  EXPECT_EQ(scenario_->ReadAll(site()), gap - 1);
  EXPECT_FALSE(scenario_->Status(site()).writable);
  scenario_->Finish();
}

TEST_P(BatchesAhead, AStripeFillsTheGapAndNoWriteFails) {
  StartBusy();
  const Position gap = MakeAGap();
  fate_ = nullptr;
  scenario_->Await("the gap's stripe", [&] { return grants().StoredThrough(kLog) >= gap; });
  scenario_->RunFor(100ms);
  EXPECT_EQ(failed_writes_, 0);
  const Position shown = site().ledger(kLog).shown();
  EXPECT_GT(shown, gap);
  Calm();
  scenario_->Owner(site()).machine.LosePower();
  EXPECT_GE(scenario_->ReadAll(site()), shown);
  scenario_->Finish();
}

// The ledger and the monitor judge each answer, and each end of a grant.
TEST_P(BatchesAhead, LateAndLostBatchesBesideEachChangeOfOwnerOrGrant) {
  const std::vector<std::function<void()>> changes{
      [&] { site().SetDuty(scenario_->Owner(site()), Duty::kDraining); },
      [&] { site().SetDuty(LanderOf(streams_[0]), Duty::kDraining); },
      [&] { LanderOf(streams_[0]).machine.Pause(); },
      [&] { site().ChangeSettings([](Settings&) {}); },
      [&] { scenario_->Owner(site()).machine.Crash(); },
      [&] { scenario_->Owner(site()).machine.Pause(); }};
  for (uint64_t seed = 0; seed < 2 * changes.size(); ++seed) {
    SCOPED_TRACE(seed);
    StartBusy(WithSpareNodes(6), seed + 1);
    scenario_->clients().Start(10ms);
    // A lander that has left a call unanswered is soon avoided, so losses begin only just before.
    const Instant change_at = Now() + 500ms;
    fate_ = [&rng = scenario_->rng(), &world = scenario_->world(),
             change_at](const Message& message) {
      if (message.method != AppendPieces::kMethod) return Fate{};
      const bool may_lose = world.scheduler().now() >= change_at - 100ms;
      return Fate{may_lose && rng.Chance(0.2), rng.Chance(0.2) ? rng.Between(0us, 150'000us) : 0us};
    };
    scenario_->RunFor(change_at - Now());
    EXPECT_GT(sent_ahead_, 10);
    changes[seed % changes.size()]();
    scenario_->RunFor(1500ms);
    for (Node& node : site().nodes()) {
      node.machine.Resume();
    }
    scenario_->RunFor(500ms);
    Calm();
    scenario_->clients().Stop();
    CutAllPower();
    scenario_->Finish();
  }
}

// An heir asks no stream about a grant that has ended, so those batches need a stripe.
TEST_P(BatchesAhead, AReceiptThatComesAfterItsGrantHasEndedDoesNotCount) {
  StartBusy();
  const GrantId grant = grants().GrantOf(kLog).id;
  size_t late_receipts = 0;
  fate_ = [&](const Message& message) {
    if (message.reply == nullptr || !message.reply->ok()) return Fate{};
    for (const Piece& piece : PiecesOf(message)) {
      late_receipts += piece.grant == grant && grants().GrantOf(kLog).id != grant;
    }
    return Fate{};
  };
  Node& owner = scenario_->Owner(site());
  site().SetDuty(owner, Duty::kDraining);
  AwaitHeirOf(owner);
  EXPECT_GT(late_receipts, 0);
  Calm();
  CutAllPower();
  scenario_->Finish();
}

TEST_P(BatchesAhead, ADisasterAtTheMomentOfAReplyLosesNothing) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Plan plan = SlowToStore(MakePlan());
    plan.sites[0].code = GetParam();
    plan.sites[0].nodes = GetParam().width() + 3;
    StartBusy(std::move(plan), seed);
    fate_ = nullptr;
    scenario_->RunFor(100ms + seed * 16ms);
    ASSERT_GT(sent_ahead_, 0);
    const Ledger& ledger = site().ledger(kLog);
    const Position before = ledger.shown();
    ASSERT_TRUE(scenario_->RunUntil([&] { return ledger.shown() > before; }, 1s));
    const Position last = ledger.shown();
    CutAllPower();
    Calm();
    scenario_->RunFor(200ms);
    EXPECT_GE(scenario_->ReadAll(scenario_->dr()), last) << "seed " << seed;
    scenario_->Finish();
  }
}

}  // namespace
}  // namespace harbor::simulate
