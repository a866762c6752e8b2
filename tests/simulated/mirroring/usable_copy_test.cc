// A standby confirms entries only while a promotion would soon serve them.

#include <gtest/gtest.h>

#include <ranges>

#include "node/messages/log_messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

Plan PairWithTables() {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.sites[1].nodes = 9;
  plan.engine.buffer_bytes = 4 * kKiB;
  plan.engine.max_tables = 1000;
  return plan;
}

class UsableCopy : public testing::Test {
 protected:
  // Readers make the owner collect what has landed, which gives the landers room for more.
  void WriteAndReadFor(Duration time) {
    for (Duration spent{}; spent < time; spent += 200ms) {
      last_ = scenario_.Write();
      std::ignore = scenario_.Begin(dr_, scenario_.Owner(dr_), Scenario::Request::kReadAll);
      scenario_.RunFor(200ms);
    }
  }

  void ExpectNoConfirmations() {
    const Position before = last_;
    for (int step = 0; step < 75; ++step) {
      WriteAndReadFor(200ms);
      ASSERT_LE(scenario_.Watermark().value_or(0), before) << "at step " << step;
    }
  }

  // The owner holds no block of it, and so outlives its holders.
  Extent ATable() {
    for (int round = 0; round < 10; ++round) {
      scenario_.AwaitWatermark(scenario_.Write(100));
      scenario_.Checkpoint(dr_);
      const DirectoryState state = StateOf(scenario_, dr_);
      const NodeId owner = dr_.view().OwnerOf(Scenario::kLog).node;
      for (const auto& [name, file] : state.files) {
        if (file.extents.empty()) continue;
        const Extent extent = state.extents.at(file.extents.front());
        if (std::ranges::count(extent.holders, owner, &Holder::node) == 0) return extent;
      }
    }
    throw Violation("every table has a block on the owner");
  }

  Scenario scenario_{PairWithTables()};
  Site& dr_ = scenario_.dr();
  Position last_ = 0;
};

TEST_F(UsableCopy, ConfirmationsPauseWhileApplyingIsFarBehind) {
  WriteAndReadFor(2s);
  dr_.time_to_apply = 2s;
  WriteAndReadFor(8s);
  dr_.time_to_apply = 1min;
  WriteAndReadFor(8s);
  ExpectNoConfirmations();
  dr_.time_to_apply = {};
  scenario_.AwaitWatermark(last_);
  scenario_.Finish();
}

TEST_F(UsableCopy, ABacklogFromBeforeATakeoverCounts) {
  dr_.time_to_apply = 1min;
  WriteAndReadFor(3s);
  dr_.Boot(scenario_.Owner(dr_));
  WriteAndReadFor(8s);
  ExpectNoConfirmations();
  dr_.time_to_apply = {};
  scenario_.Finish();
}

TEST_F(UsableCopy, ABriefStallOfApplyingDelaysNoConfirmation) {
  WriteAndReadFor(2s);
  dr_.time_to_apply = 1min;
  for (int i = 0; i < 10; ++i) {
    WriteAndReadFor(200ms);
    EXPECT_GE(scenario_.Watermark(), last_);
  }
  dr_.time_to_apply = {};
  scenario_.Finish();
}

TEST_F(UsableCopy, NothingIsConfirmedOnceAStripeIsKnownToBeUnreadable) {
  const Extent extent = ATable();
  const Epoch epoch = dr_.view().OwnerOf(Scenario::kLog).epoch;
  for (const Holder& holder : extent.holders) {
    const Callee address = AnyoneAt(dr_.node(holder.node).machine.address());
    const DeleteCopies request{epoch, {holder.copy}};
    ASSERT_TRUE(scenario_.Attempt(dr_.admin().network().Call(address, request)).ok());
  }
  dr_.time_to_apply = 1min;  // So that the checkpoint which tries a rescue takes its time.
  scenario_.Write();
  const Callee owner = AnyoneAt(scenario_.Owner(dr_).machine.address());
  {
    const auto entered = dr_.admin().Enter();
    std::ignore = dr_.admin().network().Call(owner, ScrubLog{Scenario::kLog});
  }
  scenario_.Await("the scrub", [&] {
    const std::vector<uint64_t> by_lost = scenario_.Status(dr_).health.stripes_by_lost;
    return std::ranges::any_of(by_lost | std::views::drop(extent.code.m + 1), std::identity());
  });
  last_ = scenario_.Status(scenario_.primary()).last;
  ExpectNoConfirmations();
}

TEST_F(UsableCopy, NothingNewIsConfirmedWhileTooManyHoldersOfATableAreDown) {
  const Extent extent = ATable();
  for (const Holder& holder : extent.holders) {
    dr_.node(holder.node).machine.Crash();
  }
  WriteAndReadFor(3s);
  ExpectNoConfirmations();
  EXPECT_GT(scenario_.Watermark(), 0) << "what was confirmed is not lost";
  scenario_.Finish();
}

TEST_F(UsableCopy, NothingNewIsConfirmedWhileOneGrantedStreamCannotBeOpened) {
  WriteAndReadFor(3s);
  const std::vector<LogId> granted =
      scenario_.monitor().grants(dr_).GrantOf(Scenario::kLog).streams;
  ASSERT_EQ(granted.size(), 2);
  const LogId stream = granted.back();
  scenario_.intercept = [stream](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == FenceLog::kMethod &&
                                  Unpack<FenceLog>(message.request).copy.log == stream};
  };
  dr_.node(dr_.view().OwnerOf(stream).node).machine.Crash();
  WriteAndReadFor(6s);
  ExpectNoConfirmations();
  EXPECT_GT(scenario_.Watermark(), 0) << "what was confirmed is not lost";
  scenario_.Finish();
}

TEST_F(UsableCopy, AnHeirChecksWhatAnEarlierOwnerFoundUnreadable) {
  const Extent extent = ATable();
  const std::string name = fmt::format("/{}-{}.", Raw(extent.id.epoch), extent.id.serial);
  for (const Holder& holder : extent.holders) {
    sim::Drive& drive = dr_.node(holder.node).machine.drive();
    for (const auto& [path, size] : drive.Files()) {
      if (path.find(name) != std::string::npos) drive.FlipBit(path, size / 2);
    }
  }
  const ScrubLog scrub{Scenario::kLog};
  ASSERT_EQ(scenario_.Attempt(dr_.CallOwner(Scenario::kLog, scrub))->extents_unreadable, 1);
  EXPECT_EQ(StateOf(scenario_, dr_).suspects, std::vector{extent.id});
  dr_.Boot(scenario_.Owner(dr_));
  scenario_.Await("the heir's check", [&] { return FindLost(dr_, Scenario::kLog).has_value(); });
  last_ = scenario_.Status(scenario_.primary()).last;
  ExpectNoConfirmations();
}

}  // namespace
}  // namespace harbor::simulate
