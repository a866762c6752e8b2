#include "log/takeover/census_tree.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "log/takeover/census_answers.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

using Message = sim::Fabric::Message;
using Fate = sim::Fabric::Fate;

// Nothing marks a node down here, so the tree has to find each failure by itself.
class CensusRig : public StoreRig {
 public:
  CensusRig(size_t count, size_t fanout, uint64_t seed = 1) : StoreRig({1, 2}, count, seed) {
    on_start = [this, fanout](Node& node) {
      const auto entered = node.machine.Enter();
      const auto recall = [this, id = node.member.id()] { return memories[id]; };
      ServeCensusAnswers(*node.server, *node.store, recall);
      trees_[node.member.id()] = &node.machine.Own(
          std::make_unique<CensusTree>(*node.cluster, *node.server, fanout, recall));
    };
    for (auto& [id, node] : nodes) {
      on_start(node);
      in_order.push_back(&node);
    }
  }
  ~CensusRig() {
    world.fabric().intercept = nullptr;
    for (Node* node : in_order) {
      node->machine.Crash();
    }
  }

  Future<Tally> Begin(Node& heir, Questions questions = {{kLog}}) {
    return harbor::Start(scope_, heir.machine.Call(trees_.at(heir.member.id())->Ask(questions)));
  }
  Tally Ask(Node& heir, Questions questions = {{kLog}}) {
    return world.Run(Begin(heir, std::move(questions)).Get());
  }

  void Put(Node& node, const CopyId& copy) {
    const AppendBlocks append{copy, node.member.incarnation, 0, Priority::kFlush, "blocks"};
    world.Run(cluster.Call(node.member.id(), append));
  }

  std::vector<Node*> in_order;
  std::map<NodeId, EtcdMemory> memories;

 private:
  std::map<NodeId, CensusTree*> trees_;
  Scope scope_;
};

CopyId DirectoryOf(size_t log, uint64_t serial = 1) {
  return {static_cast<LogId>(log), StoreRig::kEpoch, serial, StreamKind::kDirectory};
}

bool Has(const Tally& tally, const StoreRig::Node& node, const CopyId& id) {
  return std::ranges::any_of(tally.copies, [&](const Tally::Copy& copy) {
    return copy.node == node.member.id() && copy.id == id;
  });
}

struct Costs {
  size_t calls = 0;
  size_t most_calls = 0;  // From or to one node.
  size_t bytes = 0;
};

// Each node is the heir of a log, whose directory is on the next node.
Costs CostsOfARestart(size_t count) {
  CensusRig rig(count, 16);
  for (size_t i = 0; i < count; ++i) {
    rig.Put(*rig.in_order[(i + 1) % count], DirectoryOf(i));
  }
  Costs costs;
  std::map<std::string, size_t> calls;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.reply != nullptr) {
      costs.bytes += message.request.size() + (**message.reply).size();
    } else {
      ++costs.calls;
      costs.most_calls =
          std::max({costs.most_calls, ++calls[message.from.name], ++calls[message.to.name]});
    }
    return Fate{};
  };
  std::vector<Future<Tally>> tallies;
  for (size_t i = 0; i < count; ++i) {
    tallies.push_back(rig.Begin(*rig.in_order[i], {{static_cast<LogId>(i)}}));
  }
  for (size_t i = 0; i < count; ++i) {
    const Tally tally = rig.world.Run(tallies[i].Get());
    EXPECT_EQ(tally.heard.size(), count);
    EXPECT_EQ(tally.copies.size(), 1);
    EXPECT_TRUE(Has(tally, *rig.in_order[(i + 1) % count], DirectoryOf(i)));
  }
  return costs;
}

TEST(CensusTree, CostsEachNodeAFewCallsHoweverManyHeirsAsk) {
  for (const size_t count : {50, 500}) {
    const Costs costs = CostsOfARestart(count);
    EXPECT_LE(costs.calls, 8 * count);
    EXPECT_LE(costs.most_calls, 300);
    // Each heir learns who answered.
    EXPECT_LE(costs.bytes / count, 20 * count);
  }
}

