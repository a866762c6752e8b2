// Steps that fail for one message, one holder, one log or one peer, while the rest go on.

#include <gtest/gtest.h>

#include "storage/blocks/directory_listing.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

TEST(PartialFailure, AnOldAppendThatReachesAnUnfencedHolderIsNeverAcknowledged) {
  for (size_t unfenced = 1; unfenced < 4; ++unfenced) {
    Scenario scenario(InOwnStripes(QuietSite({2, 2}, 7)));
    Site& site = scenario.primary();
    scenario.Write(3);
    Node& old = scenario.Owner(site);
    const std::string missed = scenario.Holders(site).at(unfenced)->name();
    size_t taken_late = 0;
    site.etcd().cut_off = {old.name()};
    scenario.intercept = [&](const Message& message) {
      if (message.reply != nullptr) {
        taken_late += message.from.name == missed && message.to.name == old.name() &&
                      message.method == AppendBlocks::kMethod && message.reply->ok();
        return Fate{};
      }
      if (message.from.name == old.name()) {
        // Its sweep could tell it of the heir before the append arrives.
        return Fate{.lost = message.method == ListCopiesOfLogs::kMethod,
                    .delay = AppendsEntries(message) ? 4s : 0s};
      }
      // The heir's deletion of the copy would stop the append too.
      const bool stops =
          message.method == FenceLog::kMethod || message.method == DeleteCopies::kMethod;
      return Fate{.lost = (stops && message.to.name == missed) || message.to.name == old.name()};
    };
    const Future<Position> late = scenario.Begin(site, old, kBlindWrite);
    EXPECT_TRUE(scenario.Attempt(late.Get()).Is(Fault::kUnknownOutcome));
    scenario.RunFor(1s);
    EXPECT_GT(taken_late, 0);
    site.etcd().cut_off.clear();
    scenario.Finish();
  }
}

TEST(PartialFailure, ReadErrorsAtTheStartOfEachExtentOnlyDelayABacklog) {
  Plan plan = MakePlan();
  plan.options.open_log.extent_bytes = 500;
  plan.options.open_log.tail_bytes = 1;
  plan.options.mirror.batch_bytes = 1;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  const Position last = scenario.Write(60);
  // Every holder fails for a while from the first time that an extent is read.
  std::map<CopyId, Instant> first_read;
  scenario.intercept = [&](const Message& message) {
    if (message.method != ReadRanges::kMethod || message.reply == nullptr) return Fate{};
    const CopyId copy = Unpack<ReadRanges>(message.request).copy;
    if (message.from.site != "primary" || copy.kind != StreamKind::kLog) return Fate{};
    if (Now() < first_read.try_emplace(copy, Now()).first->second + 50ms) {
      *message.reply = Error(Fault::kUnavailable, "the disk is overloaded");
    }
    return Fate{};
  };
  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(last);
  EXPECT_GT(first_read.size(), 5);
  scenario.Finish();
}

TEST(PartialFailure, ABatchSurvivesOneFailedBlockWhileTheOthersAreLate) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  for (size_t failing = 0; failing < 4; ++failing) {
    size_t sent = 0;
    size_t answered = 0;
    std::string failing_holder;
    scenario.intercept = [&](const Message& message) {
      if (message.from.site != "dr") return Fate{};
      if (AppendsEntries(message) && sent < 4) {
        if (sent++ != failing) return Fate{.delay = 2s};
        failing_holder = message.to.name;
      } else if (message.method == AppendBlocks::kMethod && message.reply != nullptr &&
                 message.from.name == failing_holder && answered++ == 0) {
        *message.reply = Error(Fault::kIo, "the disk failed");
      }
      return Fate{};
    };
    scenario.AwaitWatermark(scenario.Write(5));
    EXPECT_GT(answered, 0);
    scenario.RunFor(6s);
    scenario.Finish();
  }
}

TEST(PartialFailure, APeerRemovedMidBatchManyTimesTakesNothingFromAnother) {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.options.mirror.window_bytes = 4 * kKiB;
  // A removed peer holds nothing back, and after a trim it would rightly need a new seed.
  plan.options.open_log.retention = 1h;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& primary = scenario.primary();
  scenario.AwaitWatermark(scenario.Write(), "far");
  for (int round = 0; round < 100; ++round) {
    scenario.Write(3);
    user.Complete("peer remove", [&] { return user.RemovePeer(primary, "far"); });
    user.Complete("peer add", [&] { return user.AddPeer(primary, primary.PeerFor("far")); });
  }
  const Position last = scenario.Write(15);
  scenario.Await("a prompt watermark", [&] { return scenario.Watermark() >= last; }, 1s);
  scenario.Finish();
}

TEST(PartialFailure, ALogWhoseOwnerDoesNotReportHoldsBackTheCompleteTime) {
  Plan plan = MakePlan();
  plan.logs = 3;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  scenario.Await("a complete time", [&] { return dr.view().complete_ms > 0; });
  const std::string silent = dr.Owner(LogId{2})->name();
  ASSERT_NE(silent, dr.Owner(kLog)->name());
  for (const bool answers_without_it : {false, true}) {
    scenario.intercept = [&](const Message& message) {
      if (message.method != GetNodeStatus::kMethod || message.reply == nullptr) return Fate{};
      if (message.from.name != silent) return Fate{};
      *message.reply = Pack(NodeStatus{});
      return Fate{.lost = !answers_without_it};
    };
    scenario.RunFor(1s);
    const WallMs held = dr.view().complete_ms;
    scenario.RunFor(1min);
    EXPECT_EQ(dr.view().complete_ms, held);
    scenario.intercept = nullptr;
    scenario.Await("a later complete time", [&] { return dr.view().complete_ms > held; });
  }
}

}  // namespace
}  // namespace harbor::simulate
