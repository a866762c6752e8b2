// A watermark or a grant ends with its grounds.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "mirror/loss/loss_notice.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;
constexpr LogId kFirstStream{kFirstLandingStream};

Plan QuietPair(Topology topology = Topology::kPair) {
  Plan plan = MakePlan(topology);
  plan.sites[1].nodes = 12;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = kMiB;
  return plan;
}

class Confirmation : public testing::Test {
 protected:
  explicit Confirmation(Plan plan = QuietPair()) : scenario_(std::move(plan)) {
    while (LandedOf(5) < 5) {
    }
    scenario_.RunFor(2s);
  }

  // Makes so many writes, and yields how many batches landers took.
  size_t LandedOf(size_t writes) {
    size_t landed = 0;
    scenario_.intercept = [&landed](const Message& message) {
      landed += message.method == Land::kMethod && message.reply != nullptr && message.reply->ok();
      return Fate{};
    };
    for (size_t i = 0; i < writes; ++i) {
      scenario_.AwaitWatermark(scenario_.Write());
    }
    scenario_.intercept = nullptr;
    return landed;
  }

  // All holders lose its open extent, and then its owner restarts. Yields its heir's status.
  LogStatus LoseEndOf(LogId log) {
    const Extent open = *scenario_.Attempt(ReadDirectory(dr_, log))->state.open;
    Node& owner = *dr_.Owner(log);
    const Epoch epoch = dr_.view().OwnerOf(log).epoch;
    for (const Holder& holder : open.holders) {
      const Callee address = AnyoneAt(dr_.node(holder.node).machine.address());
      const DeleteCopies request{epoch, {holder.copy}};
      EXPECT_TRUE(scenario_.Attempt(dr_.admin().network().Call(address, request)).ok());
    }
    dr_.Boot(owner);
    LogStatus lost;
    scenario_.Await("the loss", [&] {
      const Node& heir = dr_.node(dr_.view().OwnerOf(log).node);
      if (heir.core == nullptr) return false;
      const auto entered = heir.machine.Enter();
      const NodeStatus status = heir.core->Status();
      for (const LogStatus& one : IsLandingStream(log) ? status.streams : status.logs) {
        if (one.id == log) lost = one;
      }
      return lost.has_lost;
    });
    return lost;
  }

  void ExpectNoConfirmations() {
    scenario_.RunFor(300ms);
    for (int i = 0; i < 20; ++i) {
      const Position last = scenario_.Write();
      scenario_.RunFor(200ms);
      ASSERT_LT(scenario_.Watermark(), last);
    }
    scenario_.RunFor(10s);
    EXPECT_EQ(scenario_.Watermark(), std::nullopt);
  }

  Scenario scenario_;
  Operator user_{scenario_};
  Site& primary_ = scenario_.primary();
  Site& dr_ = scenario_.dr();
};

TEST_F(Confirmation, APromotedLogCountsNoPeerFromBefore) {
  scenario_.Await("a watermark of the source", [&] {
    return scenario_.Status(dr_).peers["primary"].watermark == scenario_.Status(dr_).last;
  });
  for (Node& node : primary_.nodes()) {
    primary_.Destroy(node);
  }
  user_.Complete("promote", [&] { return user_.Promote(dr_, false); });
  EXPECT_EQ(scenario_.Owner(dr_).Find(kLog)->Watermark("primary"), std::nullopt);
}

TEST_F(Confirmation, AnOutrankedLogShowsNoWatermarkFromBefore) {
  scenario_.AwaitWatermark(scenario_.Write());
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = message.from.site == "primary" && message.to.site == "dr" &&
                        message.method.starts_with("mirror.") && message.reply == nullptr};
  };
  user_.Complete("promote", [&] { return user_.Promote(dr_, false); });
  scenario_.Await("the news", [&] { return scenario_.Status(primary_).role == Role::kDeposed; });
  EXPECT_EQ(scenario_.Status(primary_).peers["dr"].watermark, std::nullopt);
}

