// More than m disks lose a part of a landing stream that a primary's logs commit in.

#include "cli/operate/loss_request.h"
#include "cli/operate/lost_streams.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

class LostStream : public StreamCommitTest {
 protected:
  using Images = std::map<Node*, sim::Drive::Image>;

  Images ImagesOfAll() {
    Images images;
    for (Node& node : site().nodes()) {
      images[&node] = node.machine.drive().SyncedImage();
    }
    return images;
  }

  void RestartWith(const Images& images) {
    CutAllPower();
    for (const auto& [node, image] : images) {
      node->machine.drive().Restore(image);
    }
    site().etcd().down = false;
    site().BootStopped();
  }

  void ExpectLost(LogId log, std::string_view reason) {
    scenario_->RunFor(20s);
    EXPECT_EQ(site().Owner(log), nullptr);
    const std::optional<LogStatus> lost = FindLost(site(), log);
    ASSERT_TRUE(lost) << scenario_->Describe();
    EXPECT_NE(lost->problem.find(reason), std::string::npos) << lost->problem;
  }
};
INSTANTIATE_TEST_SUITE_P(Codes, LostStream, BothCodes());

TEST_P(LostStream, IsNoticedByEachLogThatItServed) {
  for (const AcceptedLoss given_up : {AcceptedLoss::kTail, AcceptedLoss::kWholeLog}) {
    Plan plan = WithSpareNodes(3);
    plan.logs = 3;
    Start(plan);
    const CopyId extent = OpenExtentOf(streams_[0]).id;
    site().etcd().down = true;
    std::map<LogId, Position> lasts;
    for (const LogId log : scenario_->logs()) {
      lasts[log] = WriteToStream(log);
    }
    Lose(site(), extent);
    site().etcd().down = false;
    scenario_->RunFor(20s);
    EXPECT_EQ(site().Owner(kLog), nullptr);
    harbor::Site console("primary", site().admin().network(), site().admin().meta());
    const std::set<LogId> waiting = WaitingForLostStreams(*scenario_->Attempt(console.HeldLogs()));
    ASSERT_TRUE(Accept(*scenario_, site(), streams_[0], given_up).ok());
    EXPECT_EQ(scenario_->Attempt(TurnOutLost(console, waiting))->size(), plan.logs);
    // The stream's next owner knows of the loss too.
    RestartWith({});
    for (const auto& [log, last] : lasts) {
      ExpectLost(log, "harbor accept-loss`");
    }
    for (const auto& [log, last] : lasts) {
      site().ledger(log).Fork(Epoch{}, grants().StoredThrough(log));
      EXPECT_LT(*Accept(*scenario_, site(), log, AcceptedLoss::kTail), last);
    }
  }
}

TEST_P(LostStream, MayHideThatALogNeedsEmptyingAndTheDryRunSaysSo) {
  Plan plan = WithSpareNodes(3);
  plan.every_value_bytes = 8 * kKiB;
  Start(plan);
  scenario_->Write(20);
  scenario_->Checkpoint(site());
  const DirectoryState state = StateOf(*scenario_, site());
  const CopyId extent = OpenExtentOf(streams_[0]).id;
  scenario_->Write();
  WriteToStream();
  Lose(site(), extent);
  for (const auto& [name, file] : state.files) {
    for (const CopyId& table : file.extents) {
      Lose(site(), table);
    }
  }
  scenario_->RunFor(20s);
  harbor::Site console("primary", site().admin().network(), site().admin().meta());
  const std::set<LogId> waiting = WaitingForLostStreams(*scenario_->Attempt(console.HeldLogs()));
  ASSERT_EQ(waiting, std::set{kLog});
  for (const bool empty : {true, false}) {
    const std::string said = LossRequest{empty}.Describe({}, waiting, /*keeps_history=*/true);
    EXPECT_EQ(said.find("--empty drops all of it") != std::string::npos, empty) << said;
    EXPECT_NE(said.find("history"), std::string::npos) << said;
  }

  ASSERT_TRUE(Accept(*scenario_, site(), streams_[0], AcceptedLoss::kTail).ok());
  site().ledger(kLog).Fork(Epoch{}, grants().StoredThrough(kLog));
  EXPECT_TRUE(Accept(*scenario_, site(), kLog, AcceptedLoss::kTail).Is(Fault::kRefused));
  EXPECT_EQ(LossRequest{true}.LossOf(FindLost(site(), kLog).value()), AcceptedLoss::kWholeLog);
}

