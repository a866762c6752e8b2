// A scan of every node of a slot map misses no key, however logs move meanwhile.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/planning.h"
#include "core/base/slots.h"
#include "testkit/simulator/client_ports.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using testing::StartsWith;
using User = ClientPorts::User;
using Keys = std::multiset<Bytes>;

Plan PlanOf(Topology topology, FormatLevel ceiling) {
  Plan plan = MakePlan(topology);
  plan.logs = 5;
  plan.ceiling = ceiling;
  return plan;
}

class Scans : public testing::Test {
 protected:
  explicit Scans(Topology topology = Topology::kAlone, FormatLevel ceiling = FormatLevel::kNewest)
      : scenario(PlanOf(topology, ceiling)) {
    Settle();
    for (int i = 0; i < 40; ++i) {
      const Bytes key = *keys.insert(fmt::format("pay{}", i));
      Node* owner = site.Owner(scenario.plan().log_map().LogOf(SlotOf(key)));
      EXPECT_EQ(Ask(*owner, {"SET", key, "1"}).text, "OK");
    }
  }

  void Settle() {
    scenario.RunFor(20s);
    scenario.Await("the logs to stay", [&] {
      return PlanMoves(site.view(), /*balance=*/true).empty() &&
             std::ranges::all_of(scenario.logs(), [&](LogId log) { return site.Owner(log); });
    });
    ports.Join(site);
    scenario.RunFor(1ms);
  }

  load::Reply Ask(Node& node, load::Command command) {
    return scenario.Attempt(ports.Exchange(node, user, {std::move(command)}))->at(0);
  }

  // Yields the next cursor, or the error.
  Bytes Page(Node& node, const Bytes& cursor) {
    const load::Reply page = Ask(node, {"SCAN", cursor, "MATCH", "pay*", "COUNT", "3"});
    if (page.IsError()) return page.text;
    for (const load::Reply& key : page.items.at(1).items) {
      found.insert(key.text);
    }
    return page.items.at(0).text;
  }

  void Scan(Node& node, Bytes cursor = "0") {
    do {
      cursor = Page(node, cursor);
      ASSERT_TRUE(std::isdigit(cursor.at(0))) << cursor;
    } while (cursor != "0");
  }

  std::set<Node*> Map() {
    std::set<Node*> owners;
    for (const LogId log : scenario.logs()) {
      owners.insert(site.Owner(log));
    }
    return owners;
  }

  void ScanAllBut(const std::set<Node*>& map, const Node* left_out = nullptr) {
    for (Node* node : map) {
      if (node != left_out) Scan(*node);
    }
  }

  void ExpectAllFound() { EXPECT_EQ(std::set(found.begin(), found.end()).size(), keys.size()); }

  void Drain(const Node& node) {
    site.SetDuty(node, Duty::kDraining);
    Settle();
  }

  void Restart(Node& node) {
    node.machine.Crash();
    Settle();
    site.Boot(node);
    Settle();
  }

  // Yields whether the node's scan fails, or has all keys of the log.
  bool FailsOrCovers(Node& node, LogId log) {
    Bytes cursor = "0";
    do {
      cursor = Page(node, cursor);
    } while (cursor != "0" && std::isdigit(cursor.at(0)));
    return cursor != "0" || std::ranges::all_of(keys, [&](const Bytes& key) {
             return scenario.plan().log_map().LogOf(SlotOf(key)) != log || found.contains(key);
           });
  }

  Scenario scenario;
  Site& site = scenario.primary();
  ClientPorts ports;
  User user = User::kPlain;
  Keys keys;
  Keys found;
};

TEST_F(Scans, MissNoLogThatLeavesTheLastNodeThoughThatRestarts) {
  const std::set<Node*> map = Map();
  Node& last = scenario.Owner(site);
  ScanAllBut(map, &last);
  Drain(last);
  Restart(last);
  Scan(last);
  ExpectAllFound();
}

TEST_F(Scans, MissNoLogThatGoesToANodeWhichTheMapLacks) {
  Node& absent = scenario.Owner(site);
  absent.machine.Crash();
  Settle();
  const std::set<Node*> map = Map();
  site.Boot(absent);
  Settle();
  ASSERT_TRUE(Map().contains(&absent));
  ScanAllBut(map);
  ExpectAllFound();
}

