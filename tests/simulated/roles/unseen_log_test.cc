// A promotion while one log cannot be taken over, and has no mark to show that it was filled.

#include <gtest/gtest.h>

#include "log/format/formats.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kClosed{1};

Plan TwoLogs() {
  Plan plan = MakePlan();
  plan.logs = 2;
  plan.sites[1].ships_to.clear();
  return plan;
}

class UnseenLog : public testing::Test {
 protected:
  // Ends with every node of DR answering again.
  void PromoteWhileLosing(const std::function<bool(const Message&)>& is_lost) {
    scenario_.intercept = [is_lost](const Message& message) {
      return Fate{.lost = !message.reply && is_lost(message)};
    };
    dr_.BootStopped();
    std::ignore = scenario_.Attempt(user_.Promote(dr_, false));
    ASSERT_EQ(dr_.view().settings.role, Role::kPrimary);
    scenario_.Write(dr_);
    scenario_.intercept = nullptr;
  }

  void PromoteWhileItIsClosed() {
    dr_.Owner(kClosed)->machine.Crash();
    // A mark trails its log by seconds, and `recover` knows of none.
    auto pointer = UnpackMeta<Pointer>(dr_.etcd().Get(PointerKey(kClosed)).value);
    pointer.committed = 0;
    dr_.etcd().Apply({.put = {{PointerKey(kClosed), PackMeta(pointer)}}});
    PromoteWhileLosing([](const Message& message) {
      return message.method == FenceLog::kMethod &&
             Unpack<FenceLog>(message.request).copy.log == kClosed;
    });
  }

  void LoseThePrimary() {
    scenario_.world().fabric().Cut("primary", "dr");
    scenario_.RunFor(10s);
  }

  void ShipOnlyTheOtherLog() {
    scenario_.intercept = [](const Message& message) {
      return Fate{.lost = message.method == Batch::kMethod && !message.reply &&
                          Unpack<Batch>(message.request).route.log == kClosed};
    };
    scenario_.AwaitWatermark(scenario_.Write());
    scenario_.RunFor(10s);
    LoseThePrimary();
  }

  void ExpectErrorsUntilItIsGivenUp() {
    scenario_.RunFor(20s);
    EXPECT_FALSE(scenario_.Attempt(scenario_.clients().Send(dr_, kClosed, kReadAll)).ok());
    EXPECT_NE(scenario_.Describe().find("accept-loss --empty"), std::string::npos);
    const Owner owner = dr_.view().OwnerOf(kClosed);
    const auto accept = [&](AcceptedLoss loss) {
      const Callee node = AnyoneAt(dr_.node(owner.node).machine.address());
      return scenario_.Attempt(
          dr_.admin().network().Call(node, AcceptLoss{kClosed, owner.epoch, loss}));
    };
    EXPECT_TRUE(accept(AcceptedLoss::kTail).Is(Fault::kRefused));
    scenario_.Await("consent", [&] { return accept(AcceptedLoss::kWholeLog).ok(); });
    AwaitAnswer(scenario_, dr_, kClosed, kReadThenWrite);
    dr_.Owner(kClosed)->machine.Crash();
    AwaitAnswer(scenario_, dr_, kClosed, kReadThenWrite);
  }

  Scenario scenario_{TwoLogs()};
  Operator user_{scenario_};
  Site& dr_ = scenario_.dr();
};

TEST_F(UnseenLog, BlocksNoPromotionAndServesOnceItOpens) {
  const Position last = AwaitAnswer(scenario_, scenario_.primary(), kClosed, kReadThenWrite);
  AwaitMirrored(scenario_, scenario_.primary());
  LoseThePrimary();
  PromoteWhileItIsClosed();
  EXPECT_GT(AwaitAnswer(scenario_, dr_, kClosed, kReadThenWrite), last);
}

TEST_F(UnseenLog, ThatWasNeverFilledGivesErrors) {
  ShipOnlyTheOtherLog();
  PromoteWhileItIsClosed();
  ExpectErrorsUntilItIsGivenUp();
}

TEST_F(UnseenLog, ThatWasNeverFilledGivesErrorsThoughItWasOpen) {
  ShipOnlyTheOtherLog();
  PromoteWhileLosing([](const Message& message) {
    return message.method == DescribeLog::kMethod &&
           Unpack<DescribeLog>(message.request).log == kClosed;
  });
  ExpectErrorsUntilItIsGivenUp();
}

}  // namespace
}  // namespace harbor::simulate
