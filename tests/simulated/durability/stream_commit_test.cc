// A primary's owner is replaced while its newest writes are only in landing streams.

#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

class StreamCommit : public StreamCommitTest {
 protected:
  // Whether a message is lost to a node that reaches nothing but this stream. An heir's next grant
  // would close that node's too, so only the takeover's own request gets through.
  static bool IsBeyondReach(const Message& message, const Node& node, LogId stream) {
    const bool crosses = (message.from.name == node.name()) != (message.to.name == node.name());
    if (!crosses)
      return Collects(message, stream) && !Unpack<Collect>(message.request).linearizable;
    return !Appends(message, stream) && !Collects(message, stream) &&
           message.method != Remind::kMethod;
  }

  // The owner hears nothing of its heir.
  Node& StrandOwnerWith(LogId stream) {
    Node& old = scenario_->Owner(site());
    site().etcd().cut_off = {old.name()};
    scenario_->intercept = [&old, stream](const Message& message) {
      return Fate{.lost = IsBeyondReach(message, old, stream)};
    };
    return old;
  }

  void ExpectNoAnswerFrom(Node& old) {
    ASSERT_NE(old.Find(kLog), nullptr);
    std::vector<Future<Position>> answers;
    for (const auto request : {kBlindWrite, kReadInTurn, kRead, kConfirmLast}) {
      answers.push_back(scenario_->Begin(site(), old, request));
    }
    scenario_->RunFor(3s);
    Reconnect();
    for (const Future<Position>& answer : answers) {
      EXPECT_FALSE(scenario_->Attempt(answer.Get()).ok());
    }
  }

  void Reconnect() {
    scenario_->intercept = nullptr;
    site().etcd().cut_off.clear();
  }

  Duration TimeToWriteAfterLosing(const std::vector<Node*>& nodes) {
    WriteToStream();
    for (Node* node : nodes) {
      node->machine.LosePower();
    }
    const Instant start = Now();
    scenario_->Write();
    return Now() - start;
  }
};
INSTANTIATE_TEST_SUITE_P(Codes, StreamCommit, BothCodes());

