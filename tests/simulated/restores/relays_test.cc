// Nodes that reach etcd through relays get the same evidence as those that ask it.

#include <gtest/gtest.h>

#include "node/joining/etcd_relay.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr const char* kKey = "harbor/view/test";

Plan DeepSite() {
  Plan plan = QuietSite({1, 2}, 9);
  plan.options.relays = {.roots = 1, .fanout = 2};
  return plan;
}

// The leaf is three relays away from etcd.
class Relays : public testing::Test {
 protected:
  Relays() {
    scenario_.Write();
    // Long enough for every node to have turned to its usual relay.
    scenario_.RunFor(70s);
  }

  template <class Request>
  Task<typename Request::Reply> AskLeaf(const Request& request) {
    return site_.admin().network().Call(AnyoneAt(leaf_.machine.address()), request);
  }

  MetaStore::Record Put(const Bytes& value) {
    return site_.etcd().Apply({.put = {{kKey, value}}, .get = {kKey}}).got.at(0);
  }

  // Returns the record of its earlier process.
  Member RestartLeaf() {
    Member earlier = *site_.view().Find(leaf_.id());
    site_.Boot(leaf_);
    scenario_.Await("it to join", [&] { return leaf_.core != nullptr; }, 10s);
    return earlier;
  }

  Scenario scenario_{DeepSite()};
  Site& site_ = scenario_.primary();
  Node& root_ = *std::ranges::min_element(site_.nodes(), {}, &Node::id);
  Node& leaf_ = *std::ranges::max_element(site_.nodes(), {}, &Node::id);
};

TEST_F(Relays, ReadTheViewAfterTheyWereAsked) {
  std::vector<std::pair<MetaStore::Revision, Task<Bytes>>> reads;
  for (int i = 0; i < 100; ++i) {
    const MetaStore::Revision written = Put("").revision;
    reads.emplace_back(written, AskLeaf(ReadViewAfresh{}));
    scenario_.RunFor(7ms);
  }
  std::set<MetaStore::Revision> rounds;
  for (auto& [written, read] : reads) {
    const auto all = Unpack<MetaStore::Changes>(*scenario_.Attempt(std::move(read)));
    EXPECT_GE(all.through, written);
    rounds.insert(all.through);
  }
  EXPECT_LE(rounds.size(), 4);
}

TEST_F(Relays, ConfirmNoFalseMemoryAmongTrueOnes) {
  const MetaStore::Record held = Put("held");
  Put("replaced");
  const auto confirm = [&](const Bytes& value, uint32_t generation = 0) {
    const MetaStore::Record record{kKey, value, held.revision};
    return AskLeaf(ConfirmMemory{{site_.view().settings.id, generation, held.revision, {record}}});
  };
  EXPECT_TRUE(*scenario_.Attempt(confirm("held")));
  std::ignore = confirm("held");
  EXPECT_FALSE(*scenario_.Attempt(confirm("never held")));
  std::ignore = confirm("held");
  EXPECT_FALSE(*scenario_.Attempt(confirm("held", /*generation=*/1)));
}

TEST_F(Relays, LetALeafMarkAnEtcdThatHasForgottenWhatOnlyItSaw) {
  const auto restore = site_.etcd().Backup();
  site_.etcd().cut_off = {root_.name()};
  {
    const MetaStore::Record record = Put("lost");
    const auto entered = leaf_.machine.Enter();
    leaf_.core->cluster().Learn(record);
  }
  restore();
  for (int i = 0; i < 1000; ++i) {
    site_.etcd().Apply({.put = {{"other", ""}}});
  }
  site_.etcd().cut_off.clear();
  scenario_.RunFor(3s);
  EXPECT_TRUE(IsMarkedAsRestored(site_.view()));
}

TEST_F(Relays, AreAskedAgainIfARequestIsLost) {
  bool has_lost = false;
  scenario_.intercept = [&](const Scenario::Message& message) {
    const bool is_read = message.method == ReadViewAfresh::kMethod;
    return Scenario::Fate{.lost = is_read && !std::exchange(has_lost, true)};
  };
  site_.Boot(leaf_);
  scenario_.Await("it to join", [&] { return leaf_.core != nullptr; }, 10s);
  EXPECT_TRUE(has_lost);
}

TEST_F(Relays, ANodeWhoseRegistrationIsUndoneDoesNotTakeItselfForSuperseded) {
  const auto registered = [&] { return site_.view().Find(leaf_.id())->incarnation; };
  const Incarnation earlier = registered();
  const auto restore = site_.etcd().Backup();
  bool has_restored = false;
  scenario_.intercept = [&](const Scenario::Message& message) {
    const bool reads_again = message.method == ReadViewAfresh::kMethod && registered() != earlier;
    if (reads_again && !std::exchange(has_restored, true)) restore();
    return Scenario::Fate{};
  };
  site_.Boot(leaf_);
  scenario_.Await("the restore", [&] { return has_restored; }, 10s);
  scenario_.Await("it to register again", [&] { return registered() != earlier; }, 10s);
}

// Revisions repeat after a restore, so a node that stayed up can mark down the process that it
// knew.
TEST_F(Relays, ANodeJoinsAgainIfItsPredecessorsRecordIsWrittenBack) {
  Member earlier = RestartLeaf();
  const Incarnation present = site_.view().Find(leaf_.id())->incarnation;
  earlier.up = false;
  site_.etcd().Apply({.put = {{MemberKey(earlier.name), PackMeta(earlier)}}});
  const auto is_back = [&] { return site_.view().Find(leaf_.id())->incarnation == present; };
  scenario_.Await("it to register again", is_back, 20s);
}

TEST_F(Relays, ANodeJoinsAgainIfItsPredecessorsRecordIsRelayed) {
  const Member earlier = RestartLeaf();
  const std::string key = MemberKey(earlier.name);
  const MetaStore::Revision registered = site_.view().RevisionOf(key);
  {
    const auto entered = leaf_.machine.Enter();
    leaf_.core->cluster().Learn({key, PackMeta(earlier), registered + 1000});
  }
  scenario_.RunFor(20s);
  ASSERT_NE(leaf_.core, nullptr);
  const Member own = *leaf_.core->cluster().view().Find(leaf_.id());
  EXPECT_NE(own.incarnation, earlier.incarnation);
  EXPECT_TRUE(own.up);
}

TEST_F(Relays, AreDoneWithoutIfNoneReachesEtcd) {
  for (const Node& node : site_.nodes()) {
    if (&node != &leaf_) site_.etcd().cut_off.insert(node.name());
  }
  site_.Boot(leaf_);
  scenario_.Await("it to join", [&] { return leaf_.core != nullptr; }, 30s);
  const MetaStore::Revision written = Put("").revision;
  const auto has_heard = [&] { return leaf_.core->cluster().view().RevisionOf(kKey) == written; };
  scenario_.Await("it to follow etcd", has_heard, 15s);
}

}  // namespace
}  // namespace harbor::simulate
