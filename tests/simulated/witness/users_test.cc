// The users are the same at all sites that may lead.

#include "cli/operate/users.h"

#include "cli/operate/recover.h"
#include "core/runtime/racers.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/faults.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

constexpr const char* kRemoved = "removed";

using Names = std::vector<std::string>;

Result<UserChanged> SetPassword(Deployment& deployment, Site& site, std::string password) {
  Console console(site);
  return deployment.Attempt(ChangeUser(console, "app", [&](const UserRecords&) {
    return password == kRemoved ? std::nullopt : std::optional(UserAccount{password});
  }));
}

std::string PasswordAt(Site& site) {
  const UserAccounts accounts =
      AccountsInForce({{"app", {"of a file"}}}, UsersOf(site.view().settings));
  return accounts.contains("app") ? accounts.at("app").password_hash : kRemoved;
}

TEST(Users, AConfirmedChangeSurvivesALostEtcdAPromotionAndARejoin) {
  ThreeSites at;
  EXPECT_EQ(SetPassword(at.scenario, at.dr, "leaked")->confirmed, Names{"primary"});
  EXPECT_EQ(SetPassword(at.scenario, at.primary, kRemoved)->confirmed, Names{"dr"});
  at.Isolate("primary");
  CutPower(AllOf(at.dr));
  at.dr.etcd().Wipe();
  at.dr.BootStopped();
  at.RunFor(3s);
  at.Must([&](Command& command) {
    const Settings initial{.name = "dr", .code = at.dr.plan().code, .logs = 3};
    return Finish(Recover(command.Open(at.dr), initial, ListedNodes(at.dr), /*force=*/false));
  });
  at.Must(at.PromoteUnfenced(at.dr, ThreeSites::kForce));
  EXPECT_EQ(PasswordAt(at.dr), kRemoved);
  at.crowd.Finish();
  EXPECT_EQ(PasswordAt(at.primary), kRemoved);
}

TEST(Users, TheNewPrimarysChangeOverridesThoseOfTheOld) {
  ThreeSites at;
  at.Isolate("primary");
  for (const char* password : {"one", "two"}) {
    EXPECT_TRUE(SetPassword(at.scenario, at.primary, password)->unconfirmed.contains("dr"));
    EXPECT_EQ(PasswordAt(at.primary), password);
  }
  at.Must(at.Promote(at.dr));
  EXPECT_TRUE(SetPassword(at.scenario, at.dr, kRemoved)->unconfirmed.contains("primary"));
  at.fabric().Heal();
  at.RunFor(10s);
  EXPECT_TRUE(SetPassword(at.scenario, at.primary, "three").Is(Fault::kRefused));
  at.crowd.Finish();
  at.RunFor(5s);
  EXPECT_EQ(PasswordAt(at.primary), kRemoved);
  EXPECT_EQ(PasswordAt(at.dr), kRemoved);
}

TEST(Users, APeerThatOnlyReceivesNeitherGetsNorChangesThem) {
  ThreeSites at(Topology::kFanOut);
  Site& far = at.scenario.site("far");
  at.fabric().receivers = {{"primary", "far"}, {"dr", "far"}};
  EXPECT_EQ(SetPassword(at.scenario, at.primary, "secret")->confirmed, Names{"dr"});
  at.RunFor(10s);
  EXPECT_FALSE(far.view().settings.users);
  for (const char* password : {"one", "two"}) {
    EXPECT_EQ(SetPassword(at.scenario, far, password)->confirmed, Names{});
  }
  at.RunFor(10s);
  EXPECT_EQ(PasswordAt(at.primary), "secret");
  EXPECT_EQ(PasswordAt(at.dr), "secret");
}

TEST(Users, ANewPasswordAtOneSiteAndALowerAccessAtTheOtherBothStand) {
  ThreeSites at;
  const auto set = [&](Site& site, const UserAccount& account) {
    Console console(site);
    return at.scenario.Attempt(
        ChangeUser(console, "app", [&](const UserRecords&) { return account; }));
  };
  ASSERT_TRUE(set(at.primary, {"leaked", 3}).ok());
  at.fabric().Cut("primary", "dr");
  ASSERT_TRUE(set(at.dr, {"leaked", 1}).ok());
  ASSERT_TRUE(set(at.primary, {"new", 3}).ok());
  at.fabric().Heal();
  at.RunFor(10s);
  for (Site* site : {&at.primary, &at.dr}) {
    EXPECT_EQ(AccountsInForce({}, UsersOf(site->view().settings)).at("app"),
              (UserAccount{"new", 1}));
  }
}

