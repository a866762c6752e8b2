// A following user is served only by the primary, and no wait confirms a write that was dropped.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/base/slots.h"
#include "node/requests/primary_search.h"
#include "testkit/simulator/client_ports.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;
using User = ClientPorts::User;

class FollowingUser : public testing::Test {
 protected:
  explicit FollowingUser(Topology topology = Topology::kPair) : scenario(MakePlan(topology)) {
    scenario.Write();
    AwaitMirrored(scenario, scenario.primary());
  }

  ClientPorts::Replies Send(Node& node, std::vector<load::Command> commands,
                            User as = User::kFollowing) {
    return *scenario.Attempt(ports.Exchange(node, as, std::move(commands)));
  }

  Bytes Ask(Site& site, load::Command command, User as = User::kFollowing) {
    return Send(scenario.Owner(site), {std::move(command)}, as).at(0).text;
  }

  Address AddressOfOwner(Site& site) {
    const Cluster& cluster = scenario.Owner(site).core->cluster();
    return cluster.view().Find(cluster.self())->client_address;
  }

  Bytes MovedTo(Site& site) {
    return fmt::format("MOVED {} {}", SlotOf("k"), AddressOfOwner(site));
  }

  void ExpectAllNodesPointTo(Site& site, Site& primary) {
    for (Node& node : site.nodes()) {
      const auto replies = Send(node, {{"CLUSTER", "SLOTS"}, {"GET", "k"}, {"SET", "k", "v"}});
      const auto& owner = replies.at(0).items.at(0).items.at(2).items;
      EXPECT_EQ(fmt::format("{}:{}", owner.at(0).text, owner.at(1).integer),
                AddressOfOwner(primary));
      EXPECT_EQ(replies.at(1).text, MovedTo(primary));
      EXPECT_EQ(replies.at(2).text, MovedTo(primary));
    }
  }

  // Yields the era of the write.
  Bytes Pay(Site& site) {
    const auto replies =
        Send(scenario.Owner(site), {{"MULTI"}, {"INCR", "k"}, {"HARBOR.ERA", "k"}, {"EXEC"}});
    return replies.at(3).items.at(1).text;
  }

  load::Reply Wait(Site& site, const Bytes& era) {
    return Send(scenario.Owner(site), {{"HARBOR.WAIT", "k", "5000", "ERA", era}}).at(0);
  }

  // Yields the name of the write's entry.
  Bytes PayInEntry(Site& site) {
    const auto replies =
        Send(scenario.Owner(site), {{"MULTI"}, {"INCR", "k"}, {"HARBOR.ENTRY", "k"}, {"EXEC"}});
    return replies.at(3).items.at(1).text;
  }

  load::Reply WaitForEntry(Site& site, const Bytes& entry) {
    return Send(scenario.Owner(site), {{"HARBOR.WAIT", "k", "5000", "ENTRY", entry}}).at(0);
  }

  void Promote(Site& site) {
    user.Complete("promote", [&] { return user.Promote(site, false); });
  }

  Scenario scenario;
  ClientPorts ports;
  Operator user{scenario};
};

TEST_F(FollowingUser, IsSentToThePrimaryByEveryNodeOfAStandby) {
  ASSERT_EQ(Ask(scenario.primary(), {"SET", "k", "v"}), "OK");
  ExpectAllNodesPointTo(scenario.dr(), scenario.primary());
  EXPECT_EQ(Ask(scenario.dr(), {"WATCH", "k"}), MovedTo(scenario.primary()));
  EXPECT_EQ(Ask(scenario.dr(), {"HARBOR.POSITION", "k"}), MovedTo(scenario.primary()));
  EXPECT_THAT(Ask(scenario.dr(), {"SCAN", "0"}), StartsWith("ERR this node is not the primary's"));

  AwaitMirrored(scenario, scenario.primary());
  EXPECT_EQ(Ask(scenario.dr(), {"GET", "k"}, User::kPlain), "v");
  EXPECT_EQ(Send(scenario.Owner(scenario.dr()), {{"HARBOR.LOCAL"}, {"GET", "k"}}).at(1).text, "v");
}

