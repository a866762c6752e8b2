#include <gtest/gtest.h>

#include "cluster/members/upkeep/record_upkeep.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void FlipEverywhere(Site& site, const std::string& key, size_t bit) {
  for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
    site.etcd().FlipBit(member, key, bit);
  }
}

void CrashAll(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.Crash();
  }
}

std::string ProblemOfLog(Site& site) {
  Node& owner = site.node(site.view().OwnerOf(Scenario::kLog).node);
  const auto entered = owner.machine.Enter();
  return owner.core->Status().logs.at(0).problem;
}

TEST(DamagedRecord, OnTwoMembersIsReadFromTheThirdAndMended) {
  for (size_t bit = 0; bit < 400; bit += 57) {
    Scenario scenario(QuietSite({1, 2}, 4));
    Site& site = scenario.primary();
    const Position last = scenario.Write(3);
    CrashAll(site);
    for (const auto& [key, record] : site.etcd().records()) {
      site.etcd().FlipBit(bit % 2, key, bit);
      site.etcd().FlipBit(2, key, bit);
    }
    scenario.Finish();
    EXPECT_GE(scenario.ReadAll(site), last);
    scenario.RunFor(40s);
    for (const auto& [key, record] : site.etcd().records()) {
      EXPECT_TRUE(record.value.empty() || !site.etcd().IsDamaged(key)) << key;
    }
  }
}

TEST(DamagedRecord, OnAllMembersIsMendedFromTheViewOfARunningNode) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write(3);
  const Bytes settings = site.etcd().Get(SettingsKey()).value;
  FlipEverywhere(site, SettingsKey(), 200);
  scenario.RunFor(40s);
  EXPECT_FALSE(site.etcd().IsDamaged(SettingsKey()));
  EXPECT_EQ(site.etcd().Get(SettingsKey()).value, settings);
  scenario.Finish();
}

TEST(DamagedRecord, APointerThatIsDamagedOrLostKeepsItsLogClosedAndIsNamed) {
  for (const bool lost : {false, true}) {
    Scenario scenario(QuietSite({1, 2}, 4));
    Site& site = scenario.primary();
    scenario.Write(3);
    const std::string key = PointerKey(Scenario::kLog);
    const Bytes pointer = site.etcd().Get(key).value;
    scenario.Owner(site).machine.Crash();
    lost ? site.etcd().Lose(key) : FlipEverywhere(site, key, 100);
    scenario.RunFor(12s);
    EXPECT_EQ(site.Owner(Scenario::kLog), nullptr);
    EXPECT_TRUE(ProblemOfLog(site).starts_with("etcd's record harbor/pointer/0 is damaged"));
    site.etcd().Apply({.put = {{key, pointer}}});
    scenario.Finish();
  }
}

TEST(UnsealedRecords, OpenAndGetTheirChecksums) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write(3);
  CrashAll(site);
  site.etcd().Unseal();
  View earlier = site.view();
  for (auto& [id, member] : earlier.members) {
    member.release = 0;
  }
  EXPECT_THROW(RequireUpgraded(earlier), Error);
  site.etcd().FlipBit(0, SettingsKey(), 20);
  scenario.Finish();
  scenario.RunFor(5s);
  for (const auto& [key, record] : site.etcd().records()) {
    EXPECT_EQ(record.check, MetaStore::Check::kPassed) << key;
  }
}

TEST(StaleReplies, NeverPassForAFullReadOfTheView) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write();
  site.etcd().stale_reply_chance = 0.5;
  int answered = 0;
  for (int step = 0; step < 100; ++step) {
    site.ChangeSettings([](Settings& /*settings*/) {});
    auto view = scenario.Attempt(ReadView(site.admin().meta()));
    if (!view.ok()) continue;
    ++answered;
    EXPECT_EQ(view->settings.version, site.view().settings.version);
  }
  EXPECT_GT(answered, 50);
}

TEST(StaleReplies, NeitherStopANodeFollowingNorTakeItsViewBack) {
  for (const double chance : {0.5, 1.0}) {
    Scenario scenario(QuietSite({1, 2}, 4));
    Site& site = scenario.primary();
    scenario.Write(3);
    site.etcd().stale_reply_chance = chance;
    const auto touch_settings = [&] {
      return site.etcd().Apply({.put = {{SettingsKey(), site.etcd().Get(SettingsKey()).value}}});
    };
    std::map<NodeId, MetaStore::Revision> seen;
    for (int step = 0; step < 100; ++step) {
      touch_settings();
      scenario.RunFor(100ms);
      for (Node& node : site.nodes()) {
        const MetaStore::Revision now = node.core->cluster().view().RevisionOf(SettingsKey());
        EXPECT_GE(now, std::exchange(seen[node.id()], now));
      }
    }
    site.etcd().stale_reply_chance = 0;
    const MetaStore::Revision latest = touch_settings().revision;
    scenario.RunFor(2s);
    for (Node& node : site.nodes()) {
      EXPECT_EQ(node.core->cluster().view().RevisionOf(SettingsKey()), latest);
    }
    scenario.Finish();
  }
}

}  // namespace
}  // namespace harbor::simulate