TEST_F(Confirmation, APeerThatTurnsOutToBeAForkCountsNoLonger) {
  scenario_.intercept = [](const Message& message) {
    if (message.method == Probe::kMethod && message.from.site == "dr" && message.reply != nullptr) {
      auto sink = Unpack<SinkState>(**message.reply);
      sink.last_term.id = TermId{2};
      sink.has_source_last = false;
      *message.reply = Pack(sink);
    }
    return Fate{};
  };
  scenario_.Await("the fork", [&] {
    return scenario_.Status(primary_).peers["dr"].obstacle == Obstacle::kFork;
  });
  EXPECT_EQ(scenario_.Watermark(), std::nullopt);
}

TEST_F(Confirmation, NoneComesForALogThatHasLostItsEnd) {
  LoseEndOf(kLog);
  ExpectNoConfirmations();
}

TEST_F(Confirmation, NoneIsShownOnceTheLossIsFound) {
  // As for a source whose next call is not yet due.
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = CrossesLink(message) && message.from.site == "primary"};
  };
  LoseEndOf(kLog);
  scenario_.RunFor(1s);
  EXPECT_EQ(scenario_.Watermark(), std::nullopt);
}

TEST_F(Confirmation, NoneIsShownOnceTheLossIsAccepted) {
  // The same, but the first notice is lost too.
  bool is_cut = true;
  scenario_.intercept = [&is_cut](const Message& message) {
    const bool is_missed = is_cut && message.method == LossNotice::kMethod;
    return Fate{.lost = is_missed || (CrossesLink(message) && message.from.site == "primary")};
  };
  const LogStatus lost = LoseEndOf(kLog);
  scenario_.RunFor(1s);
  is_cut = false;
  ASSERT_NE(scenario_.Watermark(), std::nullopt);
  dr_.ledger(kLog).AllowGoingBack();
  const Callee heir = AnyoneAt(dr_.node(dr_.view().OwnerOf(kLog).node).machine.address());
  const AcceptLoss accept{kLog, lost.epoch, AcceptedLoss::kWholeLog};
  std::ignore = scenario_.Attempt(dr_.admin().network().Call(heir, accept));
  EXPECT_EQ(scenario_.Watermark(), std::nullopt);
}

TEST_F(Confirmation, AStandbyThatIsGettingLostEntriesAgainNeedsForce) {
  scenario_.monitor().AllowGoingBack(dr_);
  dr_.ledger(kLog).AllowGoingBack();
  const auto objection = [this] {
    Console console(dr_);
    return scenario_.Attempt(Promote(console, {.dry_run = true}))->may_lack;
  };
  const auto lose_entries = [](const Message& message) {
    return Fate{.lost = ShipsEntries(message)};
  };
  dr_.Boot(scenario_.Owner(dr_));
  const Position confirmed = scenario_.Write();
  scenario_.AwaitWatermark(confirmed);
  scenario_.RunFor(2s);
  scenario_.intercept = lose_entries;
  LoseEndOf(kLog);
  ASSERT_LT(*Accept(scenario_, dr_, kLog, AcceptedLoss::kTail), confirmed);
  scenario_.RunFor(3s);
  EXPECT_NE(objection().find("has not caught up"), std::string::npos);

  scenario_.intercept = nullptr;
  AwaitMirrored(scenario_, scenario_.primary());
  scenario_.intercept = lose_entries;
  scenario_.Write(3);
  dr_.Boot(scenario_.Owner(dr_));
  scenario_.RunFor(10s);
  EXPECT_EQ(objection(), "") << "now it only lags";
}

class ConfirmationByTwo : public Confirmation {
 protected:
  ConfirmationByTwo() : Confirmation(QuietPair(Topology::kFanOut)) {}
};

TEST_F(ConfirmationByTwo, OneThatAcceptsALossWhileCutOffNeedsForce) {
  dr_.ledger(kLog).AllowGoingBack();
  dr_.Boot(scenario_.Owner(dr_));
  const Position confirmed = scenario_.Write();
  scenario_.AwaitWatermark(confirmed);
  scenario_.RunFor(2s);
  scenario_.world().fabric().Cut("primary", "dr");
  scenario_.intercept = [](const Message& message) { return Fate{.lost = ShipsEntries(message)}; };
  LoseEndOf(kLog);
  ASSERT_LT(*Accept(scenario_, dr_, kLog, AcceptedLoss::kTail), confirmed);
  Console console(dr_);
  EXPECT_NE(scenario_.Attempt(Promote(console, {.dry_run = true}))->may_lack, "");
}

