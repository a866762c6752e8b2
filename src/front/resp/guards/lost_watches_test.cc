// A transaction does not run unchecked because its watch was lost on the way.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

class LostWatchesTest : public SessionTest {
 protected:
  bool IsRefused(Node& at, const std::string& transaction = "MULTI;INCR b;EXEC") {
    return Caller(world, at).Ask(transaction).find("-EXECABORT a WATCH") != std::string::npos;
  }

  Task<Empty> TellHeir(std::vector<LostWatch> watches) {
    if (!heir_answers) Fail(Fault::kTimeout, "no answer");
    for (const LostWatch& watch : watches) {
      heir.jobs->lost_watches.Note(watch);
    }
    co_return {};
  }

  void MoveToHeir() {
    node().watch_relay.Connect([this](NodeId, const auto& watches) { return TellHeir(watches); });
    router.Close(0);
    router.SetOwner(0, "there");
    world.RunFor(1ms);
  }

  std::optional<Caller> watcher{std::in_place, world, node()};
  FakeRouter heirs_logs;
  Node heir{heirs_logs, options};
  bool heir_answers = true;
};

TEST_F(LostWatchesTest, ABrokenConnectionStopsOneUnwatchedWriteOnItsSlot) {
  watcher->Ask("WATCH b;GET b");
  watcher.reset();
  EXPECT_FALSE(IsRefused(node(), "MULTI;INCR a;EXEC;MULTI;GET b;EXEC"));
  EXPECT_EQ(Connect().Ask("WATCH b;MULTI;INCR b;EXEC"), "+OK +OK +QUEUED *1 :1");
  EXPECT_TRUE(IsRefused(node()));
  EXPECT_EQ(Connect().Ask("MULTI;INCR b;EXEC"), "+OK +QUEUED *1 :2");
}

TEST_F(LostWatchesTest, NoneIsForgottenAmongVeryMany) {
  watcher->Ask("WATCH b");
  for (uint64_t id = 0; id < 20'000; ++id) {
    node().jobs->lost_watches.Note({.sender = 1, .id = id, .keys = {1}});
  }
  EXPECT_EQ(Connect().Ask("WATCH {b}2;UNWATCH"), "+OK +OK");
  watcher.reset();
  EXPECT_TRUE(IsRefused(node()));
}

TEST_F(LostWatchesTest, AHostThatHasLostVeryManyGetsNoNewOnesForAWhile) {
  node().watch_relay.Connect([this](NodeId, const auto& watches) { return TellHeir(watches); });
  watcher->Ask("WATCH b");
  watcher.reset();
  LostWatch watch = node().jobs->lost_watches.Unsettled().at(0);
  for (watch.id = 0; watch.id < 20'000; ++watch.id) {
    node().jobs->lost_watches.Note(watch);
  }
  EXPECT_EQ(Connect().Ask("WATCH b;MULTI;INCR b;EXEC"),
            "-ERR too many keys are watched on this node; try again later +OK +QUEUED *-1");
  world.RunFor(LostWatches::kLifetime + 2s);
  EXPECT_EQ(Connect().Ask("WATCH b;MULTI;INCR b;EXEC"), "+OK +OK +QUEUED *1 :1");
}

TEST_F(LostWatchesTest, AnExecThatIsSentAgainDoesNotRunUnchecked) {
  watcher->Ask("WATCH b");
  router.log(0).manual = true;
  watcher->Ask("MULTI;INCR b;EXEC");
  router.log(0).CommitAndLoseReply();
  router.Close(0);
  router.Open(0);
  world.RunFor(1ms);
  ASSERT_TRUE(watcher->session().finished());
  watcher.reset();
  EXPECT_TRUE(IsRefused(node()));
  EXPECT_EQ(Connect().Ask("GET b"), "$1 1");
}

TEST_F(LostWatchesTest, AClientThatHangsUpOnARequestLosesItsWatch) {
  watcher->Ask("WATCH b");
  watcher->SetReading(false);
  watcher->Send("GET b");
  watcher->session().NoteHangUp();
  EXPECT_TRUE(IsRefused(node()));
}

