// A commit proves only the reads that arrived before it began, wherever its owner is paused.

#include <gtest/gtest.h>

#include <set>

#include "core/runtime/promise.h"
#include "log/commit/collection.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr Duration kWriteGap = 4ms;

struct PatientRead final : Job {
  PatientRead() { is_patient = is_open_loop = true; }
  void Run(Transaction& data) override { data.Get("key"); }
  bool brief() const override { return true; }
};

Task<Position> ReadPatiently(std::shared_ptr<ServedLog> log) {
  co_return co_await log->Read(std::make_shared<PatientRead>()).Get();
}

// As a waiting HARBOR.WATERMARK does.
Task<Position> ConfirmPatiently(std::shared_ptr<ServedLog> log) {
  const std::optional<uint64_t> asked = log->ExpectProof();
  if (!asked) co_return co_await log->ConfirmLast();
  const Position last = log->committed();
  co_await log->AwaitProof(*asked);
  co_return last;
}

// The parameter says whether commits go to the log's own stripes, or to a lander.
class ReadProofs : public testing::TestWithParam<bool> {
 protected:
  static Plan MakeSite(Code code) {
    Plan plan = QuietSite(code, code.width() + 4);
    return GetParam() ? InOwnStripes(std::move(plan)) : plan;
  }

  // Leaves an owner that expects its next commit soon.
  struct Busy {
    explicit Busy(Code code = {2, 2}) : scenario(MakeSite(code)) {
      scenario.Write(3);
      scenario.RunFor(5s);
      owner = &scenario.Owner(site);
      served = owner->Find(Scenario::kLog);
      WriteSteadily(40);
    }

    void WriteSteadily(int count) {
      for (int i = 0; i < count; ++i) {
        Write();
        scenario.RunFor(kWriteGap);
      }
    }
    Future<Position> Write() { return scenario.Begin(site, *owner, Clients::Request::kBlindWrite); }
    Future<Position> Read() { return Start(reads, owner->machine.Call(ReadPatiently(served))); }
    Future<Position> Confirm() {
      return Start(reads, owner->machine.Call(ConfirmPatiently(served)));
    }

    // Writes, reads and asks for the log's end for a while. Yields the rounds for each question.
    double RoundsUnderLoad() {
      constexpr int kQuestions = 40;
      std::map<std::string, int> calls_to;
      int rounds = 0;
      scenario.intercept = [&](const Scenario::Message& message) {
        if (message.method == "blocks.vouch" && message.from.name == owner->name() &&
            message.reply == nullptr) {
          rounds = std::max(rounds, ++calls_to[message.to.name]);
        }
        return Scenario::Fate{};
      };
      for (int i = 0; i < kQuestions; ++i) {
        const Position committed = served->committed();
        const Future<Position> answer = i % 2 == 0 ? Read() : Confirm();
        for (int writes = 0; writes < 50 && !answer.ready(); ++writes) {
          WriteSteadily(1);
        }
        EXPECT_TRUE(answer.ready());
        EXPECT_GE(*scenario.Attempt(answer.Get()), committed);
      }
      scenario.intercept = nullptr;
      return static_cast<double>(rounds) / kQuestions;
    }
    void SlowDown(Duration latency, Duration sync_time) {
      scenario.world().fabric().within_site.latency = latency;
      for (Node& node : site.nodes()) {
        node.machine.drive().sync_time = sync_time;
      }
      RoundsUnderLoad();
    }

    Scenario scenario;
    Site& site = scenario.primary();
    Node* owner;
    std::shared_ptr<ServedLog> served;
    Scope reads;
  };
};

// A simulated thread is now and then 10 ms late, and a read waits no longer than that for a commit.
TEST_P(ReadProofs, OnABusyLogAskNoHolderUnlessACommitIsOverdue) {
  Busy busy;
  std::vector<std::pair<Instant, Future<Position>>> writes;  // Each follows a read.
  const auto is_overdue = [](const auto& write) {
    return !write.second.ready() && Now() >= write.first + 10ms;
  };
  size_t vouches = 0;
  std::set<Instant> excused_rounds;
  busy.scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method == "blocks.vouch" && message.from.name == busy.owner->name() &&
        message.reply == nullptr) {
      if (std::ranges::any_of(writes, is_overdue)) {
        excused_rounds.insert(Now());
      } else {
        ++vouches;
      }
    }
    return Scenario::Fate{};
  };
  std::vector<Future<Position>> reads;
  for (int i = 0; i < 20; ++i) {
    reads.push_back(busy.Read());
    writes.emplace_back(Now(), busy.Write());
    busy.scenario.RunFor(kWriteGap);
  }
  busy.WriteSteadily(2);
  for (const Future<Position>& read : reads) {
    ASSERT_TRUE(read.ready());
    EXPECT_TRUE(busy.scenario.Attempt(read.Get()).ok());
  }
  EXPECT_EQ(vouches, 0);
  EXPECT_LE(excused_rounds.size(), 2) << "commits are seldom overdue";

  // The writes end.
  const Future<Position> last = busy.Read();
  busy.scenario.RunFor(20ms);
  ASSERT_TRUE(last.ready());
  EXPECT_TRUE(busy.scenario.Attempt(last.Get()).ok());
  EXPECT_GT(vouches, 0);
  busy.scenario.Finish();
}

