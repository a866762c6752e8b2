#include <gtest/gtest.h>

#include "node/host/log_host.h"
#include "storage/blocks/complete_copy.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Duration kHiccup = 200ms;

Plan PatientSite(Code code, size_t nodes) {
  Plan plan = QuietSite(code, nodes);
  plan.options.open_log.slow_holder = 300ms;
  plan.options.open_log.store_interval = 1us;
  return plan;
}

Duration TimeOfAWrite(Scenario& scenario) {
  const Instant start = Now();
  scenario.Write();
  return Now() - start;
}

// Delays all that the block stores of these nodes are asked.
void Delay(Scenario& scenario, std::span<Node* const> nodes, Duration delay = kHiccup) {
  std::set<std::string> names;
  for (const Node* node : nodes) {
    names.insert(node->name());
  }
  scenario.intercept = [names, delay](const Message& message) {
    const bool late = message.method.starts_with("blocks.") && message.reply == nullptr &&
                      names.contains(message.to.name);
    return Fate{.delay = late ? delay : 0ms};
  };
}

DirectoryState StateOf(Scenario& scenario) {
  return scenario.Attempt(ReadDirectory(scenario.primary(), Scenario::kLog))->state;
}

// A site with just enough nodes for the extra holders.
class Hiccup : public testing::TestWithParam<Code> {
 protected:
  Hiccup() {
    scenario_.Write();
    scenario_.RunFor(7s);
    holders_ = scenario_.Holders(site_);
    EXPECT_EQ(holders_.size(), site_.nodes().size());
  }
  // As many as there are extra holders, and not the owner.
  std::span<Node* const> Some() { return std::span(holders_).subspan(1, extras_); }

  const Code code_ = GetParam();
  const size_t extras_ = MostLate(code_);
  Scenario scenario_{PatientSite(code_, code_.width() + extras_)};
  Site& site_ = scenario_.primary();
  std::vector<Node*> holders_;
};
INSTANTIATE_TEST_SUITE_P(Codes, Hiccup, testing::Values(Code{1, 2}, Code{10, 4}));

TEST_P(Hiccup, DelaysNoCommitOrReadAndMovesNothing) {
  const CopyId open = StateOf(scenario_).open->id;
  for (size_t first = 0; first + extras_ <= holders_.size(); ++first) {
    Delay(scenario_, std::span(holders_).subspan(first, extras_));
    EXPECT_LT(TimeOfAWrite(scenario_), kHiccup / 8);
    const Instant start = Now();
    EXPECT_TRUE(scenario_.TryOnce(site_, Clients::Request::kRead).ok());
    EXPECT_LT(Now() - start, kHiccup / 8);
    scenario_.RunFor(2 * kHiccup);
  }
  EXPECT_EQ(StateOf(scenario_).open->id, open);
  scenario_.Finish();
}

TEST_P(Hiccup, DelaysNoEditOfTheDirectory) {
  Delay(scenario_, Some());
  Node& owner = scenario_.Owner(site_);
  Directory& directory =
      *dynamic_cast<LogHost&>(owner.core->logs()).Get(Scenario::kLog).open_log.directory;
  const auto edit = [](Directory& of) -> Task<> { co_await of.Commit({}).Get(); };
  const Instant start = Now();
  EXPECT_TRUE(scenario_.Attempt(owner.machine.Call(edit(directory))).ok());
  EXPECT_LT(Now() - start, kHiccup / 8);
  scenario_.Finish();
}

TEST_P(Hiccup, OfOneHolderMoreIsWaitedOut) {
  Delay(scenario_, std::span(holders_).last(extras_ + 1));
  EXPECT_GE(TimeOfAWrite(scenario_), kHiccup);
  scenario_.Finish();
}

// The late holders say "absent" of committed stripes, and are the first to answer.
TEST_P(Hiccup, LosesNothingIfTheOwnerDiesBeforeTheLateBlocksArrive) {
  Delay(scenario_, Some(), 1h);
  const Position last = scenario_.Write(3);
  holders_[0]->machine.LosePower();
  Delay(scenario_, std::span(holders_).subspan(1 + extras_));
  EXPECT_GE(scenario_.ReadAll(site_), last);
  scenario_.Finish();
}

TEST_P(Hiccup, LeavesASealedExtentThatIsRebuiltWithItsExtraBlocks) {
  Delay(scenario_, Some(), 1h);
  const Position last = scenario_.Write(3);
  // Until the log's own stripes have what has landed.
  scenario_.RunFor(20ms);
  holders_[0]->machine.Crash();
  // Their copies stay short, whichever node inherits the log.
  scenario_.intercept = [this](const Message& message) {
    const bool writes =
        message.method == AppendBlocks::kMethod || message.method == CompleteCopy::kMethod;
    return Fate{.lost = writes && message.reply == nullptr &&
                        std::ranges::count(Some(), message.to.name, &Node::name) > 0};
  };
  site_.BootStopped();
  EXPECT_GE(scenario_.ReadAll(site_), last);
  const CopyId id = StateOf(scenario_).segments.back().extent;
  Extent sealed;
  scenario_.Await("k+m holders", [&] {
    sealed = StateOf(scenario_).extents.at(id);
    return sealed.extras() == 0;
  });
  ASSERT_EQ(sealed.BlockAt(code_.width() - 1), holders_.size() - 1);
  scenario_.intercept = nullptr;
  site_.Destroy(*holders_.back());
  site_.ReplaceGoneNodes();
  scenario_.Finish();
}

TEST(ExtraHolders, AreTakenOnWhenNodesComeUp) {
  Scenario scenario(PatientSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.Holders(site).back()->machine.Crash();
  scenario.RunFor(10s);
  scenario.Write();
  EXPECT_EQ(StateOf(scenario).open->extras(), 0U);
  site.BootStopped();
  scenario.RunFor(12s);
  const DirectorySnapshot directory = *scenario.Attempt(ReadDirectory(site, Scenario::kLog));
  EXPECT_EQ(directory.state.open->extras(), 1U);
  EXPECT_EQ(directory.self.extras(), 1U);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
