// SCAN fails if a log has left since the scan began on another node.

#include <gtest/gtest-spi.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::StartsWith;

class BegunScansTest : public SessionTest {
 protected:
  BegunScansTest() {
    router.Close(1);
    router.SetOwner(1, "there");
    other.emplace(router, options);
    node().begun_scans.Connect([this](NodeId) { return AskOther(); });
    node().map_readers.Connect([this](NodeId, uint64_t sender) { return VisitsThere(sender); });
    world.RunFor(1s);
  }

  Task<std::vector<ScanHistory>> AskOther() {
    if (failure) Fail(*failure, "no answer");
    co_return std::vector{other->begun_scans.History()};
  }

  Task<LastVisits> VisitsThere(uint64_t sender) {
    if (failure) Fail(*failure, "no answer");
    co_return other->map_readers.VisitsOf(sender);
  }

  void ReadMapThere() { Caller(world, *other).Ask("CLUSTER SLOTS"); }

  void ReadMapThatLacksTheOther() {
    router.Open(1);
    world.RunFor(1s);
    ReadMapThere();
    router.Close(1);
    router.SetOwner(1, "there");
    world.RunFor(2h);
  }

  void ScanThere(const std::string& scan = "SCAN 0") {
    ASSERT_THAT(Caller(world, *other).Ask(scan), StartsWith("*2"));
  }

  bool IsRefusedHere(const std::string& scan = "SCAN 0") {
    return Connect().Ask(scan).starts_with("-ERR logs are moving");
  }

  void SwapLogs() {
    router.Close(0);
    router.SetOwner(0, "there");
    router.Open(1);
    world.RunFor(1min);
  }

  std::optional<Node> other;
  std::optional<Fault> failure;
};

TEST_F(BegunScansTest, BothOfTwoScansOnAConnectionHearOfAMove) {
  Caller& shared = Connect();
  ScanThere();
  ScanThere();
  SwapLogs();
  EXPECT_THAT(shared.Ask("SCAN 0"), StartsWith("-ERR logs are moving"));
  EXPECT_THAT(shared.Ask("SCAN 0"), StartsWith("-ERR logs are moving"));
  EXPECT_THAT(shared.Ask("SCAN 0"), StartsWith("*2"));
}

TEST_F(BegunScansTest, OnlyTheOvertakenScanFailsThoughItsConnectionIsNew) {
  ScanThere("SCAN 0 MATCH a*");
  SwapLogs();
  EXPECT_FALSE(IsRefusedHere());
  EXPECT_TRUE(IsRefusedHere("SCAN 0 MATCH a*"));
  ScanThere("SCAN 0 MATCH a*");
  EXPECT_FALSE(IsRefusedHere("SCAN 0 MATCH a*"));
}

TEST_F(BegunScansTest, ScansThatEndedBeforeTheMoveCauseNoErrorInEitherOrder) {
  for (int i = 0; i < 3; ++i) {
    ScanThere();
    ASSERT_FALSE(IsRefusedHere());
    ASSERT_FALSE(IsRefusedHere("SCAN 0 COUNT 5"));
    ScanThere("SCAN 0 COUNT 5");
  }
  SwapLogs();
  EXPECT_FALSE(IsRefusedHere());
  EXPECT_FALSE(IsRefusedHere("SCAN 0 COUNT 5"));
}

TEST_F(BegunScansTest, TriesThatWereGivenUpCostFewErrorsAndNoneOnceTheScanHasStartedAgain) {
  for (int i = 0; i < 10; ++i) {
    ScanThere();
    ScanThere("SCAN 0 COUNT 5");
  }
  SwapLogs();
  EXPECT_TRUE(IsRefusedHere());
  EXPECT_TRUE(IsRefusedHere());
  EXPECT_FALSE(IsRefusedHere());
  ScanThere("SCAN 0 COUNT 5");
  EXPECT_FALSE(IsRefusedHere("SCAN 0 COUNT 5"));
}

TEST_F(BegunScansTest, AScanOfOneHashTagFollowsItsLog) {
  ScanThere("SCAN 0 MATCH {a}*");
  SwapLogs();
  EXPECT_FALSE(IsRefusedHere("SCAN 0 MATCH {a}*"));
}

TEST_F(BegunScansTest, SilenceIsNoAllClearButAnEarlierReleaseStopsNoScan) {
  SwapLogs();
  failure = Fault::kTimeout;
  EXPECT_TRUE(IsRefusedHere());
  failure = Fault::kUnavailable;
  EXPECT_FALSE(IsRefusedHere());
}

TEST_F(BegunScansTest, EveryScanFailsWhileItsMapLacksAnOwner) {
  ReadMapThatLacksTheOther();
  for (int i = 0; i < 5; ++i) {
    EXPECT_TRUE(IsRefusedHere());
  }
  ReadMapThere();
  EXPECT_FALSE(IsRefusedHere());
}

TEST_F(BegunScansTest, AProgramThatScansThatOwnerNeedsNoMap) {
  ReadMapThatLacksTheOther();
  Caller(world, *other).Ask("SCAN 0");
  EXPECT_FALSE(IsRefusedHere());
}

TEST_F(BegunScansTest, AnEarlierRunThatSkippedANodeHidesNoneWithAnOldMap) {
  ASSERT_FALSE(IsRefusedHere());
  ReadMapThere();
  ScanThere();
  SwapLogs();
  EXPECT_TRUE(IsRefusedHere());
  EXPECT_FALSE(IsRefusedHere());
}

TEST_F(BegunScansTest, AFirstScanHearsThatANodeHasRestarted) {
  ScanThere();
  world.RunFor(1s);
  Node restarted(router, options);
  restarted.map_readers.Connect([this](NodeId, uint64_t sender) { return VisitsThere(sender); });
  world.RunFor(1min);
  EXPECT_THAT(Caller(world, restarted).Ask("SCAN 0"), StartsWith("-ERR logs are moving"));
  EXPECT_THAT(Caller(world, restarted).Ask("SCAN 0"), StartsWith("*2"));
}

// In each, another client on that host passes for the scanner.
using OpenBugOfScans = BegunScansTest;

TEST_F(OpenBugOfScans, AnothersNewMapHidesAnOutdatedOne) {
  ReadMapThatLacksTheOther();
  ReadMapThere();
  const bool is_refused = IsRefusedHere();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(OpenBugOfScans, AnEarlierRunThatSkippedANodeHidesAnOvertakenOne) {
  ASSERT_FALSE(IsRefusedHere());
  ScanThere();
  SwapLogs();
  const bool is_refused = IsRefusedHere();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(OpenBugOfScans, OneThatStartsAgainTakesTheErrorOfAnotherThatIsAlike) {
  ScanThere();
  ScanThere();
  SwapLogs();
  for (int tries = 0; tries < 10 && IsRefusedHere(); ++tries) {
    ScanThere();
  }
  const bool second_is_refused = IsRefusedHere();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second_is_refused), "second_is_refused");
}

}  // namespace
}  // namespace harbor::resp