TEST_P(LostStream, StopsALogThatNoMarkWouldStop) {
  Start(WithSpareNodes(3));
  scenario_->Checkpoint(site());
  scenario_->RunFor(1s);
  const CopyId extent = OpenExtentOf(streams_[0]).id;
  site().etcd().down = true;
  WriteToStream();
  Lose(site(), extent);
  site().etcd().down = false;
  ASSERT_TRUE(Accept(*scenario_, site(), streams_[0], AcceptedLoss::kTail).ok());
  RestartWith({});
  ExpectLost(kLog, fmt::format("stream {}", Raw(streams_[0])));
}

TEST_P(LostStream, ThatLeftNoTraceIsNoticedByAMark) {
  Start(WithSpareNodes(3));
  const Images backup = ImagesOfAll();
  const Position last = WriteToStream();
  scenario_->RunFor(2s);
  RestartWith(backup);
  scenario_->RunFor(20s);
  if (FindLost(site(), streams_[0])) *Accept(*scenario_, site(), streams_[0], AcceptedLoss::kTail);
  ExpectLost(kLog, fmt::format("knows that {} was committed", last));
}

TEST_P(LostStream, ThatLeftNoTraceNorMarkIsNoticedByAPeer) {
  Plan plan = SlowToStore(MakePlan());
  plan.sites[0].code = GetParam();
  plan.sites[0].nodes = GetParam().width() + 3;
  Start(plan);
  const Images backup = ImagesOfAll();
  site().etcd().down = true;
  const Position last = WriteToStream();
  scenario_->AwaitWatermark(last);
  RestartWith(backup);
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == Probe::kMethod};
  };
  ExpectLost(kLog, fmt::format("knows that {} was committed", last));
}

// On `3x`, a takeover below full width would wait for the nodes that are off.
using LostWideStream = LostStream;
INSTANTIATE_TEST_SUITE_P(Wide, LostWideStream, testing::Values(Code{10, 4}));

TEST_P(LostWideStream, ThatIsAcceptedBelowFullWidthStopsItsLogsLater) {
  Start(WithSpareNodes(0));
  const Images backup = ImagesOfAll();
  site().etcd().down = true;
  WriteToStream();
  RestartWith(backup);
  site().nodes()[0].machine.LosePower();
  auto pointer = UnpackMeta<Pointer>(site().etcd().Get(PointerKey(streams_[0])).value);
  pointer.doubt = {"`recover` missed some writes"};
  site().etcd().Apply({.put = {{PointerKey(streams_[0]), PackMeta(pointer)}}});
  ASSERT_TRUE(Accept(*scenario_, site(), streams_[0], AcceptedLoss::kTail).ok());
  // A second takeover for reads must pass it on.
  site().Boot(LanderOf(streams_[0]));
  scenario_->RunFor(20s);
  EXPECT_NE(site().Owner(streams_[0]), nullptr);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  RestartWith({});
  ExpectLost(kLog, fmt::format("stream {}", Raw(streams_[0])));
}

TEST_P(LostWideStream, IsNotCalledLostWhileHoldersThatAreOffMayHaveItsEnd) {
  Start(WithSpareNodes(0));
  Images backup = ImagesOfAll();
  const Position last = WriteToStream();
  scenario_->RunFor(2s);
  std::vector<Node*> holders = HoldersOf(streams_[0]);
  holders.resize(6);
  for (Node* node : holders) {
    backup.erase(node);
  }
  RestartWith(backup);
  holders[0]->machine.LosePower();
  scenario_->RunFor(30s);
  EXPECT_FALSE(FindLost(site(), streams_[0])) << scenario_->Describe();
  site().BootStopped();
  EXPECT_GE(scenario_->ReadAll(site()), last);
}

