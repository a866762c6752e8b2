// A node that answers the others and reaches etcd, but whose own calls to them fail, or its large
// ones.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

void ExpectItAloneToStayDown(size_t nodes, bool refused) {
  Plan plan = QuietSite({1, 2}, nodes);
  plan.logs = nodes;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(3s);
  const std::string broken = scenario.Owner(site).name();
  scenario.intercept = [&](const Scenario::Message& message) {
    const bool is_reply = message.reply != nullptr;
    const std::string& caller = is_reply ? message.to.name : message.from.name;
    if (caller != broken || message.from.name == message.to.name) return Scenario::Fate{};
    if (refused && is_reply) *message.reply = Error(Fault::kUnreachable, "refused");
    return Scenario::Fate{.lost = !refused};
  };
  scenario.RunFor(20s);
  for (int looks = 0; looks < 100; ++looks) {
    scenario.RunFor(300ms);
    for (const View view = site.view(); const auto& [id, member] : view.members) {
      ASSERT_EQ(member.up, member.name != broken) << member.name;
    }
  }
  scenario.Write();
  scenario.Finish();
}

TEST(CannotCallOut, ANodeWhoseCallsAreDroppedMarksItselfDown) {
  ExpectItAloneToStayDown(4, /*refused=*/false);
  ExpectItAloneToStayDown(6, /*refused=*/false);
}

TEST(CannotCallOut, SoDoesOneWhoseCallsAreRefused) { ExpectItAloneToStayDown(6, /*refused=*/true); }

TEST(CannotCallOut, ANodeThatCannotCallEtcdEitherLosesItsLogsWithinThreeSeconds) {
  for (const size_t nodes : {4, 6, 12}) {
    SCOPED_TRACE(nodes);
    Scenario scenario(QuietSite({1, 2}, nodes));
    Site& site = scenario.primary();
    scenario.Write();
    scenario.RunFor(3s);
    const Node& broken = scenario.Owner(site);
    site.etcd().cut_off = {broken.name()};
    scenario.intercept = [&](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.reply == nullptr &&
                                    message.from.name == broken.name() &&
                                    message.to.name != broken.name()};
    };
    const auto has_heir = [&] {
      const Node* owner = site.Owner(Scenario::kLog);
      return owner != nullptr && owner != &broken;
    };
    scenario.RunFor(3s);
    ASSERT_TRUE(has_heir()) << scenario.Describe();
    for (int looks = 0; looks < 50; ++looks) {
      scenario.RunFor(300ms);
      for (const View view = site.view(); const auto& [id, member] : view.members) {
        ASSERT_EQ(member.up, id != broken.id()) << member.name;
      }
    }
    scenario.Write();
    site.etcd().cut_off.clear();
    scenario.intercept = nullptr;
    scenario.Await("it to return", [&] { return site.view().Find(broken.id())->up; });
    for (int looks = 0; looks < 50; ++looks) {
      scenario.RunFor(100ms);
      ASSERT_TRUE(site.view().Find(broken.id())->up);
    }
    scenario.Finish();
  }
}

TEST(CannotCallOut, ANodeWhosePathDropsLargeMessagesDoesNotReturnOnSmallOnes) {
  for (const bool inbound : {false, true}) {
    Scenario scenario(QuietSite({1, 2}, 6));
    Site& site = scenario.primary();
    scenario.Write();
    Node& node = scenario.Owner(site);
    const auto is_up = [&] { return site.view().Find(node.id())->up; };
    node.machine.Pause();
    scenario.Await("it to be marked down", [&] { return !is_up(); });
    scenario.intercept = [&](const Scenario::Message& message) {
      Result<Bytes> body = message.reply ? *message.reply : Bytes(message.request);
      const bool large = body.ok() && body->size() > 9000;
      return Scenario::Fate{.lost =
                                large && (inbound ? message.to : message.from).name == node.name()};
    };
    node.machine.Resume();
    scenario.RunFor(30s);
    EXPECT_FALSE(is_up());
    scenario.intercept = {};
    scenario.Await("it to return", is_up);
    scenario.Finish();
  }
}