TEST_F(Scans, FollowALogThroughAMoveAndTheDeathOfItsNextOwner) {
  Node& node = scenario.Owner(site);
  Scan(node);
  const Keys of_node = std::exchange(found, {});
  const Bytes cursor = Page(node, "0");
  ASSERT_NE(cursor, "0");
  Drain(node);
  scenario.Owner(site).machine.Crash();
  Scan(node, cursor);
  EXPECT_EQ(found, of_node);
}

TEST_F(Scans, RepeatNoMoreKeysWhileEtcdIsDown) {
  const std::set<Node*> map = Map();
  ScanAllBut(map);
  const Keys before = std::exchange(found, {});
  site.etcd().down = true;
  ScanAllBut(map);
  ExpectAllFound();
  EXPECT_EQ(found, before);
}

TEST_F(Scans, MissNoLogThatIsHandedToANodeWhichCannotHearOfIt) {
  Node& heir = scenario.Owner(site);
  const std::vector<LogId> logs = scenario.logs();
  const LogId log = *std::ranges::find_if(logs, [&](LogId id) { return site.Owner(id) != &heir; });
  site.etcd().cut_off = {heir.name()};
  const View view = site.view();
  const Epoch next{Raw(view.OwnerOf(log).epoch) + 1};
  site.etcd().Apply({.put = {{OwnerKey(log), PackMeta(NextOwner(view, log, heir.id(), next, 0))}}});
  EXPECT_TRUE(FailsOrCovers(heir, log));
}

TEST_F(Scans, MissNoLogThatOnlyANewNodeShowsHereWhileEtcdIsDown) {
  Node& heir = scenario.Owner(site);
  const std::vector<LogId> logs = scenario.logs();
  const LogId log = *std::ranges::find_if(logs, [&](LogId id) { return site.Owner(id) != &heir; });
  site.etcd().cut_off = {heir.name()};
  scenario.intercept = [&heir](const Scenario::Message& message) {
    const bool tells_view = message.method == "cluster.changes" || message.method == "cluster.news";
    return Scenario::Fate{.lost = tells_view && message.to.name == heir.name()};
  };
  Node& joined = site.AddNode();
  scenario.Await("the new node", [&] { return joined.core != nullptr; });
  scenario.RunFor(100ms);
  ASSERT_EQ(heir.core->cluster().view().Find(joined.id()), nullptr);

  // Only the new node hears of the move before etcd is lost.
  const View view = site.view();
  site.etcd().down = true;
  {
    const auto entered = joined.machine.Enter();
    const Epoch next{Raw(view.OwnerOf(log).epoch) + 1};
    joined.core->cluster().Learn({OwnerKey(log), PackMeta(NextOwner(view, log, heir.id(), next, 0)),
                                  view.LastRevision() + 1});
  }
  Scan(heir);
  for (const Bytes& key : keys) {
    EXPECT_TRUE(view.LogOf(SlotOf(key)) != log || found.contains(key)) << key;
  }
  scenario.intercept = nullptr;
}

// All members lose etcd just as it stores a move of log 0. Only a node that joins later sees that.
class ScansAfterAnUnheardMove : public Scans {
 protected:
  ScansAfterAnUnheardMove() {
    site.etcd().on_commit = [this](const MetaStore::Transaction& stored) {
      if (std::ranges::count(std::views::keys(stored.put), OwnerKey(Scenario::kLog)) == 0) return;
      for (Node& node : site.nodes()) {
        site.etcd().cut_off.insert(node.name());
      }
    };
  }
  ~ScansAfterAnUnheardMove() override {
    site.etcd().on_commit = nullptr;
    scenario.intercept = nullptr;
  }

  void AwaitMove() {
    scenario.Await("the move", [&] { return !site.etcd().cut_off.empty(); });
    site.etcd().on_commit = nullptr;
  }

