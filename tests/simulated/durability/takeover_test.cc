#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/upkeep/detector.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Code kWide{10, 4};
constexpr LogId kLog = Scenario::kLog;

// Starts a write, lets only `blocks` blocks of its stripe in `site` out, and kills that site's
// owner once they are synced, and the stripe's writer. Returns the nodes that have them.
std::vector<Node*> TearStripe(Scenario& scenario, Site& site, size_t blocks) {
  Node& owner = scenario.Owner(site);
  const Grant& grant = scenario.monitor().grants(site).GrantOf(kLog);
  const LogId torn = grant.is_own() ? SharedStreamsFor(site.view(), owner.id()).front() : kLog;
  Node& writer = site.node(site.view().OwnerOf(torn).node);
  std::vector<Node*> reached;
  size_t sent = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.to.name == writer.name() && message.reply != nullptr) return Fate{.lost = sent > 0};
    if (!AppendsEntries(message)) return Fate{};
    const bool is_hedge = torn != kLog && Unpack<AppendBlocks>(message.request).copy.log != torn;
    if (is_hedge || message.from.name != writer.name()) return Fate{.lost = is_hedge};
    if (sent++ >= blocks) return Fate{.lost = true};
    reached.push_back(&site.node(NodeIdOf(message.to.name)));
    return Fate{};
  };
  scenario.Begin(scenario.primary(), scenario.Owner(scenario.primary()), kBlindWrite);
  EXPECT_TRUE(scenario.RunUntil([&] { return sent > 0; }, 1s));
  scenario.RunFor(30ms);
  owner.machine.Crash();
  writer.machine.Crash();
  scenario.intercept = nullptr;
  return reached;
}

void WipeAndBoot(Site& site, Node& node) {
  node.machine.LosePower();
  node.machine.drive().Wipe();
  site.Boot(node);
}

// The site loses power and etcd's contents, and is recovered without the `absent` nodes.
Stall RecoverWithout(Scenario& scenario, Site& site, std::span<Node* const> absent) {
  const std::vector<Member> listed = ListedNodes(site);
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  site.etcd().Wipe();
  for (Node& node : site.nodes()) {
    if (std::ranges::count(absent, &node) == 0) site.Boot(node);
  }
  scenario.RunFor(2s);
  Operator user(scenario);
  *scenario.Attempt(user.Recover(site, listed));
  return *scenario.Attempt(Operator::AwaitLogs(site));
}

std::set<std::string> NamesOf(std::span<Node* const> nodes) {
  std::set<std::string> names;
  for (const Node* node : nodes) {
    names.insert(node->name());
  }
  return names;
}

class TornStripe : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Blocks, TornStripe, testing::Range<size_t>(0, 17));

TEST_P(TornStripe, IsDroppedOrElseSurvivesFourMoreLosses) {
  Scenario scenario(QuietSite(kWide, 16));
  Site& site = scenario.primary();
  scenario.Write(3);
  // A landing stream's stripes have a shorter code.
  const bool lands = scenario.monitor().grants(site).GrantOf(kLog).is_own();
  const size_t decodes_from = lands ? kWide.k - kWide.m : kWide.k;
  const std::vector<Node*> reached = TearStripe(scenario, site, GetParam());
  site.BootStopped();

  scenario.ReadAll(site);
  const size_t kept = site.ledger(kLog).Writes() - 3;
  if (GetParam() < decodes_from) EXPECT_EQ(kept, 0);
  if (GetParam() >= kWide.width()) EXPECT_EQ(kept, 1);
  scenario.Owner(site).machine.Crash();
  for (size_t i = 0; i < std::min<size_t>(reached.size(), kWide.m); ++i) {
    WipeAndBoot(site, *reached[i]);
  }
  scenario.Finish();
}

TEST_P(TornStripe, OnTheStandbyIsShippedAgain) {
  Plan plan = MakePlan(Topology::kPair, kWide);
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  const Position before = scenario.Write(3);
  scenario.AwaitWatermark(before);
  TearStripe(scenario, scenario.dr(), GetParam());
  EXPECT_EQ(scenario.Watermark(), before);
  scenario.AwaitWatermark(before + 1);
  scenario.Finish();
}

