// Clients, the mirror and the verbs all go by a cluster's map of its logs, however uneven it is.

#include <gmock/gmock.h>

#include "cluster/members/placement/planning.h"
#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/client_ports.h"
#include "testkit/simulator/run.h"
#include "testkit/simulator/seed_range.h"
#include "testkit/simulator/story.h"

namespace harbor::simulate {
namespace {

using testing::StartsWith;
using User = ClientPorts::User;
using Keys = std::multiset<Bytes>;

constexpr LogId kWithoutRecord{3};
constexpr LogId kOfOneSlot{4};
constexpr LogId kYetToTake{6};

Plan Uneven(Plan plan) {
  const uint32_t hot = SlotOf("pay1");
  plan.logs = 2;
  plan.splits.Set(LogId{2}, {LogId{0}, {{0, 3000}, {5000, 6000}}, true});
  plan.splits.Set(kOfOneSlot, {LogId{1}, {{hot, hot + 1}}, true});
  plan.splits.Set(LogId{5}, {LogId{2}, {{1000, 2500}}, true});
  plan.splits.Set(kYetToTake, {LogId{1}, {{15100, kSlots}}, false});
  return plan;
}

class UnevenMap : public testing::Test {
 protected:
  UnevenMap() {
    run.RunFor(20s);
    AwaitLogs(run.primary());
    std::set<LogId> written;
    for (int i = 0; i < 60; ++i) {
      const Bytes key = *keys.insert(fmt::format("pay{}", i));
      EXPECT_EQ(AskFor(run.primary(), key, {"SET", key, key}).text, "OK");
      written.insert(map.LogOf(SlotOf(key)));
    }
    EXPECT_EQ(written.size(), 5);
    run.WriteToAll(1);
  }

  void AwaitLogs(Site& site) {
    run.Await("the logs to stay", [&] {
      return PlanMoves(site.view(), /*balance=*/true).empty() &&
             std::ranges::all_of(run.logs(), [&](LogId log) { return site.Owner(log); });
    });
    ports.Join(site);
    run.RunFor(1s);
  }

  Node& OwnerOf(Site& site, uint16_t slot) { return *site.Owner(map.LogOf(slot)); }
  static Address AddressOf(Node& node) {
    return node.core->cluster().view().Find(node.id())->client_address;
  }

  load::Reply Ask(Node& node, load::Command command, User user = User::kPlain) {
    return run.Attempt(ports.Exchange(node, user, {std::move(command)}))->at(0);
  }
  load::Reply AskFor(Site& site, const Bytes& key, load::Command command) {
    return Ask(OwnerOf(site, SlotOf(key)), std::move(command));
  }

  // `next` yields the page for a cursor.
  static void Scan(Keys& found, const std::function<load::Reply(const Bytes&)>& next) {
    Bytes cursor = "0";
    do {
      const load::Reply page = next(cursor);
      ASSERT_FALSE(page.IsError()) << page.text;
      for (const load::Reply& key : page.At(1).items) {
        found.insert(key.text);
      }
      cursor = page.At(0).text;
    } while (cursor != "0");
  }

  void ExpectEachKeyOnce(Site& site) {
    AwaitLogs(site);
    for (const Bytes& key : keys) {
      EXPECT_EQ(AskFor(site, key, {"GET", key}).text, key);
      EXPECT_EQ(AskFor(site, key, {"HARBOR.POSITION", key}).At(0).AsInteger(),
                Raw(map.LogOf(SlotOf(key))));
    }
    Keys found;
    Scan(found, [&](const Bytes& cursor) {
      return AskFor(site, cursor, {"HARBOR.SCAN", cursor, "MATCH", "pay*", "COUNT", "7"});
    });
    EXPECT_EQ(found, keys);
  }

  void ExpectSlotsAt(Site& site, const load::Reply& shown) {
    int64_t next = 0;
    for (const load::Reply& range : shown.items) {
      ASSERT_EQ(range.At(0).AsInteger(), next);
      const Address owner = fmt::format("{}:{}", range.At(2).At(0).text, range.At(2).At(1).integer);
      for (; next <= range.At(1).AsInteger(); ++next) {
        ASSERT_EQ(owner, AddressOf(OwnerOf(site, next)));
      }
    }
    EXPECT_EQ(next, kSlots);
  }