TEST(Users, ARemovedPeerNeitherGetsNorChangesThem) {
  ThreeSites at(Topology::kFanOut);
  Site& far = at.scenario.site("far");
  ASSERT_EQ(SetPassword(at.scenario, at.primary, "shared")->confirmed.size(), 2);
  // It does not hear of its removal.
  at.Isolate("far");
  at.Must([&](Command& command) { return Finish(RemovePeer(command.Open(at.primary), "far")); });
  EXPECT_EQ(SetPassword(at.scenario, at.primary, "secret")->confirmed, Names{"dr"});
  at.fabric().Heal();
  at.RunFor(10s);
  EXPECT_EQ(PasswordAt(far), "shared");
  Result<UserChanged> removed = SetPassword(at.scenario, far, kRemoved);
  EXPECT_EQ(removed->confirmed, Names{});
  EXPECT_EQ(removed->unconfirmed.at("primary"), "it has no peer named far");
  at.RunFor(10s);
  EXPECT_EQ(PasswordAt(at.primary), "secret");
  EXPECT_EQ(PasswordAt(at.dr), "secret");
}

TEST(Users, PassAlongAChainBothWays) {
  Scenario scenario(MakePlan(Topology::kChain));
  AwaitMirrored(scenario, scenario.primary());
  Site& far = scenario.site("far");
  ASSERT_TRUE(SetPassword(scenario, scenario.primary(), "first").ok());
  scenario.Await("the change at the end", [&] { return PasswordAt(far) == "first"; });
  ASSERT_TRUE(SetPassword(scenario, far, "second").ok());
  scenario.Await("the change at the head",
                 [&] { return PasswordAt(scenario.primary()) == "second"; });
}

TEST(Users, ThoseOfTheFilesAreComparedAndNeverMerged) {
  ThreeSites at;
  const auto set_file = [](Site& site, const UserAccounts& accounts) {
    for (Node& node : site.nodes()) {
      const auto entered = node.machine.Enter();
      node.core->SetFileUsers(accounts);
    }
  };
  set_file(at.primary, {{"same", {"a"}}, {"other", {"b"}}, {"app", {"c"}}, {"only", {"d"}}});
  set_file(at.dr, {{"same", {"a"}}, {"other", {"e"}}, {"viewer", {"f"}}});
  ASSERT_TRUE(SetPassword(at.scenario, at.primary, "recorded").ok());
  at.RunFor(5s);
  for (Site* site : {&at.primary, &at.dr}) {
    Node& node = at.scenario.Owner(*site);
    const auto entered = node.machine.Enter();
    const UserComparison found = node.core->Status().users.value().at(0);
    EXPECT_EQ(found.standby, "dr");
    EXPECT_EQ(found.lacking, Names{"only"});
    EXPECT_EQ(found.differing, Names{"other"});
    EXPECT_EQ(found.unconfirmed, Names{});
    EXPECT_EQ(UsersOf(site->view().settings).size(), 1);
  }
}

TEST(Users, EndUpTheSameAfterFaultsWithNoConfirmedChangeUndone) {
  size_t confirmations = 0;
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario(MakePlan(seed % 2 == 0 ? Topology::kFanOut : Topology::kPair), seed);
    AwaitMirrored(scenario, scenario.primary());
    ASSERT_TRUE(SetPassword(scenario, scenario.primary(), "0").ok());
    Faults faults(scenario);
    faults.Start();
    int last_confirmed = 0;
    for (int change = 1; change < 8; ++change) {
      Site& site = scenario.rng().Pick(scenario.sites());
      auto changed = SetPassword(scenario, site, std::to_string(change));
      if (changed.ok() && changed->confirmed.size() + 1 == scenario.sites().size()) {
        last_confirmed = change;
        ++confirmations;
      }
      scenario.RunFor(scenario.rng().Between(0s, 1s));
    }
    faults.Heal();
    scenario.Finish();
    scenario.Await("the same users", [&] {
      return std::ranges::all_of(scenario.sites(), [&](Site& site) {
        return PasswordAt(site) == PasswordAt(scenario.primary());
      });
    });
    EXPECT_GE(std::stoi(PasswordAt(scenario.primary())), last_confirmed);
  }
  EXPECT_GT(confirmations, 20);
}

}  // namespace
}  // namespace harbor::simulate