TEST_P(TornStripe, StallsNoRecoveryWithoutFourHolders) {
  Scenario scenario(QuietSite(kWide, 18));
  Site& site = scenario.primary();
  const Position before = scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  const std::span lost = std::span(holders).last(kWide.m);
  TearStripe(scenario, site, GetParam());

  const Stall stall = RecoverWithout(scenario, site, lost);
  for (Node* node : lost) {
    site.Destroy(*node);
  }
  EXPECT_EQ(stall.nodes, std::set<std::string>{});
  EXPECT_TRUE(scenario.Attempt(Operator::AwaitLogs(site))->logs.empty());
  EXPECT_GE(scenario.ReadAll(site), before);
  site.ReplaceGoneNodes();
  scenario.Finish();
}

// The nodes that run show just what they would after a tear that left nine blocks.
TEST(Takeover, ACommittedStripeThatLooksTornIsKeptForTheHoldersThatAreOff) {
  Scenario scenario(InOwnStripes(QuietSite(kWide, 18)));
  Site& site = scenario.primary();
  scenario.Write(3);
  sim::Machine& forgetful = scenario.Holders(site)[1]->machine;
  const sim::Drive::Image image = forgetful.drive().SyncedImage();
  const auto [holders, last] = scenario.WriteWithoutExtras(1);
  forgetful.LosePower();
  forgetful.drive().Restore(image);

  const std::span off = std::span(holders).last(kWide.m);
  EXPECT_EQ(RecoverWithout(scenario, site, off).nodes, NamesOf(off));
  site.Boot(*off[0]);
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

// The operator is told to evict the nodes that a stall names.
TEST(Takeover, AStallNamesNoNodeThatRunsButIsSlowToJoinAndToFence) {
  Scenario scenario(QuietSite(kWide, 18));
  Site& site = scenario.primary();
  const Position last = scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  // With all but nine silent, the log cannot open.
  const std::set<std::string> slow = NamesOf(std::span(holders).subspan(kWide.k - 1));
  site.etcd().cut_off = slow;
  scenario.intercept = [&](const Message& message) {
    const bool fences = message.method == FenceLog::kMethod && message.reply == nullptr;
    const bool by_a_node = message.from.name != site.admin().name();
    return Fate{.lost = fences && by_a_node && site.etcd().cut_off.contains(message.to.name)};
  };
  scenario.world().After(20s, [&] { site.etcd().cut_off.clear(); });

  EXPECT_EQ(RecoverWithout(scenario, site, {}).nodes, std::set<std::string>{});
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST(Takeover, SurvivesTheHeirDyingAtEveryMessage) {
  for (size_t fatal = 0;; ++fatal) {
    SCOPED_TRACE(fatal);
    Scenario scenario(QuietSite({2, 2}, 6));
    Site& site = scenario.primary();
    scenario.Write(3);
    TearStripe(scenario, site, 2 + fatal % 2);
    size_t sent = 0;
    std::string heir;
    scenario.intercept = [&](const Message& message) {
      if (message.reply != nullptr || !message.method.starts_with("blocks.")) return Fate{};
      if (heir.empty()) heir = message.from.name;
      return Fate{.lost = message.from.name == heir && sent++ >= fatal};
    };
    scenario.RunUntil([&] { return sent > fatal || (sent > 0 && site.Owner(kLog)); }, 10s);
    const bool finished_first = sent <= fatal;
    scenario.RunFor(5ms);
    site.node(NodeIdOf(heir)).machine.LosePower();
    scenario.Finish();
    if (!finished_first) continue;
    EXPECT_GT(fatal, 30);
    break;
  }
}

TEST(Takeover, BothSitesLosePowerUnderLoad) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario(MakePlan(), seed);
    scenario.AwaitWatermark(scenario.Write());
    scenario.clients().Start(1ms);
    scenario.RunFor(scenario.rng().Between(100ms, 200ms));
    for (Site& site : scenario.sites()) {
      for (Node& node : site.nodes()) {
        node.machine.LosePower();
      }
    }
    EXPECT_GT(scenario.dr().ledger(kLog).floor(), 20);
    scenario.Finish();
  }
}