  Backups run{Uneven(WithNewSite())};
  LogMap map = run.plan().log_map();
  ClientPorts ports;
  Keys keys;
};

TEST_F(UnevenMap, IsWhatClientsOfBothSitesSee) {
  for (Site* site : {&run.primary(), &run.dr()}) {
    ExpectEachKeyOnce(*site);
    Keys found;
    for (Node& node : site->nodes()) {
      ExpectSlotsAt(*site, Ask(node, {"CLUSTER", "SLOTS"}));
      EXPECT_FALSE(Ask(node, {"DBSIZE"}).IsError());
      Scan(found, [&](const Bytes& at) { return Ask(node, {"SCAN", at, "MATCH", "pay*"}); });
    }
    EXPECT_EQ(std::set(found.begin(), found.end()).size(), keys.size());
  }
  EXPECT_FALSE(AskFor(run.primary(), "pay1", {"HARBOR.LOG", "4", "1", "0"}).IsRefusal());
  for (const LogId log : {kWithoutRecord, kYetToTake}) {
    EXPECT_THAT(
        Ask(*run.primary().Owner(log), {"HARBOR.LOG", fmt::to_string(Raw(log)), "1", "1"}).text,
        StartsWith("ERR no such log"));
  }
}

TEST_F(UnevenMap, LeadsAFollowingUserToThePrimarysOwners) {
  Node& standby = run.Owner(run.dr());
  ExpectSlotsAt(run.primary(), Ask(standby, {"CLUSTER", "SLOTS"}, User::kFollowing));
  for (const Bytes& key : keys) {
    const Address owner = AddressOf(OwnerOf(run.primary(), SlotOf(key)));
    EXPECT_EQ(Ask(standby, {"GET", key}, User::kFollowing).text,
              fmt::format("MOVED {} {}", SlotOf(key), owner));
  }
}

// Only the routing: no rows go with the slots.
TEST_F(UnevenMap, ChangesOnRunningNodesWithoutAChangeOfSettings) {
  Site& site = run.primary();
  const uint64_t version = site.view().settings.version;
  ChildLog child = map.splits.children().at(kYetToTake);
  child.has_taken = true;
  map.splits.Set(kYetToTake, child);
  site.etcd().Apply({.put = {{ChildKey(kYetToTake), PackMeta(child)}}});
  run.RunFor(1s);
  for (Node& node : site.nodes()) {
    ExpectSlotsAt(site, Ask(node, {"CLUSTER", "SLOTS"}));
  }
  ASSERT_EQ(map.LogOf(SlotOf("a")), kYetToTake);
  EXPECT_EQ(AskFor(site, "a", {"HARBOR.POSITION", "a"}).At(0).AsInteger(), Raw(kYetToTake));
  EXPECT_EQ(site.view().settings.version, version);
}

TEST_F(UnevenMap, KeepsItsKeysThroughAPromotionAndARejoin) {
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), /*consistent=*/false); });
  ExpectEachKeyOnce(run.dr());
  run.verbs.Complete("rejoin", [&] { return run.verbs.Rejoin(run.primary(), run.dr(), true); });
  for (const LogId log : run.logs()) {
    AwaitAnswer(run, run.primary(), log, Scenario::Request::kReadAll);
  }
  ExpectEachKeyOnce(run.primary());
}

TEST_F(UnevenMap, IsFoundInTheBlocksOnceEtcdIsLost) {
  Site& site = run.dr();
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  site.etcd().Wipe();
  site.BootStopped();
  run.RunFor(3s);
  run.verbs.Complete("recover", [&] { return run.verbs.Recover(site, ListedNodes(site)); });
  EXPECT_EQ(site.view().log_map(), map);
  ExpectEachKeyOnce(site);
}

TEST_F(UnevenMap, IsRestoredFromABackupOnlyIntoAClusterWithTheSameMap) {
  run.Must(run.BackUp());
  const auto set_taken = [&](bool has_taken) {
    ChildLog child = map.splits.children().at(kOfOneSlot);
    child.has_taken = has_taken;
    run.fresh().etcd().Apply({.put = {{ChildKey(kOfOneSlot), PackMeta(child)}}});
  };
  set_taken(false);
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kRefused, "slots"));
  set_taken(true);
  run.Must(run.Restore());
  ExpectEachKeyOnce(run.fresh());
}

TEST(UnevenMaps, KeepEveryPromiseThroughRandomStories) {
  ShowLog("off");
  for (const uint64_t seed : SeedRange("HARBOR_UNEVEN_SEEDS", 6)) {
    SCOPED_TRACE(seed);
    sim::Rng rng(~seed);
    Plan plan = Uneven(DrawPlan(rng));
    plan.drills = seed % 2 == 0;
    Deployment deployment(seed, std::move(plan));
    Story(deployment).Tell();
    deployment.drills().Finish();
    EXPECT_GT(deployment.clients().answered(), 0);
  }
}

}  // namespace
}  // namespace harbor::simulate