class ConfirmationAfterAnUpgrade : public Confirmation {
 protected:
  ConfirmationAfterAnUpgrade() : Confirmation(BelowFloor()) {
    for (Site& site : scenario_.sites()) {
      StopAndUpgrade(site);
    }
    scenario_.RunFor(15s);
  }

  static Plan BelowFloor() {
    Plan plan = QuietPair(Topology::kFanOut);
    plan.ceiling = kBelowFloor;
    return plan;
  }
};

TEST_F(ConfirmationAfterAnUpgrade, AStandbyThatIsGettingLostEntriesAgainNeedsForce) {
  scenario_.monitor().AllowGoingBack(dr_);
  dr_.ledger(kLog).AllowGoingBack();
  dr_.Boot(scenario_.Owner(dr_));
  const Position confirmed = scenario_.Write();
  scenario_.AwaitWatermark(confirmed);
  scenario_.RunFor(2s);
  scenario_.intercept = [](const Message& message) { return Fate{.lost = ShipsEntries(message)}; };
  LoseEndOf(kLog);
  ASSERT_LT(*Accept(scenario_, dr_, kLog, AcceptedLoss::kTail), confirmed);
  scenario_.RunFor(3s);
  Console console(dr_);
  const std::string objection = scenario_.Attempt(Promote(console, {.dry_run = true}))->may_lack;
  EXPECT_NE(objection, "");
}

TEST(IdleRelay, ShowsNoWatermarkThatAConsistentPromotionHasDropped) {
  Plan plan = MakePlan(Topology::kChain);
  plan.logs = 2;
  plan.options.open_log.heartbeat_interval = plan.options.open_log.retention = 24h;
  Scenario scenario(plan);
  Site& far = scenario.site("far");
  AwaitMirrored(scenario, scenario.primary());
  scenario.RunFor(1s);
  const Position last = scenario.Write(3);
  const auto at_relay = [&] { return scenario.Status(scenario.dr()).peers["far"].watermark; };
  scenario.Await("the relay's watermark", [&] { return at_relay() == last; });
  // As if the relay's next call were not yet due.
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = CrossesLink(message) && message.to.site == "far"};
  };
  Operator user(scenario);
  user.SetFarApart();
  user.Complete("promote", [&] { return user.Promote(far, /*consistent=*/true); });
  EXPECT_EQ(at_relay(), std::nullopt);
}

TEST_F(Confirmation, NoneComesBeyondWhatALandingStreamHasLost) {
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = message.method == Remind::kMethod};
  };
  scenario_.AwaitWatermark(scenario_.Write(3));
  scenario_.RunFor(1s);
  const LogStatus lost = LoseEndOf(kFirstStream);
  scenario_.intercept = nullptr;
  scenario_.monitor().AllowGoingBack(dr_);
  dr_.ledger(kLog).AllowGoingBack();
  scenario_.RunFor(300ms);
  const Position meanwhile = scenario_.Write();
  scenario_.RunFor(300ms);
  EXPECT_LT(scenario_.Watermark(), meanwhile);

  const Callee heir = AnyoneAt(dr_.node(dr_.view().OwnerOf(kFirstStream).node).machine.address());
  const AcceptLoss accept{kFirstStream, lost.epoch, AcceptedLoss::kWholeLog};
  std::ignore = scenario_.Attempt(dr_.admin().network().Call(heir, accept));
  scenario_.Await("the stream", [&] { return dr_.Owner(kFirstStream) != nullptr; });
  const Position last = scenario_.Write();
  scenario_.AwaitWatermark(last);
  EXPECT_GE(scenario_.ReadAll(dr_), last);
  EXPECT_GT(LandedOf(30), 0);
}

