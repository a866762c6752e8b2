#include "storage/stream/intake.h"

#include <gtest/gtest.h>

#include <ranges>

#include "storage/stream/holder_read.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

using Message = sim::Fabric::Message;
using Fate = sim::Fabric::Fate;
constexpr Code kWide{10, 4};

bool IsRead(const Message& message) { return message.method == ReadRanges::kMethod; }

uint64_t BytesAskedBy(const Message& message) {
  return TotalSize(Unpack<ReadRanges>(message.request).ranges);
}

// The one node that holds nothing becomes the worker for every extent.
void FillAndLoseOne(RepairRig& rig, size_t tables, size_t table_bytes, size_t log_bytes) {
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(tables, table_bytes, 0);
  rig.Seal(rig.WriteLog({log_bytes / 2, log_bytes / 2}));
  rig.SetDuty(rig.First(), Duty::kServing);
  rig.Evict(rig.nodes.rbegin()->second);
}

struct Asked {
  uint64_t at_once = 0;  // The most that was on its way.
  uint64_t largest = 0;
};

Asked RebuildWithTransit(Code code, Duration transit, bool busy, size_t log_bytes = 4 * kMiB) {
  RepairRig rig(code, code.width() + 1, {.floor_bytes_per_second = kGiB});
  if (busy) rig.KeepBusy();
  FillAndLoseOne(rig, 3, code.k * 2'000'000, log_bytes);
  std::deque<std::pair<Duration, uint64_t>> on_the_way;
  uint64_t bytes = 0;
  Asked most;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (!IsRead(message) || message.reply) return Fate{};
    on_the_way.emplace_back(rig.world.elapsed() + transit, BytesAskedBy(message));
    bytes += on_the_way.back().second;
    for (; on_the_way.front().first <= rig.world.elapsed(); on_the_way.pop_front()) {
      bytes -= on_the_way.front().second;
    }
    most = {std::max(most.at_once, bytes), std::max(most.largest, BytesAskedBy(message))};
    return Fate{.delay = transit};
  };
  EXPECT_TRUE(rig.Heals());
  EXPECT_TRUE(rig.Whole());
  return most;
}

TEST(Intake, AWorkerAwaitsFewBytesAtATime) {
  for (const Code code : {kWide, Code{1, 2}}) {
    const Asked asked = RebuildWithTransit(code, 150ms, /*busy=*/false);
    EXPECT_GT(asked.at_once, ByteWindow::kPieceBytes);
    EXPECT_LE(asked.at_once, ByteWindow::kLeastBytes);
  }
}

TEST(Intake, AnIdleWorkerAwaitsMoreWhilePiecesArePrompt) {
  const Asked asked = RebuildWithTransit(kWide, 10ms, /*busy=*/false);
  EXPECT_GT(asked.at_once, ByteWindow::kMostBytes / 2);
  EXPECT_LE(asked.at_once, ByteWindow::kMostBytes);
}

TEST(Intake, AnIdleWorkerAsksAHelperForTwoPartsInOneCall) {
  const Asked asked = RebuildWithTransit(kWide, 10ms, /*busy=*/false, /*log_bytes=*/0);
  EXPECT_GT(asked.largest, 3 * ByteWindow::kPieceBytes / 2);
  EXPECT_LE(asked.largest, ByteWindow::kLeastBytes);
}

TEST(Intake, ABusyWorkerAwaitsFewBytesInSmallPiecesHoweverPrompt) {
  const Asked asked = RebuildWithTransit(kWide, 10ms, /*busy=*/true);
  EXPECT_GT(asked.at_once, ByteWindow::kPieceBytes);
  EXPECT_LE(asked.at_once, ByteWindow::kLeastBytes);
  EXPECT_EQ(asked.largest, ByteWindow::kPieceBytes / 4);
}

TEST(Intake, ARebuildIsSpreadOverTheTimeThatItIsChargedFor) {
  constexpr uint64_t kFloor = 10'000'000;
  RepairRig rig(kWide, kWide.width() + 1, {.floor_bytes_per_second = kFloor});
  rig.KeepBusy();
  FillAndLoseOne(rig, 6, 20'000'000, 2 * kKiB);
  std::map<int64_t, uint64_t> by_tenth_second;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (IsRead(message) && !message.reply) {
      by_tenth_second[rig.world.elapsed() / 100ms] += BytesAskedBy(message);
    }
    return Fate{};
  };
  ASSERT_TRUE(rig.Heals());
  const uint64_t most = std::ranges::max(std::views::values(by_tenth_second));
  EXPECT_GT(most, 2 * kFloor / 10);
  // Two rebuilds may overlap, each at three times the floor. One unpaced would read 13 MB.
  EXPECT_LT(most, 6 * kFloor / 10 + 2 * ByteWindow::kPieceBytes);
}

TEST(Intake, NewCopiesGoToOtherNodesInPieces) {
  RepairRig rig(kWide, 14);
  rig.Fill(1, kMaxTableExtentBytes, 0);
  size_t largest = 0;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.method == AppendBlocks::kMethod) {
      largest = std::max(largest, Unpack<AppendBlocks>(message.request).bytes.size());
    }
    return Fate{};
  };
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals());
  EXPECT_TRUE(rig.Whole());
  EXPECT_EQ(largest, ByteWindow::kPieceBytes);
}

TEST(Intake, ALongLineAtTheWorkerMakesNoHelperSlow) {
  std::vector<uint64_t> bytes_read;
  for (const Duration transit : {0ms, 150ms, 450ms}) {
    RepairRig rig(kWide, 15, {.floor_bytes_per_second = kGiB});
    FillAndLoseOne(rig, 3, kMaxTableExtentBytes, 0);
    rig.world.fabric().intercept = [&](const Message& message) {
      return Fate{.delay = IsRead(message) && message.reply ? transit : 0s};
    };
    ASSERT_TRUE(rig.Heals());
    bytes_read.push_back(rig.Counters().bytes_read);
  }
  EXPECT_EQ(bytes_read[0], bytes_read[1]);
  EXPECT_EQ(bytes_read[0], bytes_read[2]);
}

TEST(Intake, ASlowHelperDelaysTheFirstRebuildsAndNotEveryOne) {
  for (const Duration delay : {1s, 20s}) {
    RepairRig rig(kWide, 15);
    FillAndLoseOne(rig, 40, 100'000, 0);
    const std::string slow = std::next(rig.nodes.begin())->second.member.name;
    rig.world.fabric().intercept = [&](const Message& message) {
      return Fate{.delay = IsRead(message) && message.to.name == slow ? delay : 0s};
    };
    EXPECT_TRUE(rig.Heals(6s));
    EXPECT_TRUE(rig.Whole());
  }
}

}  // namespace
}  // namespace harbor
