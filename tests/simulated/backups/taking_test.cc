// What befalls agents, their store and their site.

#include "testkit/simulator/backup_fixture.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

void Stop(MemoryStore& store) {
  store.before = [](auto...) { Fail(Fault::kUnreachable, "the store is down"); };
}

TEST(TakingBackups, ALaterRunStoresOnlyTheEntriesThatWereHeldForIt) {
  Backups run;
  Backups::Keep(run.dr(), 0s);
  run.Change(run.primary(), 100'000);
  run.Must(run.BackUp());
  const uint64_t base_bytes = std::exchange(run.progress.bytes, 0);
  const auto marks = run.ChangeOften(3, 1s);
  EXPECT_GT(run.Status(run.dr()).past.bytes, 0);
  EXPECT_LT(run.Status(run.dr()).past.backup_ms, marks[0].date_ms);
  run.Must(run.BackUp());
  EXPECT_LT(run.progress.bytes, base_bytes / 10);
  EXPECT_EQ(run.Status(run.dr()).past.bytes, 0);
  EXPECT_GT(run.Status(run.dr()).past.backup_ms, marks[2].date_ms);
  run.Must(run.Restore({{marks[1].date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), marks[1].value);
}

TEST(TakingBackups, TwoWithOneUrlInTwoStoresHaveAHoldEach) {
  Backups run;
  Backups::Keep(run.dr(), 0s);
  run.Must(run.BackUp());
  const Backups::Mark mark = run.Change(run.primary());
  const auto first_store = std::exchange(run.store.objects, {});
  run.Must(run.BackUp());
  run.TrimAll(run.dr());
  run.Must(run.BackUp());
  run.store.objects = first_store;
  run.Must(run.BackUp());
  run.Must(run.Restore({{mark.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
}

TEST(TakingBackups, AReplyThatSkipsEntriesFailsTheRun) {
  Backups run;
  run.Must(run.BackUp());
  run.WriteToAll();
  run.intercept = [](const Scenario::Message& message) {
    if (message.method == ReadNewEntries::kMethod && message.reply != nullptr) {
      auto reply = Unpack<NewEntries>(**message.reply);
      ++reply.chunks.at(0).first;
      *message.reply = Pack(reply);
    }
    return Scenario::Fate{};
  };
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUp()), Fault::kCorrupt, "other entries"));
}

TEST(TakingBackups, AnAgentMayBeKilledBeforeAnyObject) {
  Backups run;
  Backups::Keep(run.dr(), 0s);
  run.WriteToAll(40);
  for (int fatal = 1; fatal <= 12; ++fatal) {
    int puts = 0;
    run.store.before = [&](std::string_view call, auto) { puts += call == "put"; };
    const Future<> ended =
        Start(run.commands, run.BackUp({.every = 200ms, .bytes_per_second = 4000}));
    run.RunUntil([&] { return puts >= 1 + fatal % 4 || ended.ready(); }, 1min);
    run.commands.Cancel();
    run.WriteToAll(2);
    run.TrimAll(run.dr());
  }
  run.store.before = nullptr;
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp());
  EXPECT_EQ(run.ChainsOf(kLog), 1);
  run.Must(run.Verify());
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(TakingBackups, ASlowerAgentOfTheSameLogsHidesNothingOfAQuickerOnes) {
  Backups run;
  run.WriteToAll(40);
  Start(run.commands, run.BackUp({.every = 200ms, .bytes_per_second = 200}));
  run.RunFor(100ms);
  const std::vector<Position> written = run.WriteToAll(1);
  run.Must(run.BackUp());
  const size_t objects = run.store.objects.size();
  run.Await("the slower one's manifest", [&] { return run.store.objects.size() > objects + 3; });
  run.commands.Cancel();
  run.Must(run.Verify());
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(TakingBackups, AgentsThatShareTheLogsMayRunOneAfterAnother) {
  Backups run;
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp({.logs = LogRange{0, 0}}));
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kNotFound, "log 1 has no whole base"));
  run.RunFor(10s);
  run.Must(run.BackUp({.logs = LogRange{1, 1}}));
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(TakingBackups, ARunReadsOneManifestHoweverManyCameBefore) {
  Backups run;
  for (int i = 0; i < 10; ++i) {
    run.Must(run.BackUp());
  }
  int gets = 0;
  run.store.before = [&](std::string_view call, auto) { gets += call == "get"; };
  EXPECT_EQ(run.Contents().Restorable().size(), 1);
  EXPECT_EQ(gets, 1);
}

TEST(TakingBackups, ShippingGoesOnWhileTheStoreIsDownAndTheChainAfterwards) {
  Backups run;
  Backups::Keep(run.dr(), 0s);
  const Future<> ended = Start(run.commands, run.Follow());
  run.RunFor(5s);
  Stop(run.store);
  const auto marks = run.ChangeOften(5, 30s);
  run.AwaitWatermark(run.Write());
  run.store.before = nullptr;
  run.RunFor(20s);
  EXPECT_FALSE(ended.ready());
  EXPECT_EQ(run.ChainsOf(kLog), 1);
  run.Must(run.Restore({{marks[2].date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), marks[2].value);
}

TEST(TakingBackups, AFollowerWhoseStoreIsEmptiedBeginsAgain) {
  Backups run;
  Start(run.commands, run.Follow());
  run.RunFor(5s);
  run.store.objects.clear();
  const std::vector<Position> written = run.WriteToAll();
  run.RunFor(20s);
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(TakingBackups, ASiteOfAnEarlierReignEndsNoChain) {
  Backups run;
  run.world().fabric().Cut("primary", "dr");
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), false); });
  run.Must(run.BackUp());
  run.Write(50);
  const Result<> ended = run.Attempt(run.BackUpFrom(run.primary(), {.new_base_after = 0s}));
  EXPECT_TRUE(FailedWith(ended, Fault::kRefused, "promotion"));
  EXPECT_EQ(run.ChainsOf(kLog), 1);
}

TEST(TakingBackups, ASiteWithFewerKeysEndsNoChain) {
  Plan plan = WithNewSite();
  plan.sites[1].filter = {{"a"}};
  Backups run(plan);
  run.Must(run.BackUp());
  run.Must(run.BackUpFrom(run.primary()));
  const Result<> ended = run.Attempt(run.BackUp({.new_base_after = 0s}));
  EXPECT_TRUE(FailedWith(ended, Fault::kRefused, "filter"));
  run.Must(run.BackUpFrom(run.primary()));
  EXPECT_EQ(run.ChainsOf(kLog), 2);
}

// Keeps the entries of log 0 from DR, which must not let them land.
void HoldBackOneLog(Backups& run) {
  run.intercept = [](const Scenario::Message& message) {
    const bool is_held = message.method == Batch::kMethod && message.reply == nullptr &&
                         Unpack<Batch>(message.request).route.log == kLog;
    return Scenario::Fate{.lost = is_held};
  };
}

Plan WithoutLanding() {
  Plan plan = WithNewSite();
  plan.options.open_log.landing = false;
  return plan;
}

TEST(TakingBackups, ARunWaitsForALogThatLags) {
  Backups run(WithoutLanding());
  run.Must(run.BackUp());
  HoldBackOneLog(run);
  run.RunFor(2s);
  const Future<> ended = Start(run.commands, run.BackUp());
  run.RunFor(15s);
  EXPECT_FALSE(ended.ready());
  run.intercept = nullptr;
  EXPECT_TRUE(run.Attempt(ended.Get()).ok());
}

TEST(TakingBackups, ARunFailsIfTheLogsHaveStoppedFarApart) {
  Backups run(WithoutLanding());
  run.Must(run.BackUp());
  HoldBackOneLog(run);
  run.RunFor(70s);
  run.world().fabric().Cut("primary", "dr");
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUp()), Fault::kUnavailable, "--ends"));
}