TEST(CensusTree, GivesNoHeirAnAnswerFromBeforeItAsked) {
  for (size_t second = 0; second < 9; ++second) {
    CensusRig rig(9, 2);
    // It holds the first round up.
    rig.in_order[3]->machine.Pause();
    const Future<Tally> first = rig.Begin(*rig.in_order[5]);
    rig.world.RunFor(100ms);
    rig.Put(*rig.in_order[7], DirectoryOf(0));
    ASSERT_FALSE(first.ready());
    rig.in_order[3]->machine.Resume();
    EXPECT_TRUE(Has(rig.Ask(*rig.in_order[second]), *rig.in_order[7], DirectoryOf(0)));
    EXPECT_TRUE(rig.world.Run(first.Get()).copies.empty());
  }
}

// Nodes fail before the census and during it.
TEST(CensusTree, HearsEveryNodeThatIsWellWhateverBefallsItsRelays) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    CensusRig rig(20, 2 + seed % 3, seed);
    sim::Rng& rng = rig.world.rng();
    std::vector<StoreRig::Node*> well = rig.in_order;
    rng.Shuffle(well);
    std::vector<StoreRig::Node*> ill(rng.Between(1, 8));
    for (StoreRig::Node*& node : ill) {
      node = well.back();
      well.pop_back();
    }
    std::vector<Future<Tally>> tallies;
    for (size_t log = 0; log < well.size(); ++log) {
      rig.Put(*well[well.size() - 1 - log], DirectoryOf(log));
      tallies.push_back(rig.Begin(*well[log], {{static_cast<LogId>(log)}}));
      if (log >= ill.size()) continue;
      rig.world.RunFor(rng.Between(0us, 1500us));
      sim::Machine& machine = ill[log]->machine;
      const size_t fault = rng.Below(4);
      if (fault == 0) machine.Crash();
      if (fault == 1) machine.LosePower();
      if (fault == 2) machine.Pause();
      if (fault == 3) rig.Start(*ill[log]);
    }
    for (size_t log = 0; log < well.size(); ++log) {
      const Tally tally = rig.world.Run(tallies[log].Get());
      for (const StoreRig::Node* node : well) {
        ASSERT_EQ(tally.IncarnationOf(node->member.id()), node->member.incarnation);
      }
      ASSERT_TRUE(Has(tally, *well[well.size() - 1 - log], DirectoryOf(log)));
    }
  }
}

TEST(CensusTree, GoesRoundARelayWhoseCallsAreLost) {
  for (const size_t place : {0, 3, 9}) {
    CensusRig rig(27, 3);
    rig.world.fabric().intercept = [&](const Message& message) {
      return Fate{.lost = message.reply == nullptr &&
                          message.from.name == rig.in_order[place]->machine.name()};
    };
    EXPECT_EQ(rig.Ask(*rig.in_order[11]).heard.size(), 27);
  }
}

TEST(CensusTree, HearsTheNodesThatOnlyTheHeirCanReach) {
  for (const size_t hidden : {1, 3, 12}) {
    CensusRig rig(27, 3);
    StoreRig::Node& heir = *rig.in_order[4];
    const auto is_hidden = [&](const sim::Host& host) {
      return std::ranges::any_of(std::span(rig.in_order).last(hidden),
                                 [&](auto* node) { return node->machine.name() == host.name; });
    };
    rig.world.fabric().intercept = [&](const Message& message) {
      const bool is_let_in = is_hidden(message.from) || message.from.name == heir.machine.name();
      return Fate{.lost = message.reply == nullptr && is_hidden(message.to) && !is_let_in};
    };
    EXPECT_EQ(rig.Ask(heir).heard.size(), 27);
  }
}

TEST(CensusTree, AsksNodesThatAreMarkedDownButDoesNotWaitForThem) {
  CensusRig rig(27, 3);
  for (size_t place = 0; place < 12; ++place) {
    rig.Mark(*rig.in_order[place], false);
    if (place % 2 == 0) rig.in_order[place]->machine.LosePower();
  }
  const Instant asked = Now();
  EXPECT_EQ(rig.Ask(*rig.in_order[20]).heard.size(), 21);
  EXPECT_LT(Now() - asked, 200ms);
}