TEST_F(LostWatchesTest, AWatchThatItsClientEndedStopsNothing) {
  for (const std::string end : {"UNWATCH", "MULTI;DISCARD", "RESET", "QUIT", "MULTI;DECR b;EXEC"}) {
    Caller(world, node()).Ask("WATCH b;" + end);
    EXPECT_FALSE(IsRefused(node())) << end;
  }
  for (const char* last : {"WATCH b", "WATCH b;MULTI;INCR b;EXEC"}) {
    watcher.emplace(world, node()).Ask(last);
    watcher->session().NoteHangUp();
    watcher.reset();
    EXPECT_FALSE(IsRefused(node())) << last;
  }
}

TEST_F(LostWatchesTest, ItIsForgottenInTime) {
  Caller(world, node()).Ask("WATCH b");
  world.RunFor(LostWatches::kLifetime + 1s);
  EXPECT_FALSE(IsRefused(node()));
}

TEST_F(LostWatchesTest, ItFollowsItsLogThoughTheFirstCallsFail) {
  watcher->Ask("WATCH b");
  heir_answers = false;
  MoveToHeir();
  watcher->session().NoteHangUp();
  heir_answers = true;
  world.RunFor(1s);
  EXPECT_TRUE(IsRefused(heir));
  world.RunFor(1s);
  EXPECT_FALSE(IsRefused(heir));
}

TEST_F(LostWatchesTest, TheHeirHearsIfTheTransactionStayedWithItsWatch) {
  watcher->Ask("WATCH b");
  MoveToHeir();
  ASSERT_EQ(watcher->Ask("MULTI;INCR b;EXEC"), "+OK +QUEUED *-1");
  EXPECT_FALSE(IsRefused(heir));
}

TEST_F(LostWatchesTest, ASecondWatchHidesNoLostOne) {
  watcher->Ask("WATCH b");
  MoveToHeir();
  for (const char* end : {"*-1", "*1 :-1"}) {
    EXPECT_THAT(Caller(world, heir).Ask("WATCH {b}limit;MULTI;DECR b;EXEC"),
                testing::EndsWith(end));
  }
}

TEST_F(LostWatchesTest, TransactionsOfOtherKindsDoNotUseItUp) {
  watcher->Ask("WATCH b");
  watcher.reset();
  for (const bool is_first : {true, false}) {
    EXPECT_EQ(IsRefused(node(), "MULTI;INCR {b}other;EXEC"), is_first);
    EXPECT_EQ(Connect().Ask("WATCH {b}x;MULTI;INCR {b}x;EXEC").ends_with("*-1"), is_first);
  }
  EXPECT_TRUE(IsRefused(node()));
}

TEST_F(LostWatchesTest, AResetAfterTheReplyStopsOnlyTheSameTransactionAndOnlyOnce) {
  for (int i = 0; i < 3; ++i) {
    Caller(world, node()).Ask("WATCH b;MULTI;INCR b;EXEC");
  }
  EXPECT_FALSE(IsRefused(node(), "MULTI;INCRBY b 1;EXEC"));
  EXPECT_TRUE(IsRefused(node()));
  EXPECT_FALSE(IsRefused(node()));
}

class StrayWatchesTest : public LostWatchesTest {
 protected:
  void Stray(const std::string& keys = "b") {
    Caller caller(world, node());
    caller.Ask("WATCH " + keys);
    caller.session().NoteHangUp();
  }

  bool IsRefusedAfterAChange(const std::string& key = "b") {
    Connect().Ask("INCR " + key);
    return IsRefused(node(), "MULTI;INCR " + key + ";EXEC");
  }
};

TEST_F(StrayWatchesTest, EachOfManyChecksItsOwnTransaction) {
  for (int i = 0; i < 100; ++i) {
    Stray(fmt::format("{{b}}{}", i));
  }
  for (int i = 0; i < 100; ++i) {
    EXPECT_TRUE(IsRefusedAfterAChange(fmt::format("{{b}}{}", i))) << i;
  }
}

TEST_F(StrayWatchesTest, ItRunsIfNothingHasChanged) {
  Stray();
  EXPECT_EQ(Connect().Ask("MULTI;INCR b;EXEC"), "+OK +QUEUED *1 :1");
}