TEST_P(StreamCommit, AWriteOutlivesItsOwnerItsLanderAndMDisks) {
  Start();
  const Position last = WriteToStream();
  const std::vector<Node*> holders = HoldersOf(streams_[0]);
  ASSERT_EQ(holders[0], &LanderOf(streams_[0]));
  scenario_->Owner(site()).machine.LosePower();
  for (Node* node : std::span(holders).first(GetParam().m)) {
    node->machine.LosePower();
    node->machine.drive().Wipe();
  }
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

// Without Start, which waits until the sites have met. A change of settings then ends the grants.
TEST_P(StreamCommit, AWriteOutlivesItsOwnerAndItsLanderWhileTwoSitesFirstMeet) {
  size_t only_in_streams = 0;
  for (Duration moment = 0s; moment < 5s; moment += 250ms) {
    SCOPED_TRACE(moment / 1ms);
    Plan plan = SlowToStore(MakePlan());
    plan.sites[0].code = GetParam();
    plan.sites[0].nodes = GetParam().width() + 3;
    scenario_.emplace(std::move(plan));
    scenario_->clients().Start(20ms);
    scenario_->RunFor(moment);
    const Position last = scenario_->Write();
    only_in_streams += grants().StoredThrough(kLog) < last;
    std::vector<Node*> dying = {&scenario_->Owner(site())};
    if (const Grant& grant = grants().GrantOf(kLog)) dying.push_back(&LanderOf(grant.streams[0]));
    for (Node* node : dying) {
      node->machine.LosePower();
    }
    EXPECT_GE(scenario_->ReadAll(site()), last);
    scenario_->Finish();
  }
  EXPECT_GE(only_in_streams, 10);
}

TEST_P(StreamCommit, AnOwnerAndItsStreamAreTakenOverAtTheSameTime) {
  Start();
  const Duration alone = TimeToWriteAfterLosing({&scenario_->Owner(site())});
  Start();
  const Duration both = TimeToWriteAfterLosing({&scenario_->Owner(site()), &LanderOf(streams_[0])});
  EXPECT_LT(both / 1ms, (alone + 300ms) / 1ms);
  scenario_->Finish();
}

TEST_P(StreamCommit, AnHeirDoesNotWaitForItsStreamsNewDirectory) {
  Start();
  const Position last = WriteToStream();
  scenario_->intercept = [&](const Message& message) {
    if (message.method != AppendBlocks::kMethod) return Fate{};
    const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
    return Fate{.lost = copy.log == streams_[0] && copy.kind == StreamKind::kDirectory};
  };
  EXPECT_LT(TimeToWriteAfterLosing({&scenario_->Owner(site()), &LanderOf(streams_[0])}), 1s);
  EXPECT_GT(scenario_->ReadAll(site()), last);
  scenario_->intercept = nullptr;
  scenario_->Finish();
}

TEST_P(StreamCommit, ADeadLanderCostsOnlyTheHedge) {
  Start();
  EXPECT_LT(TimeToWriteAfterLosing({&LanderOf(streams_[0])}) / 1ms, 100);
  scenario_->Finish();
}

TEST_P(StreamCommit, ADeposedOwnerThatStillReachesOneStreamAnswersNothing) {
  for (const size_t reached : {0, 1}) {
    Start();
    Node& old = StrandOwnerWith(streams_[reached]);
    AwaitHeirOf(old);
    ExpectNoAnswerFrom(old);
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, ADeposedOwnerCannotOpenItsGrantAtALanderThatKnowsNoHeir) {
  Start();
  const LogId stream = streams_[0];
  Node& old = StrandOwnerWith(stream);
  // Once it has found that it lacks nodes, it does not try.
  old.machine.Pause();
  AwaitHeirOf(old);
  size_t answers = 0;
  scenario_->intercept = [&](const Message& message) {
    const bool is_olds = message.from.name == old.name() || message.to.name == old.name();
    if (Collects(message, stream) && is_olds && message.reply && message.reply->ok()) ++answers;
    return Fate{.lost =
                    IsBeyondReach(message, old, stream) || (Collects(message, stream) && !is_olds)};
  };
  // The old owner knows of no lander on another node.
  Node& lander = LanderOf(stream);
  const Epoch epoch = site().view().OwnerOf(stream).epoch;
  site().etcd().Apply(
      {.put = {{OwnerKey(stream), PackMeta(Owner{lander.id(), Epoch{Raw(epoch) + 1}})}}});
  scenario_->RunFor(2s);
  scenario_->Write();
  old.machine.Resume();
  const Remind remind{kLog, stream};
  *scenario_->Attempt(site().admin().network().Call(AnyoneAt(old.machine.address()), remind));
  scenario_->Await("a word with the new lander", [&] { return answers > 0; });
  scenario_->RunFor(2500ms);  // Its call to the other stream has to time out.
  ExpectNoAnswerFrom(old);
  scenario_->Finish();
}

TEST_P(StreamCommit, WhatOneStreamConfirmsWhileTheHeirClosesTheOtherIsKept) {
  for (const size_t reached : {0, 1}) {
    Start();
    const LogId stream = streams_[reached];
    Node& old = StrandOwnerWith(stream);
    bool other_is_closed = false;
    scenario_->intercept = [&](const Message& message) {
      other_is_closed |= Collects(message, streams_[1 - reached]) && message.reply != nullptr;
      const bool is_late = Collects(message, stream) && message.reply == nullptr;
      return Fate{IsBeyondReach(message, old, stream), is_late ? 1s : 0s};
    };
    scenario_->Await("the heir's first collection", [&] { return other_is_closed; });
    const auto last = scenario_->Attempt(scenario_->Begin(site(), old, kBlindWrite).Get());
    ASSERT_TRUE(last.ok());
    AwaitHeirOf(old);
    scenario_->ReadAll(site());
    Reconnect();
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, ABatchThatIsCommittedAfterTheHeirHasCollectedJoinsNoLaterTerm) {
  Start();
  const LogId stream = streams_[0];
  Node& old = StrandOwnerWith(stream);
  bool heir_asks = false;
  scenario_->intercept = [&](const Message& message) {
    if (IsBeyondReach(message, old, stream)) return Fate{.lost = true};
    const bool asks = Collects(message, stream) && Unpack<Collect>(message.request).linearizable;
    heir_asks |= asks;
    if (asks && message.reply == nullptr) return Fate{.delay = 8ms};
    const bool commits =
        AppendsEntries(message) && Unpack<AppendBlocks>(message.request).copy.log == stream;
    return Fate{.delay = commits ? 15ms : 0ms};
  };
  ASSERT_TRUE(scenario_->RunUntil([&] { return heir_asks; }, 30s));
  const size_t writes = Writes();
  const Position before = scenario_->monitor().FullWidthThrough(site(), kLog);
  const Future<Position> late = scenario_->Begin(site(), old, kBlindWrite);
  // So that the batch reaches past the heir's first write.
  for (int more = 0; more < 4; ++more) {
    scenario_->Begin(site(), old, kBlindWrite);
  }
  scenario_->RunFor(1s);
  EXPECT_GT(scenario_->monitor().FullWidthThrough(site(), kLog), before + 2);
  Reconnect();
  EXPECT_TRUE(scenario_->Attempt(late.Get()).Is(Fault::kUnknownOutcome));
  scenario_->Write();
  scenario_->Await("the heir's grant", [&] { return grants().GrantOf(kLog).is_own(); });
  // The next lander reads that batch again.
  CutAllPower();
  site().BootStopped();
  scenario_->ReadAll(site());
  EXPECT_EQ(Writes(), writes + 1);
  scenario_->Finish();
}

TEST_P(StreamCommit, ABatchThatIsInBothStreamsAndItsOwnStripeTakesEffectOnce) {
  for (const size_t unanswered : {1, 2}) {
    Start();
    const size_t writes = Writes();
    std::set<LogId> committed;
    scenario_->intercept = [&](const Message& message) {
      if (message.method != AppendPieces::kMethod || message.reply == nullptr) return Fate{};
      committed.insert(Unpack<AppendPieces>(message.request).stream);
      return Fate{.lost = committed.size() <= unanswered};
    };
    const Position last = scenario_->Write();
    EXPECT_EQ(committed.size(), 2);
    EXPECT_EQ(grants().StoredThrough(kLog) == last, unanswered == 2);
    scenario_->intercept = nullptr;
    scenario_->Owner(site()).machine.LosePower();
    EXPECT_GE(scenario_->ReadAll(site()), last);
    EXPECT_EQ(Writes(), writes + 1);
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, TheHeirWaitsForEachStreamThatMayFillAGapOrHaveTheEnd) {
  for (const size_t silent : {0, 1}) {
    Start();
    scenario_->intercept = [&](const Message& message) {
      return Fate{.lost = Appends(message, streams_[0]) || Collects(message, streams_[silent])};
    };
    const Position last = WriteToStream();
    scenario_->Owner(site()).machine.LosePower();
    scenario_->RunFor(20s);
    EXPECT_EQ(site().Owner(kLog), nullptr);
    EXPECT_NE(scenario_->Describe().find("landing streams are not open"), std::string::npos);
    scenario_->intercept = nullptr;
    EXPECT_GE(scenario_->ReadAll(site()), last);
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, AnHeirCollectsFromALanderThatOnlyOthersReach) {
  for (const size_t cut : {0, 1}) {
    Start();
    const Position last = WriteToStream();
    const Node& lander = LanderOf(streams_[cut]);
    scenario_->intercept = [&](const Message& message) {
      const bool asks = message.method.starts_with("landing.") && message.to.name == lander.name();
      return Fate{.lost = asks && NodeIdOf(message.from.name) == site().view().OwnerOf(kLog).node};
    };
    EXPECT_LT(TimeToWriteAfterLosing({&scenario_->Owner(site())}) / 1ms, 5000);
    EXPECT_GT(scenario_->ReadAll(site()), last);
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, APowerCutFromWhichMHoldersStayAwayLosesNothing) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Start(WithSpareNodes(GetParam().m + 1), seed);
    std::vector<Node*> off = HoldersOf(streams_[0]);
    scenario_->rng().Shuffle(off);
    off.resize(GetParam().m);
    scenario_->clients().Start(1ms);
    scenario_->RunFor(scenario_->rng().Between(50ms, 100ms));
    scenario_->clients().Stop();
    CutAllPower();
    EXPECT_LT(grants().StoredThrough(kLog), site().ledger(kLog).floor());
    for (Node& node : site().nodes()) {
      if (std::ranges::count(off, &node) == 0) site().Boot(node);
    }
    scenario_->Write();
    scenario_->ReadAll(site());
    scenario_->Finish();
  }
}

TEST_P(StreamCommit, AHandoffBelowFullWidthKeepsWhatOnlyAStreamHolds) {
  Start(WithSpareNodes(0));
  const Position last = WriteToStream();
  Node& owner = scenario_->Owner(site());
  const auto is_idle = [&](Node& node) {
    return &node != &owner && &node != &LanderOf(streams_[0]);
  };
  std::ranges::find_if(site().nodes(), is_idle)->machine.Crash();
  scenario_->RunFor(5s);
  site().SetDuty(owner, Duty::kDraining);
  AwaitHeirOf(owner);
  EXPECT_GE(scenario_->ReadAll(site()), last);
}

TEST_P(StreamCommit, BelowFullWidthReadsHaveWhatOnlyAStreamHolds) {
  Start(WithSpareNodes(0));
  const Position last = WriteToStream();
  scenario_->RunFor(10ms);
  scenario_->Owner(site()).machine.LosePower();
  EXPECT_GE(scenario_->ReadAll(site()), last);
  EXPECT_FALSE(scenario_->Status(site()).writable);
  LanderOf(streams_[0]).machine.LosePower();
  scenario_->RunFor(10s);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

class StreamCommitOfCopies : public StreamCommit {};
INSTANTIATE_TEST_SUITE_P(Three, StreamCommitOfCopies, testing::Values(Code{1, 2}));

// The holders are not told that the log's last stripe is committed, but the stream is.
TEST_P(StreamCommitOfCopies, AReadOnlyHeirHasWhatFollowsAStripeThatTheStreamHasFreed) {
  Start(WithSpareNodes(0));
  site().etcd().down = true;
  bool lands = false;
  scenario_->intercept = [&](const Message& message) {
    const bool tells = message.method == NoteCommitted::kMethod &&
                       Unpack<NoteCommitted>(message.request).copy.log == kLog;
    return Fate{.lost = tells || (message.method == AppendPieces::kMethod && !lands)};
  };
  const Position stored = scenario_->Write();
  ASSERT_EQ(grants().StoredThrough(kLog), stored);
  lands = true;
  scenario_->RunFor(3s);
  const Position last = WriteToStream();
  scenario_->Owner(site()).machine.LosePower();
  site().etcd().down = false;
  EXPECT_GE(scenario_->Status(site()).last, last);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

TEST_P(StreamCommitOfCopies, WhatHasLandedSurvivesTheHeirDyingAtEveryMessage) {
  for (size_t fatal = 0;; ++fatal) {
    SCOPED_TRACE(fatal);
    Start(WithSpareNodes(2));
    scenario_->Owner(site()).machine.Crash();
    size_t sent = 0;
    const auto heir = [&] { return &site().node(site().view().OwnerOf(kLog).node); };
    scenario_->intercept = [&](const Message& message) {
      const bool counts =
          message.method.starts_with("blocks.") || message.method == Collect::kMethod;
      if (!counts || message.reply != nullptr || message.from.name != heir()->name()) return Fate{};
      return Fate{.lost = sent++ >= fatal};
    };
    scenario_->RunUntil([&] { return sent > fatal || (sent > 0 && site().Owner(kLog)); }, 10s);
    const bool finished_first = sent <= fatal;
    scenario_->RunFor(5ms);
    heir()->machine.LosePower();
    scenario_->Finish();
    if (!finished_first) continue;
    EXPECT_GT(fatal, 30);
    break;
  }
}

}  // namespace
}  // namespace harbor::simulate