TEST(TakingBackups, ATimeThatAPromotionLeftOneLogWithoutIsRefusedHereAndInHistory) {
  Backups run(WithoutLanding());
  run.Must(run.BackUp());
  const Backups::Mark whole = run.Change(run.primary());
  run.RunFor(2s);
  HoldBackOneLog(run);
  const Backups::Mark torn = run.Change(run.primary());
  run.RunFor(3s);
  run.world().fabric().Cut("primary", "dr");
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), false); });
  run.intercept = nullptr;
  run.Must(run.BackUp());
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), torn), Fault::kRefused, "promotion"));
  EXPECT_TRUE(run.Read(run.dr(), {torn.date_ms}, "{a}").ok());
  ASSERT_TRUE(FailedWith(run.Attempt(run.Restore({{torn.date_ms}})), Fault::kRefused, "promotion"));
  run.ExpectEntriesOf(run.dr());
  run.Must(run.Restore({{whole.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), whole.value);
}

TEST(TakingBackups, AForgottenOneFillsNoDiskAndThenGetsANewBase) {
  Backups run;
  const Backups::Mark first = run.Change(run.primary());
  run.Must(run.BackUp());
  for (Node& node : run.dr().nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + run.plan().options.blocks.disk_reserve + 2 * kMiB;
  }
  std::vector<Backups::Mark> marks;
  for (int i = 0; i < 150; ++i) {
    marks.push_back(run.ChangeOften(1, 0s, 60'000)[0]);
    const View view = run.dr().view();
    ASSERT_TRUE(std::ranges::none_of(view.members, [](auto& node) { return node.second.Full(); }));
  }
  EXPECT_LT(run.Status(run.dr()).past.backup_ms.value(), marks[0].date_ms);
  run.Must(run.BackUp());
  EXPECT_EQ(run.ChainsOf(kLog), 2);
  EXPECT_EQ(run.Contents().Restorable().size(), 2);
  EXPECT_TRUE(run.Attempt(run.Restore({{marks[50].date_ms}})).Is(Fault::kNotFound));
  run.Must(run.Restore({{run.Contents().Restorable()[0].through_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), first.value);
}

TEST(TakingBackups, AForkThatRejoinDropsStartsANewChain) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  run.world().fabric().Cut("primary", "dr");
  run.Change(run.primary());
  run.Write(50);
  run.Must(run.BackUpFrom(run.primary()));
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), false); });
  const Backups::Mark kept = run.Change(run.dr());
  run.world().fabric().Heal();
  const Future<> beside = Start(run.commands, run.BackUpFrom(run.primary(), {.every = 100ms}));
  run.verbs.Complete("rejoin", [&] { return run.verbs.Rejoin(run.primary(), run.dr(), false); });
  run.Await("the agent", [&] { return beside.ready(); });
  run.Must(run.BackUpFrom(run.primary()));
  EXPECT_EQ(run.ChainsOf(kLog), 2);
  run.ExpectEntriesOf(run.dr());
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), kept.value);
  run.ExpectRestored();
}

TEST(TakingBackups, TheLatestMomentIsTheNewestThoughClocksWereAheadBefore) {
  Backups run;
  for (const Duration skew : {24h, 0h}) {
    for (Site& site : run.sites()) {
      Backups::Skew(site, skew);
    }
    run.RunFor(kNtpWait);
    run.Must(run.BackUp());
  }
  const Backups::Mark mark = run.Change(run.primary());
  run.Must(run.BackUp());
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
}

TEST(TakingBackups, AChainGoesOnFromTheOtherSiteAfterASwitchover) {
  Backups run;
  Backups::Keep(run.primary(), 1h);
  run.Must(run.BackUp());
  run.verbs.Complete("switchover", [&] { return run.verbs.Switchover(run.primary(), run.dr()); });
  run.RunFor(2s);
  const Backups::Mark mark = run.Change(run.dr());
  run.Must(run.BackUpFrom(run.primary()));
  EXPECT_EQ(run.ChainsOf(kLog), 1);
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUpFrom(run.fresh())), Fault::kRefused, "other data"));
}

}  // namespace
}  // namespace harbor::simulate