TEST(Takeover, DoesNotWaitForFourFrozenHolders) {
  Scenario scenario(QuietSite(kWide, 18));
  Site& site = scenario.primary();
  scenario.Write(3);
  std::vector<Node*> frozen = scenario.Holders(site);
  frozen.resize(kWide.m);
  ASSERT_EQ(frozen[0], &scenario.Owner(site));
  for (Node* node : frozen) {
    node->machine.Pause();
  }
  scenario.Await(
      "a new owner", [&] { return site.Owner(kLog) && site.Owner(kLog) != frozen[0]; }, 10s);
  scenario.Write();
  scenario.ReadAll(site);
}

TEST(Takeover, WaitsForAFifthHolderAndNamesIt) {
  Scenario scenario(InOwnStripes(QuietSite(kWide, 20)));
  Site& site = scenario.primary();
  scenario.Write();
  const auto [holders, last] = scenario.WriteWithoutExtras(3);
  for (size_t i = 0; i <= kWide.m; ++i) {
    holders[i]->machine.LosePower();
  }
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  EXPECT_NE(scenario.Describe().find("waiting for " + holders[0]->name()), std::string::npos);
  site.Boot(*holders[2]);
  EXPECT_GE(scenario.ReadAll(site), last);
}

TEST(Takeover, TornStripeIsWithheldBelowFullWidthAndSurvivesItsOnlyHolder) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 3)));
  Site& site = scenario.primary();
  const Position before = scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  ASSERT_EQ(TearStripe(scenario, site, 1), std::vector{holders[0]});
  holders[2]->machine.LosePower();
  // The holder that has the stripe answers first.
  scenario.intercept = [&](const Message& message) {
    return Fate{.delay = message.from.name == holders[1]->name() ? 100ms : 0ms};
  };
  site.Boot(*holders[0]);
  EXPECT_EQ(scenario.Status(site).last, before + 1);
  scenario.RunFor(10s);
  for (const auto request : {kReadAll, kConfirmLast, kReadLog}) {
    EXPECT_TRUE(scenario.TryOnce(site, request).Is(Fault::kUnavailable));
  }
  holders[0]->machine.LosePower();
  holders[0]->machine.drive().Wipe();
  site.BootStopped();
  EXPECT_GT(scenario.ReadAll(site), before);
  EXPECT_EQ(site.ledger(kLog).Writes(), 4);
  scenario.Finish();
}

TEST(Takeover, FencesAnAppendThatArrivesLate) {
  Scenario scenario(InOwnStripes(QuietSite({2, 2}, 6)));
  Site& site = scenario.primary();
  scenario.Write(3);
  Node& old = scenario.Owner(site);
  size_t fenced = 0;
  // The old owner hears nothing of the takeover, and its blocks arrive after it.
  site.etcd().cut_off = {old.name()};
  scenario.intercept = [&](const Message& message) {
    if (message.reply != nullptr) {
      fenced += message.reply->Is(Fault::kFenced);
      return Fate{};
    }
    if (message.from.name == old.name()) return Fate{.delay = AppendsEntries(message) ? 4s : 0s};
    return Fate{.lost = message.to.name == old.name()};
  };
  const Future<Position> late = scenario.Begin(site, old, kBlindWrite);
  EXPECT_TRUE(scenario.Attempt(late.Get()).Is(Fault::kUnknownOutcome));
  EXPECT_GT(fenced, 0);
  site.etcd().cut_off.clear();
  scenario.Finish();
}

