// What transactions and scans answer while logs move between nodes.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class MovingLogsTest : public SessionTest {
 protected:
  void MoveAway(uint32_t log) {
    router.Close(log);
    router.SetOwner(log, "there");
  }

  Caller& caller = Connect();
};

TEST_F(MovingLogsTest, AWatchedTransactionIsNeverRedirected) {
  caller.Ask("WATCH b");
  MoveAway(0);
  EXPECT_EQ(caller.Ask("MULTI;SET b 1;EXEC"), "+OK +QUEUED *-1");
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;EXEC"), StartsWith("+OK -MOVED"));
}

TEST_F(MovingLogsTest, NorIsOneThatIsQueuedOrAlreadyOnItsWay) {
  Caller& flying = Connect();
  caller.Ask("WATCH b;MULTI;SET b 1");
  flying.Ask("WATCH b");
  router.log(0).manual = true;
  flying.Ask("MULTI;SET b 1;EXEC");
  MoveAway(0);
  EXPECT_EQ(caller.Ask("EXEC"), "*-1");
  world.RunFor(Node::kRetryPause);
  EXPECT_EQ(flying.Replies(), "*-1");
}

TEST_F(MovingLogsTest, AWatchedTransactionGetsNoErrorThatLibrariesRetry) {
  caller.Ask("WATCH b");
  router.log(0).refusal = Fault::kUnavailable;
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;EXEC"), StartsWith("+OK +QUEUED -EXECABORT"));
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;EXEC"), StartsWith("+OK +QUEUED -CLUSTERDOWN"));
}

TEST_F(MovingLogsTest, AReadUnderWatchDoesNotLeadTheClientAwayUnseen) {
  Caller& has_read = Connect();
  has_read.Ask("WATCH b;GET b");
  caller.Ask("WATCH b");
  MoveAway(0);
  for (Caller* watcher : {&caller, &has_read}) {
    EXPECT_THAT(watcher->Ask("GET b"), StartsWith("-ERR a watched key has moved"));
    EXPECT_THAT(watcher->Ask("WATCH b"), StartsWith("-MOVED"));
    EXPECT_EQ(watcher->Ask("MULTI;SET b 1;EXEC"), "+OK +QUEUED *-1");
  }
}

TEST_F(MovingLogsTest, AWatchThatIsHeldAndThenRedirectedLeavesNoTrace) {
  router.Close(0);
  EXPECT_EQ(caller.Ask("WATCH b"), "");
  router.SetOwner(0, "there");
  EXPECT_THAT(caller.Replies(), StartsWith("-MOVED"));
  EXPECT_EQ(caller.Ask("MULTI;INCR a;EXEC"), "+OK +QUEUED *1 :1");
}

TEST_F(MovingLogsTest, AWatchThatFailsOtherwiseStopsItsTransaction) {
  std::vector<Bytes> too_many(1024 * 1024 + 1, "b");
  too_many[0] = "watch";
  for (const Bytes& watch : {Encode({"WATCH", "b", "{b}" + Bytes(kMaxKeyBytes, 'k')}),
                             Encode({"WATCH", "b", Bytes(kMaxValueBytes + 1, 'k')}),
                             Encode({"WATCH", "b", "a"}), Encode(too_many)}) {
    caller.SendBytes(watch);
    EXPECT_THAT(caller.Replies(), StartsWith("-"));
    EXPECT_EQ(caller.Ask("MULTI;INCR b;EXEC"), "+OK +QUEUED *-1");
  }
  caller.SendBytes(Encode({"SET", "b", Bytes(kMaxValueBytes + 1, 'v')}));
  EXPECT_THAT(caller.Replies(), StartsWith("-ERR"));
  EXPECT_EQ(caller.Ask("MULTI;INCR b;EXEC"), "+OK +QUEUED *1 :1");
}

TEST_F(MovingLogsTest, ANodesEpochChangesWhenItGainsSlots) {
  const auto epoch = [&] {
    const std::string info = caller.Ask("CLUSTER INFO");
    return info.substr(info.find("cluster_my_epoch"));
  };
  MoveAway(1);
  const std::string before = epoch();
  router.SetDuty("there", Duty::kDraining);
  EXPECT_EQ(epoch(), before);
  router.Open(1);
  EXPECT_NE(epoch(), before);
}

TEST_F(MovingLogsTest, TheClusterScanFindsEachKeyOnceThoughLogsMoveAtEveryPage) {
  std::multiset<std::string> keys;
  for (int i = 0; i < 100; ++i) {
    keys.insert(fmt::format("k{}", i));
    caller.Ask(fmt::format(fmt::runtime(i % 3 ? "SET k{} v" : "HSET k{} f v"), i));
  }
  std::multiset<std::string> found;
  std::string cursor = "0";
  do {
    const std::string request = "HARBOR.SCAN " + cursor + " COUNT 4";
    MoveAway(0);
    MoveAway(1);
    EXPECT_THAT(caller.Ask(request), StartsWith(cursor == "0" ? "*2" : "-MOVED"));
    router.Open(0);
    router.Open(1);
    Node another(router, options);
    std::istringstream words(Caller(world, another).Ask(request));
    std::string skipped;
    words >> skipped >> skipped >> cursor >> skipped;
    for (std::string key; words >> skipped >> key;) {
      found.insert(key);
    }
  } while (cursor != "0");
  EXPECT_EQ(found, keys);
}

TEST_F(MovingLogsTest, TheClusterScanRefusesCursorsThatItDidNotMake) {
  for (const std::string cursor : {"17", "{", "{}", "{1", "{x}", "{1}f", "{1}zz"}) {
    EXPECT_THAT(caller.Ask("HARBOR.SCAN " + cursor), HasSubstr("invalid cursor")) << cursor;
  }
}

}  // namespace
}  // namespace harbor::resp
