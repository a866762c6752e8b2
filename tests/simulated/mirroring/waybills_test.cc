// A primary's lander ships what it has committed. Each race here could fork the standby.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "node/host/log_host.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;
constexpr LogId kLog = Scenario::kLog;

// The parameter says whether landers ship everything, or only what an owner is late with.
class WaybillsTest : public testing::TestWithParam<bool> {
 protected:
  static Plan PlanFor(bool ships_all) {
    Plan plan = MakePlan();
    plan.sites[0].nodes = 9;
    plan.every_value_bytes = 100;
    plan.expiring_share = 0;
    plan.options.open_log.landing_bytes = 32 * kKiB;
    plan.options.open_log.heartbeat_interval = 24h;
    plan.options.mirror.lander_ships = ships_all;
    plan.options.mirror.lander_rescues = !ships_all;
    return plan;
  }

  // Until both landers of the primary are connected, and the log has stored all that it has.
  WaybillsTest() {
    pair_.Write();
    pair_.RunFor(5s);
    for (int i = 0; i < 10; ++i) {
      pair_.AwaitWatermark(before_ = pair_.Write());
      pair_.RunFor(250ms);
    }
    pair_.Await("stored entries", [&] { return grants().StoredThrough(kLog) == before_; });
    pair_.AwaitWatermark(before_ = pair_.Write());
    pair_.Await("stored entries", [&] { return grants().StoredThrough(kLog) == before_; });
    owner_ = &pair_.Owner(site());
    streams_ = grants().GrantOf(kLog).streams;
  }

  Site& site() { return pair_.primary(); }
  GrantWatch& grants() { return pair_.monitor().grants(site()); }
  Node& LanderOf(LogId stream) { return site().node(site().view().OwnerOf(stream).node); }
  LogHost& Host() { return dynamic_cast<LogHost&>(owner_->core->logs()); }
  void BeginWrite() { pair_.Begin(site(), *owner_, Scenario::Request::kBlindWrite); }
  void AwaitHeir() {
    pair_.Await("an heir", [&] { return site().Owner(kLog) && site().Owner(kLog) != owner_; });
  }

  static bool IsReceiptOfStream(const Message& message) {
    return message.method == AppendPieces::kMethod && message.reply != nullptr;
  }
  static bool Stores(const Message& message, bool in_stream) {
    return AppendsEntries(message) && message.to.site == "primary" &&
           IsLandingStream(Unpack<AppendBlocks>(message.request).copy.log) == in_stream;
  }

  // The standby then has a write that the owner can neither show nor store.
  void PutStandbyAhead(const std::function<void()>& once_sent = [] {}) {
    pair_.intercept = [](const Message& message) {
      return Fate{.lost = IsReceiptOfStream(message) || Stores(message, /*in_stream=*/false)};
    };
    BeginWrite();
    pair_.RunFor(1ms);
    once_sent();
    pair_.RunFor(150ms);
    ASSERT_EQ(pair_.ReadAll(pair_.dr()), before_ + 1);
    ASSERT_EQ(pair_.Status(site()).last, before_);
  }
  void ExpectHeirHasTheWrite() {
    owner_->machine.LosePower();
    pair_.intercept = nullptr;
    AwaitHeir();
    EXPECT_GE(pair_.Write(), before_ + 2);
    pair_.Finish();
  }

  Scenario pair_{PlanFor(GetParam())};
  Position before_ = 0;
  Node* owner_ = nullptr;
  std::vector<LogId> streams_;
};

TEST_P(WaybillsTest, AnOwnerThatStopsAtItsReplyStrandsNothing) {
  pair_.intercept = [this](const Message& message) {
    return Fate{.lost = ShipsEntries(message) && message.from.name == owner_->name()};
  };
  const Position last = *pair_.TryOnce(site(), Scenario::Request::kBlindWrite);
  owner_->machine.Pause();
  pair_.RunFor(80ms);
  EXPECT_EQ(pair_.ReadAll(pair_.dr()), last);
  owner_->machine.Resume();
  pair_.Finish();
}

TEST_P(WaybillsTest, AGrantEndsOnlyOnceItsBilledBatchIsStored) {
  // Before the owner gives up on its landers, and begins to store the batch itself.
  PutStandbyAhead([this] {
    const auto entered = owner_->machine.Enter();
    Host().Get(kLog).open_log.landed.PrepareToLeave();
  });
  ExpectHeirHasTheWrite();
}