TEST_F(StrayWatchesTest, AShapeThatIsNeverWatchedIsStoppedOnlyOnce) {
  Stray();
  Stray();
  EXPECT_TRUE(IsRefusedAfterAChange());
  EXPECT_FALSE(IsRefusedAfterAChange());
}

TEST_F(StrayWatchesTest, AShapeThatHasNeededNoWatchIsNeverStopped) {
  Connect().Ask("MULTI;INCR b;EXEC;WATCH b;MULTI;INCR b;EXEC");
  Stray();
  EXPECT_FALSE(IsRefusedAfterAChange());
}

TEST_F(StrayWatchesTest, OnlyAWatchOfTheKeysThatItUsesLetsATransactionPass) {
  Stray("b {b}cart");
  EXPECT_THAT(Connect().Ask("INCR b;WATCH b;MULTI;DECR b;EXEC"), testing::EndsWith(":0"));
  EXPECT_THAT(Connect().Ask("WATCH {b}limit;MULTI;DECR b;EXEC"), testing::EndsWith("*-1"));
}

TEST_F(LostWatchesTest, ManyOfOtherKeysCostAWatcherOneTry) {
  for (int i = 0; i < 3; ++i) {
    Caller(world, node()).Ask(fmt::format("WATCH {{b}}{}", i));
  }
  for (const char* end : {"*-1", "*1 :1"}) {
    EXPECT_THAT(watcher->Ask("WATCH b;MULTI;INCR b;EXEC"), testing::EndsWith(end));
  }
}

class WatchCopiesTest : public LostWatchesTest {
 protected:
  WatchCopiesTest() {
    node().watch_copies.Connect([this](NodeId, const CopyWatches& copies) { return Copy(copies); });
    heir.watch_copies.Connect([](NodeId, const CopyWatches&) { return Future<Empty>().Get(); });
  }

  Task<Empty> Copy(CopyWatches copies) {
    if (!heir_answers) Fail(Fault::kTimeout, "no answer");
    if (delay > 0s) co_await Sleep(delay);
    heir.watch_copies.Keep(copies);
    co_return {};
  }

  void Die() {
    world.RunFor(1s);
    heirs_logs.SetUp("here", false);
    world.RunFor(1ms);
  }

  Duration delay{};
};

TEST_F(WatchCopiesTest, AWatchIsAnsweredOnceItIsCopied) {
  delay = 100ms;
  EXPECT_EQ(watcher->Ask("WATCH b"), "");
  world.RunFor(delay);
  EXPECT_EQ(watcher->Replies(), "+OK");
}

TEST_F(WatchCopiesTest, ASilentKeeperHoldsUpOnlyTheFirstWatches) {
  delay = 1h;
  watcher->Send("WATCH b");
  world.RunFor(1s);
  EXPECT_EQ(watcher->Ask("WATCH {b}2"), "+OK +OK");
}

TEST_F(WatchCopiesTest, AWatchThatIsLostAlreadyOutlivesItsNodeUnlessItIsUsedUp) {
  Caller(world, node()).Ask("WATCH a");
  Caller(world, node()).Ask("WATCH b");
  ASSERT_TRUE(IsRefused(node(), "MULTI;INCR a;EXEC"));
  Die();
  EXPECT_FALSE(IsRefused(heir, "MULTI;INCR a;EXEC"));
  EXPECT_TRUE(IsRefused(heir));
}

TEST_F(WatchCopiesTest, AWatchOutlivesItsNodeThoughTheFirstCallsFail) {
  heir_answers = false;
  watcher->Ask("WATCH b");
  heir_answers = true;
  world.RunFor(1s);
  EXPECT_FALSE(IsRefused(heir));
  Die();
  EXPECT_TRUE(IsRefused(heir));
  EXPECT_FALSE(IsRefused(heir));
}

TEST_F(WatchCopiesTest, AnExecCountsUntilItIsAnswered) {
  Connect().Ask("WATCH a;MULTI;INCR a;EXEC");
  watcher->Ask("WATCH b");
  router.log(0).manual = true;
  watcher->Ask("MULTI;INCR b;EXEC");
  Die();
  EXPECT_FALSE(IsRefused(heir, "MULTI;INCR a;EXEC"));
  EXPECT_TRUE(IsRefused(heir));
}

}  // namespace
}  // namespace harbor::resp