TEST(Takeover, WokenOwnerAnswersNothing) {
  for (const auto request : {kRead, kReadInTurn, kConfirmLast, kReadLog, kBlindWrite}) {
    Scenario scenario(QuietSite({1, 2}, 5));
    Site& site = scenario.primary();
    scenario.Write(3);
    Node& old = scenario.Owner(site);
    old.machine.Pause();
    scenario.Await("a new owner", [&] { return site.Owner(kLog) && site.Owner(kLog) != &old; });
    scenario.Write();
    site.etcd().down = true;
    const Future<Position> answer = scenario.Begin(site, old, request);
    old.machine.Resume();
    EXPECT_FALSE(scenario.Attempt(answer.Get()).ok());
    site.etcd().down = false;
    scenario.Finish();
  }
}

enum class Damage : uint8_t { kWiped, kRolledBack, kRotten };

using Images = std::vector<std::pair<Node*, sim::Drive::Image>>;

Images ImagesOf(const std::vector<Node*>& nodes) {
  Images images;
  for (Node* node : nodes) {
    images.emplace_back(node, node->machine.drive().SyncedImage());
  }
  return images;
}

// Costs these nodes of the primary their last stripe, or all that came after their images.
void Inflict(Scenario& scenario, Damage damage, const Images& images) {
  Site& site = scenario.primary();
  if (damage == Damage::kRotten) {
    // The last stripe cannot rot before it is in the files, and no heir may read it before that.
    site.etcd().down = true;
    scenario.RunFor(1100ms);
    site.etcd().down = false;
  }
  for (const auto& [node, image] : images) {
    sim::Drive& drive = node->machine.drive();
    if (damage == Damage::kRotten) {
      for (const auto& [path, size] : drive.Files()) {
        if (path.ends_with(".log")) drive.FlipBit(path, size - 1);
      }
      continue;
    }
    node->machine.LosePower();
    drive.Restore(damage == Damage::kWiped ? sim::Drive::Image{} : image);
    site.Boot(*node);
  }
}

class DamagedHolders : public testing::TestWithParam<std::tuple<Damage, size_t>> {};
INSTANTIATE_TEST_SUITE_P(Kinds, DamagedHolders,
                         testing::Combine(testing::Values(Damage::kWiped, Damage::kRolledBack,
                                                          Damage::kRotten),
                                          testing::Values(4, 6)));

TEST_P(DamagedHolders, NeverShortenTheLogEvenIfTheyAnswerFirst) {
  const auto [damage, nodes] = GetParam();
  Scenario scenario(QuietSite({1, 2}, nodes));
  Site& site = scenario.primary();
  scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  const Images images = ImagesOf({holders[1], holders[2]});
  const Position last = scenario.WriteWithoutExtras(3).second;
  const bool landed = scenario.plan().options.open_log.landing_bytes > 0 &&
                      scenario.monitor().grants(site).GrantOf(kLog).is_own();
  holders[0]->machine.LosePower();
  Inflict(scenario, damage, images);
  scenario.RunFor(20s);
  // A stream has other holders, so the log may open, but only whole. The run without landing
  // always takes the second way.
  if (landed && site.Owner(kLog) != nullptr) {
    EXPECT_GE(scenario.ReadAll(site), last);
  } else {
    EXPECT_EQ(site.Owner(kLog), nullptr);
  }
  site.BootStopped();
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

class DamagedHoldersOfSix : public testing::TestWithParam<Damage> {};
INSTANTIATE_TEST_SUITE_P(Kinds, DamagedHoldersOfSix,
                         testing::Values(Damage::kWiped, Damage::kRolledBack, Damage::kRotten));

// The three that answer all lack the stripe, which is one too few to drop it.
TEST_P(DamagedHoldersOfSix, NeverDropAWriteThatFiveCommitted) {
  Scenario scenario(QuietSite({1, 2}, 6));
  Site& site = scenario.primary();
  scenario.RunFor(15s);  // For the extents to take on all nodes.
  scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  ASSERT_EQ(holders.size(), 6U);
  ASSERT_EQ(holders[0], &scenario.Owner(site));
  const Images images = ImagesOf({holders[1], holders[2]});
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = AppendsEntries(message) && message.to.name == holders[5]->name()};
  };
  site.etcd().down = true;  // So that there is no mark.
  const Instant start = Now();
  const Position last = scenario.Write();
  ASSERT_LT(Now() - start, 25ms) << "it may have moved to another extent";
  for (const size_t i : {0, 3, 4}) {
    holders[i]->machine.LosePower();
  }
  site.etcd().down = false;
  Inflict(scenario, GetParam(), images);
  scenario.RunFor(20s);
  scenario.intercept = nullptr;
  EXPECT_EQ(site.Owner(kLog), nullptr);
  site.Boot(*holders[3]);
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST(Takeover, AllHoldersWipedIsAnErrorAndNotAnEmptyLog) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write(3);
  for (Node* holder : scenario.Holders(site)) {
    WipeAndBoot(site, *holder);
  }
  scenario.RunFor(30s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  EXPECT_NE(scenario.Describe().find("lost"), std::string::npos);
}

