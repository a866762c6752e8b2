// What must be shown of a primary before another cluster gives up its copy.

#include <gtest/gtest.h>

#include "log/format/formats.h"
#include "mirror/wire/messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

// "dr" is being seeded, and gets no further than the first piece.
void BeginSeed(Scenario& scenario, Operator& user) {
  scenario.Write(100);
  AwaitTrimmed(scenario, scenario.primary());
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = message.method == SeedRows::kMethod &&
                        !Unpack<SeedRows>(message.request).from_row.empty()};
  };
  Site& primary = scenario.primary();
  ASSERT_TRUE(scenario.Attempt(user.AddPeer(primary, primary.PeerFor("dr"))).ok());
  scenario.Await("the seed's start", [&] { return scenario.Status(scenario.dr()).last > 0; });
}

Plan Unconnected() {
  Plan plan = MakePlan();
  plan.sites[0].ships_to.clear();
  plan.sites[1].ships_to.clear();
  plan.options.mirror.window_bytes = 2 * kKiB;
  return plan;
}

TEST(Seeding, LeavesNoMarkThatWouldLetAPromotionPassOverIt) {
  Scenario scenario(Unconnected());
  Operator user(scenario);
  BeginSeed(scenario, user);
  scenario.Owner(scenario.dr()).machine.Crash();
  scenario.RunFor(15s);
  const auto mark = [&] {
    return UnpackMeta<Pointer>(scenario.dr().etcd().Get(PointerKey(Scenario::kLog)).value)
        .committed;
  };
  ASSERT_TRUE(scenario.Status(scenario.dr()).seeding);
  EXPECT_EQ(mark(), 0);
  scenario.Finish();
  scenario.Write();
  scenario.Await("a mark", [&] { return mark() > 0; });
}

TEST(Rejoin, IsRefusedByAPrimaryWhoseSeedWasNeverFinished) {
  Scenario scenario(Unconnected());
  Operator user(scenario);
  BeginSeed(scenario, user);
  // As a promotion by an earlier release could leave it.
  scenario.dr().ChangeSettings([](Settings& settings) {
    settings.role = Role::kPrimary;
    settings.era = ++settings.followed.era;
  });
  EXPECT_TRUE(
      scenario.Attempt(user.Rejoin(scenario.primary(), scenario.dr(), true)).Is(Fault::kRefused));
  EXPECT_GE(scenario.Status(scenario.primary()).last, 100);
}

TEST(Rejoin, IsRefusedByAPrimaryThatCannotReadItsTables) {
  Scenario scenario;
  Operator user(scenario);
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write(100));
  scenario.Checkpoint(dr);
  ASSERT_TRUE(scenario.Attempt(user.Promote(dr, false)).ok());
  scenario.intercept = [](const Message& message) {
    if (message.to.site != "dr") return Fate{};
    if (message.method != ReadBlocks::kMethod && message.method != ReadRanges::kMethod)
      return Fate{};
    const CopyId copy = message.method == ReadBlocks::kMethod
                            ? Unpack<ReadBlocks>(message.request).copy
                            : Unpack<ReadRanges>(message.request).copy;
    return Fate{.lost = copy.kind == StreamKind::kTable};
  };
  for (Node& node : dr.nodes()) {
    node.machine.Crash();
  }
  dr.BootStopped();
  EXPECT_TRUE(scenario.Attempt(user.Rejoin(scenario.primary(), dr, true)).Is(Fault::kRefused));
  EXPECT_GE(scenario.Status(scenario.primary()).last, 100);
}

TEST(Switchover, DoesNotFollowAFilteredCopyThatWasPromoted) {
  Plan plan = MakePlan();
  plan.sites[1].filter = {{"a"}};
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& old = scenario.primary();
  scenario.AwaitWatermark(scenario.Write(10));
  ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
  scenario.Await("its deposal", [&] { return scenario.Status(old).role == Role::kDeposed; });
  const Result<> refused = scenario.Attempt(user.Switchover(old, scenario.dr()));
  ASSERT_FALSE(refused.ok());
  EXPECT_NE(std::string(refused.error().what()).find("was a filtered copy"), std::string::npos);
  EXPECT_EQ(old.view().settings.role, Role::kDeposed);
}

Task<EntryPage> ReadPage(Cluster& cluster, ReadLogEntries request) {
  co_return co_await cluster.Call(cluster.view().OwnerOf(request.log).node, request);
}

TEST(Rejoin, IsNoticedByAFollowerThatHasOnlyWaitedAtTheEnd) {
  Scenario scenario;
  Operator user(scenario);
  Site& old = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [](const Message& message) { return Fate{.lost = CrossesLink(message)}; };
  scenario.Write(10);
  ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), false)).ok());
  scenario.intercept = nullptr;
  scenario.Await("its deposal", [&] { return scenario.Status(old).role == Role::kDeposed; });
  ReadLogEntries request{.log = Scenario::kLog, .from = scenario.Status(old).last + 1};
  const auto read = [&] {
    Cluster follower(old.admin().network(), old.admin().meta(), NodeIdOf("follower"), old.view());
    return scenario.Attempt(old.admin().Call(ReadPage(follower, request)));
  };
  const EntryPage page = *read();
  ASSERT_TRUE(page.entries.empty());
  request.follows = page.last_term;
  EXPECT_TRUE(read().ok());
  ASSERT_TRUE(scenario.Attempt(user.Rejoin(old, scenario.dr(), false)).ok());
  EXPECT_TRUE(read().Is(Fault::kRefused));
}

TEST(Rejoin, EmptiesNothingThatThePrimaryCannotReach) {
  Scenario scenario;
  Operator user(scenario);
  const Position last = scenario.Write(10);
  scenario.AwaitWatermark(last);
  scenario.world().fabric().Cut("primary", "dr");
  EXPECT_FALSE(scenario.Attempt(user.Rejoin(scenario.dr(), scenario.primary(), true)).ok());
  EXPECT_EQ(scenario.dr().view().settings.role, Role::kStandby);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
}

TEST(Rejoin, TakesTheWatermarkFromASourceThatHearsNothingOfTheEmptiedCopy) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(10));
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = CrossesLink(message) && message.method != Locate::kMethod};
  };
  ASSERT_TRUE(scenario.Attempt(user.Rejoin(scenario.dr(), scenario.primary(), true)).ok());
  EXPECT_EQ(scenario.Watermark(), std::nullopt);
  EXPECT_TRUE(scenario.TryOnce(scenario.dr(), Clients::Request::kRead).Is(Fault::kUnavailable));
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