TEST_F(FollowingUser, FollowsASwitchoverAndItsReversal) {
  Site* from = &scenario.primary();
  Site* to = &scenario.dr();
  for (int turn = 0; turn < 2; ++turn, std::swap(from, to)) {
    ExpectAllNodesPointTo(*to, *from);
    user.Complete("switchover", [&] { return user.Switchover(*from, *to); });
    ExpectAllNodesPointTo(*from, *to);
    EXPECT_EQ(Ask(*to, {"SET", "k", "v"}), "OK");
    EXPECT_EQ(Send(scenario.Owner(*to), {{"ROLE"}}).at(0).items.at(0).text, "master");
    EXPECT_EQ(Send(scenario.Owner(*from), {{"ROLE"}}).at(0).items.at(0).text, "slave");
    AwaitMirrored(scenario, *to);
  }
}

Task<> WriteUntilRefused(ClientPorts& ports, Node& node, Bytes& refusal) {
  while (refusal.empty()) {
    const std::vector<load::Command> write = {{"INCR", "k"}};
    const load::Reply reply = (co_await ports.Exchange(node, User::kFollowing, write)).at(0);
    if (reply.IsError()) refusal = reply.text;
  }
}

Task<> Both(Task<> one, Task<> other) {
  Gather<> tasks;
  tasks.Add(0, std::move(one));
  tasks.Add(0, std::move(other));
  while (auto ended = co_await tasks.Next()) {
    *ended->result;
  }
}

TEST_F(FollowingUser, SeesOnlyARedirectionDuringASwitchover) {
  Bytes refusal;
  Node& owner = scenario.Owner(scenario.primary());
  user.Complete("switchover", [&] {
    return Both(WriteUntilRefused(ports, owner, refusal),
                user.Switchover(scenario.primary(), scenario.dr()));
  });
  EXPECT_EQ(refusal, MovedTo(scenario.dr()));
}

TEST_F(FollowingUser, GetsAnErrorAndNoOldValueWhileNoPrimaryIsKnown) {
  ExpectAllNodesPointTo(scenario.dr(), scenario.primary());
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(5s);
  EXPECT_THAT(Ask(scenario.dr(), {"GET", "k"}), StartsWith("CLUSTERDOWN"));
  EXPECT_THAT(Ask(scenario.dr(), {"CLUSTER", "SLOTS"}), StartsWith("CLUSTERDOWN"));

  Promote(scenario.dr());
  EXPECT_EQ(Ask(scenario.dr(), {"SET", "k", "v"}), "OK");
  scenario.world().fabric().Heal();
  scenario.RunFor(10s);
  ExpectAllNodesPointTo(scenario.primary(), scenario.dr());
}

// It may name a node that the client has never reached, and node-redis would wait for that one.
TEST_F(FollowingUser, IsNotGivenTheLastMapOfAPrimaryThatHasDied) {
  ExpectAllNodesPointTo(scenario.dr(), scenario.primary());
  for (Node& node : scenario.primary().nodes()) {
    node.machine.Crash();
  }
  scenario.RunFor(200ms);
  EXPECT_THAT(Ask(scenario.dr(), {"CLUSTER", "SLOTS"}), StartsWith("CLUSTERDOWN"));
}

TEST_F(FollowingUser, MustNameAnEraToWait) {
  for (const load::Command& wait : std::vector<load::Command>{{"HARBOR.WAIT", "k", "0"},
                                                              {"HARBOR.WAIT", "k", "dr", "0"},
                                                              {"HARBOR.WATERMARK", "k", "dr"},
                                                              {"WAIT", "1", "0"},
                                                              {"WAITAOF", "0", "1", "0"}}) {
    EXPECT_THAT(Ask(scenario.primary(), wait), AllOf(HasSubstr("--confirm"), HasSubstr("--local")));
  }
  const Bytes era = Ask(scenario.primary(), {"HARBOR.ERA", "k"});
  EXPECT_EQ(Pay(scenario.primary()), era);
  EXPECT_EQ(Wait(scenario.primary(), era).integer, 1);
}