// The site is so large that the log has holders that the stream has not.
class LostStreamOfCopies : public LostStream {
 protected:
  // Yields the holders of the first stream, once the log has more than m others.
  std::vector<Node*> StartApart(Plan plan) {
    plan.sites[0].nodes = 30;
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      Start(plan, seed);
      const std::vector<Node*> holders = HoldersOf(streams_[0]);
      const auto is_shared = [&](Node* node) { return std::ranges::count(holders, node) > 0; };
      const std::vector<Node*> of_log = HoldersOf(kLog);
      if (!is_shared(of_log[0]) && std::ranges::count_if(of_log, is_shared) <= 1) return holders;
    }
    throw Violation("the log and its stream always share holders");
  }
};
INSTANTIATE_TEST_SUITE_P(Three, LostStreamOfCopies, testing::Values(Code{1, 2}));

TEST_P(LostStreamOfCopies, CostsNothingIfTheOwnerOutlivesIt) {
  const std::vector<Node*> holders = StartApart(WithSpareNodes(0));
  const Position last = WriteToStream();
  for (Node* node : holders) {
    node->machine.LosePower();
    node->machine.drive().Wipe();
  }
  site().BootStopped();
  scenario_->Await("a loss", [&] { return FindLost(site(), streams_[0]).has_value(); });
  scenario_->RunFor(10s);
  scenario_->Owner(site()).machine.LosePower();
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Write();
}

TEST_P(LostStreamOfCopies, IsNoticedByAPeerThoughTheLogsOwnHoldersVouchForItsEnd) {
  const std::vector<Node*> holders = StartApart(SlowToStore(MakePlan()));
  Images backup = ImagesOfAll();
  std::erase_if(backup, [&](const auto& one) { return !std::ranges::count(holders, one.first); });
  site().etcd().down = true;
  // A probe from the standby would make the log store the write, and nothing would be lost.
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == Probe::kMethod && message.reply == nullptr &&
                        message.to.site == "primary"};
  };
  const Position last = WriteToStream();
  scenario_->AwaitWatermark(last);
  scenario_->Owner(site()).machine.LosePower();
  for (Node* node : holders) {
    node->machine.LosePower();
    node->machine.drive().Restore(backup.at(node));
  }
  site().etcd().down = false;
  site().BootStopped();
  // A probe would find the loss a moment after the log had opened.
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == Probe::kMethod};
  };
  ExpectLost(kLog, fmt::format("knows that {} was committed", last));
}

// A standby so large that its log has holders that its first stream has not.
class StandbysStream : public testing::TestWithParam<bool> {
 protected:
  static constexpr LogId kLog = Scenario::kLog;

  // Returns once the log has more than m holders that are not among `holders_`.
  void StartApart() {
    Plan plan = MakePlan(Topology::kPair, {1, 2});
    plan.sites[1].nodes = 30;
    plan.options.open_log.heartbeat_interval = 24h;
    plan.options.open_log.store_interval = 15s;
    scenario_.emplace(plan);
    for (int moves = 0; moves < 20; ++moves) {
      for (int i = 0; i < 8; ++i) {
        scenario_->Write();
        scenario_->RunFor(1s);
      }
      holders_.clear();
      const LogId stream = scenario_->monitor().grants(dr()).GrantOf(kLog).streams.at(0);
      const Extent open = *scenario_->Attempt(ReadDirectory(dr(), stream))->state.open;
      for (const Holder& holder : open.holders) {
        holders_.push_back(&dr().node(holder.node));
      }
      const auto is_shared = [&](Node* node) { return std::ranges::count(holders_, node) > 0; };
      if (std::ranges::none_of(scenario_->Holders(dr()), is_shared)) return;
      dr().SetDuty(dr().node(dr().view().OwnerOf(stream).node), Duty::kDraining);
    }
    throw Violation("the log and its stream always share holders");
  }