// It may be waiting for disks that will turn out to be gone.
TEST_F(Confirmation, LandersAloneAreNotBelievedForLong) {
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = message.method == FenceLog::kMethod &&
                        Unpack<FenceLog>(message.request).copy.log == kLog &&
                        message.to.site == "dr"};
  };
  dr_.Boot(scenario_.Owner(dr_));
  Position last = 0;
  for (int seconds = 0; seconds < 20; ++seconds) {
    last = scenario_.Write();
    scenario_.RunFor(1s);
  }
  EXPECT_LT(scenario_.Watermark(), last);
  scenario_.Finish();
}

// No fault is known that does this unnoticed, so a lander's answer is forged.
TEST_F(Confirmation, AGapThatNobodyReportsIsFoundAndFilled) {
  scenario_.monitor().AllowGoingBack(dr_);
  const Position missing = scenario_.Status(primary_).last + 1;
  scenario_.intercept = [missing](const Message& message) {
    if (message.method == Collect::kMethod && message.reply != nullptr && message.reply->ok()) {
      auto collected = Unpack<Collected>(**message.reply);
      std::erase_if(collected.chunks, [=](const Chunk& chunk) { return chunk.first == missing; });
      *message.reply = Pack(collected);
    }
    return Fate{};
  };
  for (int seconds = 0; seconds < 30; ++seconds) {
    scenario_.Write();
    scenario_.RunFor(1s);
  }
  EXPECT_GT(scenario_.Status(dr_).last, missing);
}

TEST_F(Confirmation, NoneComesFromACopyThatCannotBeRead) {
  dr_.engines_fail = true;
  scenario_.Write();
  scenario_.Await("the failure", [&] { return !scenario_.Status(dr_).problem.empty(); });
  ExpectNoConfirmations();
  EXPECT_NE(scenario_.Status(primary_).peers["dr"].problem.find("cannot be read"),
            std::string::npos);
  dr_.engines_fail = false;
  scenario_.Finish();
}

TEST_F(Confirmation, AnotherClusterOfThePeersNameGetsNothingUntilItIsNamed) {
  scenario_.monitor().AllowGoingBack(dr_);
  dr_.ledger(kLog).AllowGoingBack();
  for (Node& node : dr_.nodes()) {
    node.machine.LosePower();
    node.machine.drive().Wipe();
  }
  dr_.etcd().Wipe();
  dr_.BootStopped();
  scenario_.Owner(dr_);
  ExpectNoConfirmations();
  EXPECT_EQ(scenario_.Status(dr_).last, 0);

  user_.Complete("peer add", [&] { return user_.AddPeer(primary_, primary_.PeerFor("dr")); });
  scenario_.AwaitWatermark(scenario_.Write());
}

TEST_F(Confirmation, AGrantDoesNotOutliveTheSettingThatAllowedIt) {
  scenario_.options().open_log.landing = false;
  for (Node& node : dr_.nodes()) {
    dr_.Boot(node);
  }
  scenario_.AwaitWatermark(scenario_.Write());
  scenario_.RunFor(2s);
  EXPECT_EQ(LandedOf(30), 0);
  scenario_.Finish();
}

TEST(RateLimit, CountsEveryCopyOfABatch) {
  Plan plan = QuietPair();
  plan.ship_bytes_per_second = 100 * kKiB;
  plan.every_value_bytes = 20 * kKiB;
  Scenario scenario(plan);
  for (int i = 0; i < 10; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  size_t bytes = 0;
  const Instant start = Now();
  // A batch is paid for by the pause after it, so each must wait for all that went before.
  scenario.intercept = [&](const Message& message) {
    if (IsOfBatch(message) && message.reply == nullptr) {
      EXPECT_LE(bytes, plan.ship_bytes_per_second * ((Now() - start + 200ms) / 1ms) / 1000);
      bytes += message.request.size();
    }
    return Fate{.lost = message.method == Land::kMethod};
  };
  while (Now() < start + 20s) {
    scenario.Write();
    scenario.RunFor(220ms);
  }
  EXPECT_GT(bytes, 10 * plan.ship_bytes_per_second);
  // Only the last batch is not paid for yet.
  EXPECT_LT(bytes, 20 * plan.ship_bytes_per_second + plan.options.mirror.batch_bytes);
  scenario.intercept = nullptr;
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