  // Yields the node that the new one's map names for the log.
  Node& JoinUnheard() {
    scenario.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.method == "cluster.changes" ||
                                    message.method == "cluster.news"};
    };
    Node& joined = site.AddNode();
    scenario.Await("the new node", [&] { return joined.core != nullptr; });
    scenario.RunFor(100ms);
    site.etcd().down = true;
    const NodeId named = joined.core->cluster().view().OwnerOf(Scenario::kLog).node;
    EXPECT_NE(named, former.id());
    for (Node& node : site.nodes()) {
      if (&node == &joined) continue;
      EXPECT_EQ(node.core->cluster().view().Find(joined.id()), nullptr);
      EXPECT_EQ(node.core->cluster().view().OwnerOf(Scenario::kLog).node, former.id());
    }
    return *std::ranges::find(site.nodes(), named, &Node::id);
  }

  Node& former = scenario.Owner(site);
};

TEST_F(ScansAfterAnUnheardMove, MissNoLogThatWasHandedOver) {
  site.SetDuty(former, Duty::kDraining);
  AwaitMove();
  EXPECT_TRUE(FailsOrCovers(JoinUnheard(), Scenario::kLog));
}

// As when the former owner is itself a node that no other knows of.
TEST_F(ScansAfterAnUnheardMove, MissNoLogOfWhichOnlyTheHeirHasANote) {
  site.SetDuty(former, Duty::kDraining);
  AwaitMove();
  Node& heir = JoinUnheard();
  former.core->cluster().proposed_owners().clear();
  EXPECT_TRUE(FailsOrCovers(heir, Scenario::kLog));
}

// As when the heir has restarted since it was asked.
TEST_F(ScansAfterAnUnheardMove, MissNoLogOfWhichOnlyTheFormerOwnerHasANote) {
  site.SetDuty(former, Duty::kDraining);
  AwaitMove();
  Node& heir = JoinUnheard();
  heir.core->cluster().proposed_owners().clear();
  EXPECT_TRUE(FailsOrCovers(heir, Scenario::kLog));
}

TEST_F(ScansAfterAnUnheardMove, MissNoLogThatWasSeized) {
  former.machine.Isolate();
  AwaitMove();
  scenario.world().fabric().Heal();
  EXPECT_TRUE(FailsOrCovers(JoinUnheard(), Scenario::kLog));
}

TEST_F(Scans, CoverEveryLogWhileEtcdAndAnyNodeAreSilent) {
  Node& silent = scenario.Owner(site);
  Drain(silent);
  site.etcd().down = true;
  silent.machine.LosePower();
  Scan(scenario.Owner(site));
  EXPECT_EQ(found, keys);
}

TEST_F(Scans, RepeatKeysForAnHourAndARestartBringsNoOldOnesBack) {
  Node& drained = scenario.Owner(site);
  Drain(drained);
  scenario.RunFor(58min);
  Scan(drained);
  EXPECT_FALSE(std::exchange(found, {}).empty());
  scenario.RunFor(4min);
  ScanAllBut(Map());
  Scan(drained);
  EXPECT_EQ(std::exchange(found, {}), keys);

  // The claim of any log tells a new process which records are old.
  Restart(scenario.Owner(site));
  Restart(drained);
  Scan(drained);
  EXPECT_TRUE(found.empty());
}

class ScansOfAPair : public Scans {
 protected:
  ScansOfAPair() : Scans(Topology::kPair) {}
};

TEST_F(ScansOfAPair, ShowAConfirmingUserNoKeyThatThePeerLacksThoughAnotherNodeReadsIt) {
  Node& drained = scenario.Owner(site);
  Drain(drained);
  user = User::kConfirming;
  Scan(drained);
  EXPECT_FALSE(found.empty());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = CrossesLink(message)};
  };
  EXPECT_THAT(Page(drained, "0"), StartsWith("UNCONFIRMED"));
}

class ScansBeforeFinalizing : public Scans {
 protected:
  ScansBeforeFinalizing() : Scans(Topology::kAlone, FormatLevel::kSafeguards) {}
};

TEST_F(ScansBeforeFinalizing, FailForAnHourAfterAMove) {
  EXPECT_THAT(Page(scenario.Owner(site), "0"), StartsWith("ERR logs may have left this node"));
  scenario.RunFor(61min);
  ScanAllBut(Map());
  EXPECT_EQ(found, keys);
  Node& drained = scenario.Owner(site);
  Drain(drained);
  EXPECT_THAT(Page(drained, "0"), StartsWith("ERR logs may have left this node"));
}

}  // namespace
}  // namespace harbor::simulate