  // Yields the position of a confirmed write, which they lose if they `forget`.
  Position RestartHolders(bool forget) {
    std::map<Node*, sim::Drive::Image> images;
    for (Node* node : holders_) {
      images[node] = node->machine.drive().SyncedImage();
    }
    dr().etcd().down = true;
    scenario_->intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.method == Probe::kMethod ||
                                    message.method == Remind::kMethod};
    };
    const Position last = scenario_->Write();
    scenario_->AwaitWatermark(last);
    EXPECT_LT(scenario_->Status(dr()).last, last);
    if (GetParam()) scenario_->Owner(dr()).machine.LosePower();
    for (Node* node : holders_) {
      node->machine.LosePower();
      if (forget) node->machine.drive().Restore(images.at(node));
    }
    dr().etcd().down = false;
    dr().BootStopped();
    return last;
  }

  Site& dr() { return scenario_->dr(); }

  std::optional<Scenario> scenario_;
  std::vector<Node*> holders_;
};
INSTANTIATE_TEST_SUITE_P(OwnerDies, StandbysStream, testing::Bool());

TEST_P(StandbysStream, ThatLeftNoTraceIsNoticedByTheSource) {
  StartApart();
  scenario_->monitor().AllowGoingBack(dr());
  const Position last = RestartHolders(/*forget=*/true);
  for (const Instant end = Now() + 20s; Now() < end; scenario_->RunFor(50ms)) {
    auto read = scenario_->TryOnce(dr(), Scenario::Request::kReadAll);
    ASSERT_FALSE(read.ok() && *read < last);
  }
  const std::optional<LogStatus> lost = FindLost(dr(), kLog);
  ASSERT_TRUE(lost) << scenario_->Describe();
  EXPECT_NE(lost->problem.find(fmt::format("knows that {} was", last)), std::string::npos);
}

class NarrowStandbysStream : public StandbysStream {};
INSTANTIATE_TEST_SUITE_P(OwnerLives, NarrowStandbysStream, testing::Values(false));

TEST_P(NarrowStandbysStream, ThatLeftNoTraceHasTheOpenLogAskItsSource) {
  StartApart();
  scenario_->monitor().AllowGoingBack(dr());
  const Position last = RestartHolders(/*forget=*/true);
  const Node* owner = &scenario_->Owner(dr());
  for (Node& node : dr().nodes()) {
    if (&node != owner && &node != holders_.front()) dr().SetDuty(node, Duty::kDraining);
  }
  bool is_short = false;
  for (const Instant end = Now() + 20s; Now() < end; scenario_->RunFor(50ms)) {
    auto read = scenario_->TryOnce(dr(), Scenario::Request::kReadAll);
    is_short |= read.ok() && *read < last;
  }
  EXPECT_FALSE(is_short);
}

TEST_P(StandbysStream, ThatLostNothingCostsOneTakeoverAndNoLaterOneAsksTheSource) {
  StartApart();
  const Epoch before = scenario_->Status(dr()).epoch;
  const Position last = RestartHolders(/*forget=*/false);
  scenario_->RunFor(10s);
  EXPECT_GE(scenario_->ReadAll(dr()), last);
  EXPECT_LE(Raw(scenario_->Status(dr()).epoch), Raw(before) + 2);

  scenario_->intercept = nullptr;
  scenario_->AwaitWatermark(scenario_->Write());
  scenario_->world().fabric().Cut("primary", "dr");
  scenario_->Owner(dr()).machine.Crash();
  scenario_->RunFor(1s);
  EXPECT_NE(dr().Owner(kLog), nullptr);
  scenario_->Finish();
}

}  // namespace
}  // namespace harbor::simulate