TEST(CensusTree, FindsTheCopiesBeyondADirectory) {
  CensusRig rig(9, 2);
  StoreRig::Node& holder = *rig.in_order[7];
  const auto copy = [](uint64_t epoch, uint64_t serial, StreamKind kind) {
    return CopyId{StoreRig::kLog, Epoch{epoch}, serial, kind};
  };
  using enum StreamKind;
  const uint64_t next_generation = uint64_t{1} << kGenerationShift;
  for (const CopyId& id :
       {copy(5, 10, kLog), copy(5, 11, kLog), copy(5, 12, kTable), copy(6, 1, kTable),
        copy(6, 2, kTable), copy(next_generation, 1, kLog)}) {
    rig.Put(holder, id);
  }
  const Tally tally = rig.Ask(*rig.in_order[3], {.beyond = {{copy(5, 10, kLog), 1}}});
  EXPECT_EQ(tally.copies.size(), 2);
  EXPECT_TRUE(Has(tally, holder, copy(5, 11, kLog)));
  EXPECT_TRUE(Has(tally, holder, copy(6, 2, kTable)));
}

TEST(CensusTree, CondensesMemoriesAndStillShowsARestore) {
  CensusRig rig(40, 4);
  sim::Etcd& etcd = rig.world.etcd();
  const Settings settings = rig.cluster.settings();
  etcd.Apply({.put = {{SettingsKey(), PackMeta(settings)}}});
  std::function<void()> restore;
  for (StoreRig::Node* node : rig.in_order) {
    const std::string key = MemberKey(node->member.name);
    restore = etcd.Backup();
    etcd.Apply({.put = {{key, PackMeta(node->member)}}});
    rig.memories[node->member.id()] = {settings.id, 0, 0, {etcd.Get(key)}};
  }
  const PooledMemories pool = rig.Ask(*rig.in_order[9]).memories;
  EXPECT_LT(Pack(pool).size(), 300);
  const auto is_marked = [&] {
    const View view = rig.world.Run(ReadView(rig.world.meta()));
    return rig.world.Run(MarkIfForgotten(rig.world.meta(), view, pool)).has_value();
  };
  EXPECT_FALSE(is_marked());
  // To before only the last node's record.
  restore();
  EXPECT_TRUE(is_marked());
}

// As while a large site starts: each node remembers another record, and all have been replaced.
class ReplacedMemories : public testing::Test {
 protected:
  ReplacedMemories() {
    const Settings settings = rig_.cluster.settings();
    etcd().Apply({.put = {{SettingsKey(), PackMeta(settings)}}});
    old_view_ = rig_.world.Run(ReadView(rig_.world.meta()));
    for (StoreRig::Node* node : rig_.in_order) {
      const std::string key = MemberKey(node->member.name);
      etcd().Apply({.put = {{key, PackMeta(node->member)}}});
      rig_.memories[node->member.id()] = {settings.id, 0, 0, {etcd().Get(key)}};
      etcd().Apply({.put = {{key, PackMeta(node->member)}}});
    }
  }

  sim::Etcd& etcd() { return rig_.world.etcd(); }
  bool IsMarkedBy(const PooledMemories& pool) {
    return rig_.world.Run(MarkIfForgotten(rig_.world.meta(), old_view_, pool)).has_value();
  }
  size_t CallsOfAnHeir(const PooledMemories& pool) {
    const size_t before = etcd().counts().calls;
    EXPECT_FALSE(IsMarkedBy(pool));
    return etcd().counts().calls - before;
  }
  PooledMemories Uncondensed() {
    PooledMemories pool;
    for (const auto& [node, memory] : rig_.memories) {
      pool.Add({{memory}});
    }
    return pool;
  }
  void RememberAnotherPast() {
    Member other = rig_.in_order[0]->member;
    ++other.duty_changes;
    rig_.memories[other.id()].records.at(0).value = PackMeta(other);
  }

  CensusRig rig_{60, 4};
  View old_view_;
};

TEST_F(ReplacedMemories, AreLookedUpByTheRootForAllHeirs) {
  EXPECT_EQ(CallsOfAnHeir(rig_.Ask(*rig_.in_order[9]).memories), 1);
  RememberAnotherPast();
  EXPECT_TRUE(IsMarkedBy(rig_.Ask(*rig_.in_order[9]).memories));
}

TEST_F(ReplacedMemories, CostAnHeirFewReadsEvenIfItsViewIsOld) {
  EXPECT_LT(CallsOfAnHeir(Uncondensed()), 30);
  RememberAnotherPast();
  EXPECT_TRUE(IsMarkedBy(Uncondensed()));
}

}  // namespace
}  // namespace harbor