TEST_F(FollowingUser, IsNotToldThatADroppedWriteIsSafe) {
  ASSERT_EQ(Wait(scenario.primary(), Pay(scenario.primary())).integer, 1);
  scenario.world().fabric().Cut("primary", "dr");
  const Bytes dropped = Pay(scenario.primary());
  Promote(scenario.dr());
  scenario.world().fabric().Heal();
  user.Complete("rejoin", [&] { return user.Rejoin(scenario.primary(), scenario.dr(), false); });
  AwaitMirrored(scenario, scenario.dr());

  EXPECT_EQ(Ask(scenario.dr(), {"GET", "k"}), "1");
  EXPECT_THAT(Wait(scenario.dr(), dropped).text, StartsWith("STALEERA"));
  EXPECT_EQ(Wait(scenario.dr(), Pay(scenario.dr())).integer, 1);
  user.Complete("switchover", [&] { return user.Switchover(scenario.dr(), scenario.primary()); });
  EXPECT_THAT(Wait(scenario.primary(), dropped).text, StartsWith("STALEERA"));
}

TEST_F(FollowingUser, IsToldOfEachEntryWhetherAPromotionKeptIt) {
  const Bytes kept = PayInEntry(scenario.primary());
  scenario.Owner(scenario.primary()).machine.Crash();
  ASSERT_EQ(WaitForEntry(scenario.primary(), kept).integer, 1);
  scenario.primary().BootStopped();
  scenario.world().fabric().Cut("primary", "dr");
  const Bytes dropped = PayInEntry(scenario.primary());
  Promote(scenario.dr());
  EXPECT_EQ(WaitForEntry(scenario.primary(), kept).Describe(), "0") << "it cannot know of its heir";
  EXPECT_EQ(WaitForEntry(scenario.primary(), dropped).Describe(), "0");
  scenario.Write(scenario.dr(), 50);
  scenario.world().fabric().Heal();
  user.Complete("rejoin", [&] { return user.Rejoin(scenario.primary(), scenario.dr(), false); });
  AwaitMirrored(scenario, scenario.dr());

  EXPECT_THAT(WaitForEntry(scenario.dr(), dropped).text, StartsWith("STALEERA"));
  EXPECT_EQ(WaitForEntry(scenario.dr(), kept).integer, 1);
  const Bytes later = PayInEntry(scenario.dr());
  user.Complete("switchover", [&] { return user.Switchover(scenario.dr(), scenario.primary()); });
  EXPECT_THAT(WaitForEntry(scenario.primary(), dropped).text, StartsWith("STALEERA"));
  EXPECT_EQ(WaitForEntry(scenario.primary(), later).integer, 1);
}

TEST_F(FollowingUser, CostsNothingOnceItHasLeft) {
  size_t searches = 0;
  scenario.intercept = [&](const sim::Fabric::Message& message) {
    searches += message.method == FindPrimary::kMethod;
    return sim::Fabric::Fate{};
  };
  ExpectAllNodesPointTo(scenario.dr(), scenario.primary());
  scenario.RunFor(15s);
  EXPECT_GT(std::exchange(searches, 0), 0);
  scenario.RunFor(15s);
  EXPECT_EQ(searches, 0);
  scenario.Finish();
}

class FollowingAmongThree : public FollowingUser, public testing::WithParamInterface<Topology> {
 protected:
  FollowingAmongThree() : FollowingUser(GetParam()) {}
};

TEST_P(FollowingAmongThree, IsSentStraightToThePrimaryAndNeverToAStandby) {
  Site& far = scenario.site("far");
  ExpectAllNodesPointTo(far, scenario.primary());
  ExpectAllNodesPointTo(scenario.dr(), scenario.primary());
  scenario.world().fabric().Cut("primary", "dr");
  scenario.world().fabric().Cut("primary", "far");
  scenario.RunFor(5s);
  EXPECT_THAT(Ask(far, {"GET", "k"}), StartsWith("CLUSTERDOWN"));
  EXPECT_THAT(Ask(scenario.dr(), {"GET", "k"}), StartsWith("CLUSTERDOWN"));
}

INSTANTIATE_TEST_SUITE_P(Sites, FollowingAmongThree,
                         testing::Values(Topology::kChain, Topology::kRing, Topology::kFanOut));

}  // namespace
}  // namespace harbor::simulate
