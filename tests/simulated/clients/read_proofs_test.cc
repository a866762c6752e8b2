// A commit proves only the reads that arrived before it began, wherever its owner is paused.

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr Duration kWriteGap = 4ms;

struct PatientRead final : Job {
  PatientRead() { is_patient = true; }
  void Run(Transaction& data) override { data.Get("key"); }
  bool brief() const override { return true; }
};

Task<Position> ReadPatiently(std::shared_ptr<ServedLog> log) {
  co_return co_await log->Read(std::make_shared<PatientRead>()).Get();
}

// The parameter says whether commits go to the log's own stripes, or to a lander.
class ReadProofs : public testing::TestWithParam<bool> {
 protected:
  static Plan MakeSite() {
    Plan plan = QuietSite({2, 2}, 8);
    return GetParam() ? InOwnStripes(std::move(plan)) : plan;
  }

  // Leaves an owner that expects its next commit soon.
  struct Busy {
    Busy() {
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

    Scenario scenario{MakeSite()};
    Site& site = scenario.primary();
    Node* owner;
    std::shared_ptr<ServedLog> served;
    Scope reads;
  };
};

TEST_P(ReadProofs, OnABusyLogAskNoHolder) {
  Busy busy;
  size_t vouches = 0;
  busy.scenario.intercept = [&](const Scenario::Message& message) {
    vouches += message.method == "blocks.vouch" && message.from.name == busy.owner->name();
    return Scenario::Fate{};
  };
  std::vector<Future<Position>> reads;
  for (int i = 0; i < 20; ++i) {
    reads.push_back(busy.Read());
    busy.WriteSteadily(1);
  }
  busy.WriteSteadily(2);
  for (const Future<Position>& read : reads) {
    ASSERT_TRUE(read.ready());
    EXPECT_TRUE(busy.scenario.Attempt(read.Get()).ok());
  }
  EXPECT_EQ(vouches, 0);

  // The writes end.
  const Future<Position> last = busy.Read();
  busy.scenario.RunFor(20ms);
  ASSERT_TRUE(last.ready());
  EXPECT_TRUE(busy.scenario.Attempt(last.Get()).ok());
  EXPECT_GT(vouches, 0);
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
  ASSERT_FALSE(write.ready());
  busy.scenario.RunFor(100ms);
  ASSERT_TRUE(write.ready());
  EXPECT_FALSE(read.ready());
  busy.scenario.Finish();
}

INSTANTIATE_TEST_SUITE_P(, ReadProofs, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
