// Several operators run `recover` at once.

#include "cli/operate/recover.h"
#include "node/messages/identity_messages.h"
#include "storage/blocks/directory_listing.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

Task<> RunRecover(Site& site, std::vector<Member> nodes, bool force, Command& command) {
  const Settings initial{.name = site.name(), .code = site.plan().code, .logs = 1};
  co_await Recover(command.Open(site), initial, std::move(nodes), force);
}

class OverlappingRecovers : public LostEtcdTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Forced, OverlappingRecovers, testing::Bool());

TEST_P(OverlappingRecovers, LeaveTheSiteServingHoweverTheyTakeTurns) {
  const bool force = GetParam();
  Start(QuietSite({1, 2}, 4));
  scenario_->Write();
  const auto verb = std::bind_front(RunRecover, std::ref(*site_), ListedNodes(*site_), force);
  for (int round = 0; round < 20; ++round) {
    const Position last = scenario_->Write(3);
    if (!force) site_->etcd().Wipe();
    scenario_->RunFor(3s);
    std::array commands{Command(verb, 1), Command(verb, 1)};
    while (!std::ranges::all_of(commands, &Command::ended)) {
      Command& one = commands[scenario_->rng().Below(2)];
      one.Resume(scenario_->rng().Between(1, 30));
      ASSERT_TRUE(scenario_->RunUntil([&] { return one.suspended() || one.ended(); }, 60s));
    }
    EXPECT_TRUE(commands[0].outcome().ok() || commands[1].outcome().ok());
    EXPECT_GE(scenario_->ReadAll(*site_), last);
  }
  scenario_->Finish();
}

// Each time, the first fences the nodes, and the rest fence them further. Then it wins.
TEST_P(OverlappingRecovers, LeaveTheSiteServingHoweverManyTheyAre) {
  const bool force = GetParam();
  Start(QuietSite({1, 2}, 4));
  const Position last = scenario_->Write();
  if (!force) site_->etcd().Wipe();
  scenario_->RunFor(3s);
  size_t fenced = 0;
  scenario_->intercept = [&](const Scenario::Message& message) {
    if (message.method == SummarizeCopies::kMethod && message.reply != nullptr) ++fenced;
    return Scenario::Fate{};
  };
  std::list<Command> commands;
  for (int i = 0; i < 8; ++i) {
    commands.emplace_back(std::bind_front(RunRecover, std::ref(*site_), ListedNodes(*site_), force),
                          1);
  }
  for (; !commands.empty(); commands.pop_front()) {
    for (Command& one : commands) {
      for (fenced = 0; fenced < site_->nodes().size() && !one.ended(); scenario_->RunFor(10ms)) {
        if (one.suspended()) one.Resume(1);
      }
    }
    commands.front().Resume();
    ASSERT_TRUE(scenario_->RunUntil([&] { return commands.front().ended(); }, 60s));
    EXPECT_TRUE(commands.front().outcome().ok());
  }
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

using KilledRecover = OverlappingRecovers;
INSTANTIATE_TEST_SUITE_P(Forced, KilledRecover, testing::Bool());

TEST_P(KilledRecover, LeavesNoLogClosedWhateverItsLastStep) {
  const bool force = GetParam();
  Start(QuietSite({1, 2}, 4));
  const auto verb = std::bind_front(RunRecover, std::ref(*site_), ListedNodes(*site_), force);
  bool has_ended = false;
  for (size_t steps = 1; !has_ended; steps += 1 + steps / 20) {
    SCOPED_TRACE(steps);
    scenario_->Write();
    Node& owner = scenario_->Owner(*site_);
    if (!force) site_->etcd().Wipe();
    {
      Command command(verb, steps);
      ASSERT_TRUE(scenario_->RunUntil([&] { return command.suspended() || command.ended(); }, 60s));
      has_ended = command.ended();
    }
    scenario_->RunFor(30s);
    if (site_->etcd().Get(SettingsKey()).revision == 0) {
      // It had closed nothing yet.
      EXPECT_NE(owner.core->logs().Find(kLog), nullptr);
      ASSERT_TRUE(TryToRecover().ok());
    }
    const Position last = scenario_->Write();
    EXPECT_GE(scenario_->ReadAll(*site_), last);
  }
  scenario_->Finish();
}

// A deputy's own file may be from before the nodes with the latest writes were added.
TEST_P(KilledRecover, IsFinishedWithTheNodesThatItsFileListed) {
  Start(QuietSite({1, 2}, 4));
  scenario_->Write();
  std::vector<Member> listed = ListedNodes(*site_);
  listed.push_back({.name = "added", .domain = "added", .address = "added"});
  if (!GetParam()) site_->etcd().Wipe();
  bool has_closed = false;
  scenario_->intercept = [&](const Scenario::Message& message) {
    has_closed |= message.method == RaiseGeneration::kMethod && message.reply != nullptr;
    return Scenario::Fate{};
  };
  {
    Gather<> command;
    command.Add(0, user_->Recover(*site_, listed, GetParam()));
    // Await looks too seldom, and the command may have ended by then.
    ASSERT_TRUE(scenario_->RunUntil([&] { return has_closed; }, 60s));
  }
  scenario_->intercept = nullptr;
  ASSERT_EQ(site_->view().settings.generation, 0);
  scenario_->Await("a deputy", [&] { return site_->view().settings.generation > 0; });
  EXPECT_NE(site_->view().Find(NodeIdOf("added")), nullptr);
}

}  // namespace
}  // namespace harbor::simulate