TEST(Takeover, AnHeirReachesEveryHolderWhileTheOwnerStillServes) {
  Scenario scenario(QuietSite(kWide, 30));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(2s);
  Node& owner = scenario.Owner(site);
  std::set<std::pair<std::string, std::string>> reached;
  size_t fences = 0;
  size_t fences_to_strangers = 0;
  scenario.intercept = [&](const Message& message) {
    const std::pair path(message.from.name, message.to.name);
    if (message.method == Ping::kMethod && owner.Find(kLog)) reached.insert(path);
    if (message.method == FenceLog::kMethod && !message.reply) {
      ++fences;
      fences_to_strangers += reached.contains(path) ? 0 : 1;
    }
    return Fate{};
  };
  site.SetDuty(owner, Duty::kDraining);
  scenario.Await("an heir", [&] { return site.Owner(kLog) && site.Owner(kLog) != &owner; });
  EXPECT_GE(fences, 3 * kWide.width());
  EXPECT_EQ(fences_to_strangers, 0U);
  site.SetDuty(owner, Duty::kServing);
  scenario.Finish();
}

TEST(Takeover, TheLinkToOrFromAnHeirIsUsedWhileTheOwnerStillServes) {
  for (const std::string name : {"primary", "dr"}) {
    Scenario scenario;
    Site& site = scenario.site(name);
    scenario.AwaitWatermark(scenario.Write());
    Node& owner = scenario.Owner(site);
    std::set<std::pair<std::string, std::string>> used;
    scenario.intercept = [&](const Message& message) {
      if (CrossesLink(message) && owner.Find(kLog))
        used.emplace(message.from.name, message.to.name);
      return Fate{};
    };
    site.SetDuty(owner, Duty::kDraining);
    while (owner.Find(kLog)) {
      scenario.Write();
    }
    scenario.Await("an heir", [&] { return site.Owner(kLog) && site.Owner(kLog) != &owner; });
    const Node& source = scenario.Owner(scenario.primary());
    const Node& sink = scenario.Owner(scenario.dr());
    EXPECT_TRUE(used.contains({source.name(), sink.name()})) << name;
    site.SetDuty(owner, Duty::kServing);
    scenario.Finish();
  }
}

TEST(Takeover, LogsSpreadOutAgainWhenANodeReturns) {
  Plan plan = QuietSite({1, 2}, 4);
  plan.logs = 4;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  const auto owners = [&] {
    std::set<Node*> nodes;
    for (const LogId log : scenario.logs()) {
      nodes.insert(site.Owner(log));
    }
    return nodes.contains(nullptr) ? 0 : nodes.size();
  };
  scenario.clients().Start(50ms);
  scenario.Await("four owners", [&] { return owners() == 4; });
  site.nodes()[1].machine.Crash();
  scenario.Await("three owners", [&] { return owners() == 3; });
  site.BootStopped();
  scenario.Await("four owners again", [&] { return owners() == 4; });
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
