// Logs take turns to be seeded over a slow link, and those that wait keep nothing for the peer.

#include "mirror/source/seed_line.h"

#include <gtest/gtest.h>

#include "node/messages/log_messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// The first three of one line.
constexpr LogId kFirst{0};
constexpr LogId kSecond{SeedLine::kLines};
constexpr LogId kThird{2 * SeedLine::kLines};

Plan Unconnected() {
  Plan plan = MakePlan();
  plan.logs = Raw(kThird) + 1;
  plan.sites[0].ships_to.clear();
  plan.options.mirror.window_bytes = kKiB;
  return plan;
}

class SeedsInLine : public testing::Test {
 protected:
  SeedsInLine() {
    for (const LogId log : {kFirst, kSecond, kThird}) {
      Write(log, 300);
    }
    AwaitTrimmed(scenario_, primary_);
    scenario_.intercept = [this](const Scenario::Message& message) {
      const bool is_slow = message.method == SeedRows::kMethod && message.to.site == "dr" &&
                           Unpack<SeedRows>(message.request).route.log == kFirst;
      return Scenario::Fate{.lost = is_slow && is_stuck_, .delay = is_slow ? 25s : 0s};
    };
    user_.Complete("peer add", [&] { return user_.AddPeer(primary_, primary_.PeerFor("dr")); });
  }

  Position Write(LogId log, int count) {
    Position last = 0;
    for (int i = 0; i < count; ++i) {
      last = AwaitAnswer(scenario_, primary_, log, Clients::Request::kReadThenWrite);
    }
    return last;
  }

  LogStatus Status(Site& site, LogId log) {
    scenario_.Await("an open log", [&] { return site.Status(log).has_value(); });
    return *site.Status(log);
  }

  bool TrimsWhatIsWritten(LogId log) {
    const Position last = Write(log, 5);
    scenario_.RunFor(5s);
    std::ignore = scenario_.Attempt(primary_.CallOwner(log, CheckpointLog{log}));
    scenario_.RunFor(5s);
    return Status(primary_, log).first > last;
  }

  void ExpectAllSeeded() {
    scenario_.Finish();
    EXPECT_TRUE(scenario_.Attempt(user_.Verify(primary_, dr_)).ok());
  }

  Scenario scenario_{Unconnected()};
  Operator user_{scenario_};
  Site& primary_ = scenario_.primary();
  Site& dr_ = scenario_.dr();
  bool is_stuck_ = false;
};

TEST_F(SeedsInLine, ThoseThatWaitTrimAndAreThenSeededWhole) {
  scenario_.RunFor(SeedLine::kPatience + 10s);
  EXPECT_TRUE(Status(dr_, kFirst).seeding);
  EXPECT_FALSE(TrimsWhatIsWritten(kFirst));
  for (const LogId log : {kSecond, kThird}) {
    EXPECT_TRUE(TrimsWhatIsWritten(log));
    EXPECT_EQ(Status(dr_, log).last, 0);
    EXPECT_TRUE(Status(primary_, log).peers.at("dr").seeding);
  }
  ExpectAllSeeded();
}

// A former owner's first piece may still be on its way.
TEST_F(SeedsInLine, OneThatHasOnlyBegunToWaitKeepsItsEntries) {
  EXPECT_FALSE(TrimsWhatIsWritten(kSecond));
  ExpectAllSeeded();
}

TEST_F(SeedsInLine, TheLineOutlastsItsOwners) {
  for (const LogId log : {kFirst, kSecond}) {
    scenario_.RunFor(30s);
    Node& owner = *primary_.Owner(log);
    owner.machine.Crash();
    scenario_.RunFor(5s);
    primary_.Boot(owner);
  }
  EXPECT_EQ(Status(dr_, kSecond).last, 0);
  EXPECT_EQ(Status(dr_, kThird).last, 0);
  ExpectAllSeeded();
}

TEST_F(SeedsInLine, ASeedThatOnlyFailsIsPassed) {
  is_stuck_ = true;
  scenario_.RunFor(SeedPace::kLapse + 20s);
  for (const LogId log : {kSecond, kThird}) {
    scenario_.RunFor(SeedLine::kPatience);
    EXPECT_TRUE(Status(primary_, log).peers.at("dr").watermark);
  }
  ExpectAllSeeded();
}

TEST_F(SeedsInLine, ALogWhoseRepliesAwaitThePeerGoesAtOnce) {
  scenario_.RunFor(10s);
  primary_.Owner(kThird)->Find(kThird)->SeedReach("dr");
  scenario_.RunFor(2s);
  EXPECT_GT(Status(dr_, kThird).last, 0);
  EXPECT_EQ(Status(dr_, kSecond).last, 0);
  ExpectAllSeeded();
}

}  // namespace
}  // namespace harbor::simulate