bool TwoCutOffNodesAccuseTheOtherThree(uint64_t seed) {
  Scenario scenario(QuietSite({1, 2}, 5), seed);
  Site& site = scenario.primary();
  scenario.Write();
  const std::set<std::string> few{site.nodes()[3].name(), site.nodes()[4].name()};
  scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = few.contains(message.from.name) != few.contains(message.to.name)};
  };
  scenario.RunFor(40s);
  bool is_accused = false;
  for (int looks = 0; looks < 800; ++looks) {
    scenario.RunFor(100ms);
    for (const View view = site.view(); const auto& [id, member] : view.members) {
      is_accused |= !member.up && !few.contains(member.name);
    }
  }
  scenario.intercept = nullptr;
  scenario.Finish();
  return is_accused;
}

// Which side marks the other first is a race.
TEST(CutOffMinority, StopsMarkingTheOthersDown) {
  bool is_accused = false;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    is_accused |= TwoCutOffNodesAccuseTheOtherThree(seed);
  }
  EXPECT_FALSE(is_accused);
}

TEST(CutOffMinority, OfAnySizeAndPlaceLeavesTheLogWithTheMajority) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    const size_t nodes = std::array{5, 7, 8, 11}[seed % 4];
    Scenario scenario(QuietSite({1, 2}, nodes), seed);
    Site& site = scenario.primary();
    scenario.Write();
    std::set<std::string> few;
    while (few.size() < (nodes - 1) / 2) {
      few.insert(site.nodes()[scenario.rng().Next() % nodes].name());
    }
    scenario.intercept = [&](const Scenario::Message& message) {
      return Scenario::Fate{.lost =
                                few.contains(message.from.name) != few.contains(message.to.name)};
    };
    scenario.RunFor(40s);
    for (int looks = 0; looks < 100; ++looks) {
      scenario.RunFor(200ms);
      for (const View view = site.view(); const auto& [id, member] : view.members) {
        ASSERT_EQ(member.up, !few.contains(member.name)) << member.name;
      }
    }
    // It may not open there, since more than m of its holders can be beyond the cut.
    EXPECT_FALSE(few.contains(site.node(site.view().OwnerOf(Scenario::kLog).node).name()));
    scenario.Finish();
  }
}

TEST(CannotCallOut, ALoneSurvivorStillMarksTheOthersDown) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(3s);
  const Node& survivor = scenario.Owner(site);
  for (Node& node : site.nodes()) {
    if (&node != &survivor) node.machine.LosePower();
  }
  scenario.RunFor(20s);
  for (const View view = site.view(); const auto& [id, member] : view.members) {
    EXPECT_EQ(member.up, id == survivor.id()) << member.name;
  }
  scenario.Finish();
}

TEST(CannotCallOut, ALoneSurvivorServesThoughItWasMarkedDown) {
  for (const bool silently : {false, true}) {
    Scenario scenario(QuietSite({1, 2}, 3));
    Site& site = scenario.primary();
    const Position last = scenario.Write();
    scenario.RunFor(3s);
    Node& survivor = *scenario.Holders(site).back();
    survivor.machine.Pause();
    scenario.Await("it to be marked down", [&] { return !site.view().Find(survivor.id())->up; });
    for (Node& node : site.nodes()) {
      if (&node != &survivor) silently ? node.machine.LosePower() : node.machine.Crash();
    }
    survivor.machine.Resume();
    scenario.RunFor(50s);
    ASSERT_EQ(site.Owner(Scenario::kLog), &survivor) << scenario.Describe();
    EXPECT_GE(scenario.ReadAll(site), last);
    scenario.Finish();
  }
}

}  // namespace
}  // namespace harbor::simulate