TEST_P(ReadProofs, AwaitSlowCommitsIfRoundsAreSlowAndWide) {
  Busy busy({10, 4});
  busy.SlowDown(/*latency=*/7ms, /*sync_time=*/1ms);
  EXPECT_LT(busy.RoundsUnderLoad(), 0.2);
  busy.scenario.Finish();
}

TEST_P(ReadProofs, AskAFewSlowHoldersForReadsButNotForWatermarks) {
  Busy busy;
  busy.SlowDown(/*latency=*/3ms, /*sync_time=*/5ms);
  EXPECT_NEAR(busy.RoundsUnderLoad(), 0.5, 0.1);
  busy.scenario.Finish();
}

TEST_P(ReadProofs, AskTheHoldersIfOnlyTheDisksAreSlow) {
  Busy busy;
  busy.SlowDown(/*latency=*/100us, /*sync_time=*/30ms);
  EXPECT_GT(busy.RoundsUnderLoad(), 0.9);
  busy.scenario.Finish();
}

TEST_P(ReadProofs, OfAFormerOwnerWithSlowCommitsShowNothingStale) {
  Busy busy({10, 4});
  busy.SlowDown(/*latency=*/7ms, /*sync_time=*/1ms);
  busy.owner->machine.Pause();
  busy.scenario.Await("an heir", [&] {
    const Node* heir = busy.site.Owner(Scenario::kLog);
    return heir != nullptr && heir != busy.owner;
  });
  busy.scenario.Write();
  const std::array late = {busy.Read(), busy.Confirm()};
  busy.owner->machine.Resume();
  for (const Future<Position>& answer : late) {
    EXPECT_FALSE(busy.scenario.Attempt(answer.Get()).ok());
  }
  busy.scenario.Finish();
}

// The owner hears only late that its last commit has succeeded.
TEST_P(ReadProofs, OfAnOwnerThatWasPausedInACommitShowNothingStale) {
  for (Duration into_commit = 0us; into_commit < 4ms; into_commit += 250us) {
    Busy busy;
    const Position before = busy.served->committed();
    const Future<Position> early = busy.Read();
    busy.Write();
    busy.scenario.RunFor(into_commit);
    busy.owner->machine.Pause();
    busy.scenario.Await("an heir", [&] {
      const Node* heir = busy.site.Owner(Scenario::kLog);
      return heir != nullptr && heir != busy.owner;
    });
    const Position acknowledged = busy.scenario.Write();
    const Future<Position> late = busy.Read();
    busy.Write();
    busy.owner->machine.Resume();

    Result<Position> stale = busy.scenario.Attempt(late.Get());
    EXPECT_FALSE(stale.ok()) << "it showed " << *stale << " after " << acknowledged;
    if (Result<Position> shown = busy.scenario.Attempt(early.Get()); shown.ok()) {
      EXPECT_GE(*shown, before);
    }
    busy.scenario.Finish();
  }
}

// Were its clock frozen, an owner could not tell this from the case above.
TEST_P(ReadProofs, AreNotGivenByACommitThatWasUnderWay) {
  Busy busy;
  busy.scenario.RunFor(1ms);
  bool has_begun = false;
  busy.scenario.intercept = [&](const Scenario::Message& message) {
    has_begun = has_begun || AppendsEntries(message);
    return Scenario::Fate{.lost = message.method == "blocks.vouch"};
  };
  const Future<Position> write = busy.Write();
  while (!has_begun) {
    busy.scenario.RunFor(10us);
  }
  const Future<Position> read = busy.Read();
  const Future<Position> end = busy.Confirm();
  ASSERT_FALSE(write.ready());
  busy.scenario.RunFor(100ms);
  ASSERT_TRUE(write.ready());
  EXPECT_FALSE(read.ready());
  EXPECT_FALSE(end.ready());
  busy.scenario.Finish();
}

// Batches that leave after the read never commit, but several from before it do.
TEST_P(ReadProofs, AreNotGivenByEarlierCommitsOnceALaterOneHasBegun) {
  if (GetParam()) GTEST_SKIP() << "a log's own stripes never overlap";
  Busy busy({10, 4});
  busy.SlowDown(/*latency=*/7ms, /*sync_time=*/1ms);
  const Position before = busy.served->committed();
  size_t sent_ahead = 0;
  busy.scenario.intercept = [&](const Scenario::Message& message) {
    if (message.from.name != busy.owner->name() || message.reply) return Scenario::Fate{};
    if (message.method == AppendPieces::kMethod) {
      for (const NewPiece& batch : Unpack<AppendPieces>(message.request).batches) {
        sent_ahead += batch.piece.sent_at_end.has_value();
      }
      return Scenario::Fate{.lost = true};
    }
    return Scenario::Fate{.lost = message.method == "blocks.vouch" || AppendsEntries(message)};
  };
  const Future<Position> read = busy.Read();
  const Future<Position> end = busy.Confirm();
  busy.WriteSteadily(25);
  ASSERT_GT(busy.served->committed(), before);
  ASSERT_GT(sent_ahead, 0);
  EXPECT_FALSE(read.ready());
  EXPECT_FALSE(end.ready());
  busy.scenario.Finish();
}

INSTANTIATE_TEST_SUITE_P(, ReadProofs, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
