// A node that is told to stop closes no log of another node, and strands none of its own.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "node/host/log_host.h"
#include "node/messages/handoff_messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kStream{kFirstLandingStream};

// The process then goes on answering, as a real one does while it waits for its clients.
Task<> Leave(Node& node, bool& has_left) {
  co_await node.core->Leave();
  has_left = true;
}

void ExpectALandersStopToCloseNoOtherLog(uint64_t seed) {
  Plan plan = MakePlan();
  plan.sites[1].nodes = 8;
  plan.logs = 8;
  Scenario scenario(plan, seed);
  Site& dr = scenario.dr();
  scenario.RunFor(8s);
  scenario.clients().Start(4ms);
  scenario.RunFor(500ms);
  const View before = dr.view();
  Node& lander = dr.node(before.OwnerOf(kStream).node);
  // The holders then nearly always have a stripe that the lander does not know to be committed.
  scenario.intercept = [&](const Message& message) {
    const bool is_receipt = message.method == AppendBlocks::kMethod && message.reply != nullptr &&
                            message.to.name == lander.name() &&
                            Unpack<AppendBlocks>(message.request).copy.log == kStream;
    return Fate{.delay = is_receipt ? 6ms : 0ms};
  };
  bool has_left = false;
  lander.machine.Spawn(Leave(lander, has_left));
  scenario.Await("a stop", [&] { return has_left; });
  lander.machine.Crash();
  scenario.clients().Stop();
  scenario.RunFor(5s);
  const View after = dr.view();
  for (const LogId log : scenario.logs()) {
    if (before.OwnerOf(log).node == lander.id()) continue;
    EXPECT_EQ(after.OwnerOf(log).epoch, before.OwnerOf(log).epoch) << "log " << Raw(log);
  }
  scenario.Finish();
}

TEST(RoutineRestart, OfALanderInTheMiddleOfACommitClosesNoOtherLog) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    ExpectALandersStopToCloseNoOtherLog(seed);
  }
}

TEST(RoutineRestart, HandsOverALogThatClosesMeanwhile) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 6)));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node* node = &scenario.Owner(site);
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.method == PrepareToInherit::kMethod ? 450ms : 0ms};
  };
  bool has_left = false;
  node->machine.Spawn(Leave(*node, has_left));
  scenario.RunFor(800ms);
  ASSERT_EQ(site.Owner(Scenario::kLog), node);
  {
    const auto entered = node->machine.Enter();
    OpenLog& open_log = dynamic_cast<LogHost&>(node->core->logs()).Get(Scenario::kLog).open_log;
    open_log.context.Close(Error(Fault::kNotOwner, "it must be taken over again"));
  }
  scenario.Await("a stop", [&] { return has_left; });
  EXPECT_NE(site.view().OwnerOf(Scenario::kLog).node, node->id());
  node->machine.Crash();
  scenario.Finish();
}

TEST(RoutineRestart, StrandsNoLogThatIsHandedToTheNodeAfterItHasLeft) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 6)));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& former = scenario.Owner(site);
  std::string heir;
  scenario.intercept = [&](const Message& message) {
    if (message.method == PrepareToInherit::kMethod && !message.reply) heir = message.to.name;
    return Fate{.lost = message.method == PrepareToInherit::kMethod};
  };
  site.SetDuty(former, Duty::kDraining);
  scenario.Await("an heir", [&] { return !heir.empty(); });
  // So it does not hear that its heir is leaving.
  site.etcd().cut_off = {former.name()};
  Node& leaver = site.node(NodeIdOf(heir));
  bool has_left = false;
  leaver.machine.Spawn(Leave(leaver, has_left));
  scenario.Await("a stop", [&] { return has_left; });
  site.etcd().cut_off.clear();
  const auto owner = [&] { return site.view().OwnerOf(Scenario::kLog).node; };
  scenario.Await("the handoff", [&] { return owner() != former.id(); });
  ASSERT_EQ(owner(), leaver.id());
  EXPECT_TRUE(scenario.RunUntil([&] { return site.Owner(Scenario::kLog) != nullptr; }, 1s));
  leaver.machine.Crash();
  site.SetDuty(former, Duty::kServing);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