TEST_P(WaybillsTest, AnOwnerThatStopsCallsNoSuchGrantSpent) {
  PutStandbyAhead();
  std::ignore = pair_.Attempt(owner_->machine.Call(Host().Stop()));
  ExpectHeirHasTheWrite();
}

TEST_P(WaybillsTest, NoReadLacksWhatTheStandbyHasShown) {
  PutStandbyAhead();
  for (const auto request : {Scenario::Request::kReadAll, Scenario::Request::kConfirmLast}) {
    Result<Position> read = pair_.TryOnce(site(), request);
    EXPECT_TRUE(!read.ok() || *read > before_);
  }
  pair_.Finish();
}

TEST_P(WaybillsTest, AProbeTakesTheBilledBatchForNoFork) {
  PutStandbyAhead();
  {
    const auto entered = owner_->machine.Enter();
    Host().Get(kLog).mirror.Forget("dr");
  }
  for (const Instant end = Now() + 12s; Now() < end; pair_.RunFor(20ms)) {
    ASSERT_NE(pair_.Status(site()).peers["dr"].obstacle, Obstacle::kFork);
  }
  pair_.Finish();
}

TEST_P(WaybillsTest, ABatchWhoseGrantAnHeirClosedDuringItsCommitIsNotShipped) {
  // The heir's batches are lost, so the standby's grant stays open.
  pair_.intercept = [](const Message& message) {
    return Fate{.lost = message.method == Batch::kMethod,
                .delay = Stores(message, /*in_stream=*/true) ? 250ms : 0ms};
  };
  BeginWrite();
  pair_.RunFor(2ms);
  owner_->machine.Crash();
  AwaitHeir();
  pair_.Write(2);
  pair_.RunFor(2s);
  EXPECT_EQ(pair_.ReadAll(pair_.dr()), before_);
  pair_.Finish();
}

TEST_P(WaybillsTest, AStreamsHeirShipsNothingThatItFinds) {
  pair_.intercept = [](const Message& message) { return Fate{.lost = ShipsEntries(message)}; };
  const Position last = pair_.Write();
  owner_->machine.LosePower();
  for (const LogId stream : streams_) {
    LanderOf(stream).machine.LosePower();
  }
  pair_.intercept = [](const Message& message) {
    return Fate{.lost = message.method == Batch::kMethod};
  };
  AwaitHeir();
  pair_.RunFor(1s);
  EXPECT_EQ(pair_.ReadAll(pair_.dr()), before_);
  EXPECT_GE(pair_.ReadAll(site()), last);
  pair_.Finish();
}

TEST_P(WaybillsTest, BothLandersAndTheOwnerMayShipTheSameEntries) {
  std::set<std::string> senders;
  pair_.intercept = [&](const Message& message) {
    if (ShipsEntries(message)) senders.insert(message.from.name);
    return Fate{.lost = IsReceiptOfStream(message) || message.method == Deliveries::kMethod};
  };
  for (int i = 0; i < 6; ++i) {
    pair_.AwaitWatermark(pair_.Write());
    pair_.RunFor(2500ms);
  }
  EXPECT_EQ(senders.size(), 3);
  pair_.Finish();
}

// The simulator checks each watermark against the standby's disks.
TEST_P(WaybillsTest, WhatLandedBeyondAGapCountsForNothingOnceTheStandbyRevokes) {
  pair_.intercept = [this](const Message& message) {
    const bool is_first = message.method == Land::kMethod && FirstLandingIn(message) == before_ + 1;
    return Fate{.lost = is_first};
  };
  pair_.Write();
  const Position last = pair_.Write();
  owner_->machine.Pause();
  pair_.RunFor(80ms);
  pair_.dr().ChangeSettings([](Settings&) {});
  pair_.RunFor(100ms);
  owner_->machine.Resume();
  pair_.AwaitWatermark(last);
  EXPECT_GE(pair_.ReadAll(pair_.dr()), last);
  pair_.Finish();
}

INSTANTIATE_TEST_SUITE_P(Forms, WaybillsTest, testing::Bool());

}  // namespace
}  // namespace harbor::simulate
