// Machines that run a node for each disk.

#include "storage/blocks/directory_listing.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/run.h"

namespace harbor::simulate {
namespace {

constexpr size_t kDisks = 4;

// Node i is on machine i % `machines`, which is also its failure domain.
Plan SiteOfMachines(Code code, size_t machines) {
  Plan plan = QuietSite(code, machines * kDisks);
  SitePlan& site = plan.sites[0];
  for (size_t number = 0; number < site.nodes; ++number) {
    const std::string node = site.NodeName(number);
    site.machines[node] = site.domains[node] = fmt::format("machine-{}", number % machines);
  }
  return plan;
}

class Machines : public LostEtcdTest {
 protected:
  // The nodes of the first so many holders' machines, the owner's among them.
  Nodes OnMachinesOfHolders(size_t count) {
    Nodes nodes;
    for (const Node* holder : scenario_->Holders(*site_) | std::views::take(count)) {
      std::ranges::copy(site_->NodesBeside(*holder), std::back_inserter(nodes));
    }
    return nodes;
  }
};

TEST_F(Machines, LosingMOfThemLosesNoWriteAndIsRepaired) {
  for (const Code code : {Code{1, 2}, Code{3, 2}}) {
    Start(SiteOfMachines(code, code.width() + code.m));
    scenario_->RunFor(15s);
    const Position last = scenario_->Write(20);
    scenario_->Checkpoint(*site_);
    for (Node* node : OnMachinesOfHolders(code.m)) {
      site_->Destroy(*node);
    }
    const Instant lost = Now();
    EXPECT_GT(scenario_->Write(), last);
    EXPECT_LT(Now() - lost, 10s);
    for (Node& node : site_->nodes()) {
      if (node.gone) site_->SetDuty(node, Duty::kEvicted);
    }
    // It checks that the rebuilt blocks are on different machines.
    AwaitRepaired(*scenario_, *site_);
    scenario_->ReadAll(*site_);
    user_.reset();
  }
}

// Counted by their domains alone, two such machines could hide a directory of three copies.
TEST_F(Machines, AnHeirAfterAPowerCutDoesWithoutMOfThem) {
  Start(SiteOfMachines({1, 2}, 6));
  scenario_->RunFor(15s);
  const Position last = scenario_->Write(5);
  const Nodes off = OnMachinesOfHolders(2);
  CutPower(AllOf(*site_));
  for (Node* node : AllOf(*site_)) {
    if (std::ranges::count(off, node) == 0) site_->Boot(*node);
  }
  EXPECT_GT(scenario_->Write(), last);
  scenario_->Finish();
}

// Eight nodes are left, but on two machines.
class TwoOfFourMachinesOff : public Machines {
 protected:
  TwoOfFourMachinesOff() {
    Start(SiteOfMachines({1, 2}, 4));
    scenario_->Write();
    scenario_->RunFor(15s);
    const std::vector<Node*> holders = scenario_->Holders(*site_);
    owner_ = &scenario_->Owner(*site_);
    fourth_ = holders.at(3);
    last_ = scenario_->Write(3);
    CutPower(site_->NodesBeside(*holders.at(1)));
    CutPower(site_->NodesBeside(*holders.at(2)));
    scenario_->RunFor(20s);
  }

  Result<EntryPage> ReadLast() {
    const ReadLogEntries request{.log = kLog, .from = last_, .sure_only = true};
    return scenario_->Attempt(site_->CallOwner(kLog, request));
  }

  Node* owner_ = nullptr;
  Node* fourth_ = nullptr;  // The other holder that is left.
  Position last_ = 0;
};

TEST_F(TwoOfFourMachinesOff, ALogRestsAndSoIsReadAfterItsOwnersMachineRestarts) {
  EXPECT_TRUE(UnpackMeta<Pointer>(site_->etcd().Get(PointerKey(kLog)).value).ends);
  for (Node* node : site_->NodesBeside(*owner_)) {
    site_->Boot(*node);
  }
  scenario_->RunFor(20s);
  EXPECT_TRUE(ReadLast().ok()) << scenario_->Describe();
  scenario_->Finish();
}

TEST_F(TwoOfFourMachinesOff, ALogIsReadAfterEtcdRestarts) {
  for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
    site_->etcd().Restart(member);
  }
  const auto served = owner_->Find(kLog);
  const auto confirm = [&] {
    return scenario_->Attempt(owner_->machine.Call(served->ConfirmLast()));
  };
  EXPECT_TRUE(confirm().ok());

  // Three machines could have taken an heir's writes.
  CutPower({fourth_});
  scenario_->RunFor(5s);
  site_->etcd().Restart(0);
  site_->etcd().Restart(1);
  EXPECT_FALSE(confirm().ok());
  scenario_->Finish();
}

TEST_F(Machines, RecoverDoesWithoutMOfThemButNoMore) {
  Start(SiteOfMachines({3, 2}, 7));
  scenario_->RunFor(15s);
  const Position last = scenario_->Write(5);
  const Nodes off = OnMachinesOfHolders(2);
  Node& one_more = *scenario_->Holders(*site_).at(2);
  LoseEtcdAnd({});
  CutPower(off);
  CutPower({&one_more});
  const Result<> refused = TryToRecover();
  ASSERT_FALSE(refused.ok());
  EXPECT_NE(std::string(refused.error().what()).find("all but 2 machines"), std::string::npos);

  site_->Boot(one_more);
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GT(scenario_->Write(), last);
  for (const Node* node : off) {
    EXPECT_EQ(site_->view().Find(node->id())->machine, site_->MachineOf(*node));
  }
  scenario_->Finish();
}

TEST_F(Machines, ARecoverIsFinishedThoughTwoRestartAsItIsKilled) {
  Start(SiteOfMachines({1, 2}, 4));
  const Position last = scenario_->Write(5);
  std::vector<Member> listed = ListedNodes(*site_);
  std::ranges::sort(listed, {}, &Member::machine);
  bool has_closed = false;
  scenario_->intercept = [&](const Scenario::Message& message) {
    has_closed |= message.method == SummarizeCopies::kMethod;
    return Scenario::Fate{};
  };
  {
    Gather<> command;
    command.Add(0, user_->Recover(*site_, listed, /*force=*/true));
    scenario_->Await("closed logs", [&] { return has_closed; });
  }
  scenario_->intercept = nullptr;
  for (const Member& node : std::span(listed).first(2 * kDisks)) {
    site_->Boot(site_->node(node.id()));
  }
  scenario_->RunFor(1min);
  ASSERT_GT(site_->view().settings.generation, 0);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(Machines, ANodeCannotChangeItsOwnEvenThroughRecover) {
  Start(SiteOfMachines({1, 2}, 4));
  scenario_->Write(5);
  scenario_->RunFor(2s);
  Node& node = site_->nodes().front();
  const std::string own = site_->MachineOf(node);
  site_->SetMachine(node, "another");
  LoseEtcdAnd({});
  const Result<> refused = TryToRecover();
  ASSERT_FALSE(refused.ok());
  EXPECT_NE(std::string(refused.error().what()).find("cannot change"), std::string::npos);

  site_->SetMachine(node, own);
  LoseEtcdAnd({});
  ASSERT_TRUE(TryToRecover().ok());
  scenario_->Finish();
}

TEST_F(Machines, BearSeededFaults) {
  ShowLog("off");
  for (uint64_t seed = kFirstSeedWithMachines; seed < kFirstSeedWithMachines + 20; ++seed) {
    EXPECT_NO_THROW(RunSeed(seed)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace harbor::simulate
