// Rebuilds whose helpers or workers are late, cut short or confused.

#include <gtest/gtest.h>

#include "storage/repair/messages.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

using Node = StoreRig::Node;
using Message = sim::Fabric::Message;
using Fate = sim::Fabric::Fate;
constexpr Code kWide{10, 4};

bool CarriesBlocks(const Message& message) {
  return message.method == ReadRanges::kMethod && message.reply != nullptr && message.reply->ok();
}

TEST(Stragglers, RepliesThatArriveDuringLaterRebuildsSpoilNone) {
  RepairRig rig(kWide, 14, {.floor_bytes_per_second = 100 * kKiB});
  rig.lag = 1s;  // Spreads the rebuilds over a minute.
  rig.Fill(80);
  const std::string slow = std::next(rig.nodes.begin())->second.machine.name();
  size_t late = 0;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (!CarriesBlocks(message) || message.from.name != slow) return Fate{};
    // Past the hedge, and every other time past the call's own limit too.
    return Fate{.delay = ++late % 2 == 0 ? 3s : 35s};
  };
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals(10min));
  EXPECT_GT(late, 10);
  EXPECT_TRUE(rig.Whole());
}

TEST(Stragglers, AReplyCutAtAnyOffsetChangesNoByteOfARead) {
  StoreRig rig({3, 2}, 5);
  for (const StoreRig::Written& written : {rig.WriteTable(600), rig.WriteLog({200, 0, 301})}) {
    const Extent& extent = written.extent();
    rig.Overwrite(extent, 0, "");
    for (size_t offset = 0; offset < extent.length; ++offset) {
      size_t cut = 0;
      rig.world.fabric().intercept = [&](const Message& message) {
        if (!CarriesBlocks(message)) return Fate{};
        if (message.from.name != rig.HolderOf(extent, 1).machine.name()) return Fate{};
        Bytes& bytes = **message.reply;
        cut += offset < bytes.size();
        bytes.resize(std::min(offset, bytes.size()));
        return Fate{};
      };
      ASSERT_EQ(rig.world.Run(rig.ReadAll(extent)), written.payloads) << offset;
      EXPECT_GT(cut, 0) << offset;
    }
  }
}

TEST(Stragglers, AHelperThatDiesAtAnyReplyLeavesTheWritersBytes) {
  for (size_t fatal = 0;; ++fatal) {
    RepairRig rig({3, 2}, 7);
    const Extent log = rig.Seal(rig.WriteLog({3 * kMiB, 3 * kMiB + 1, 77}));
    rig.Seal(rig.WriteTable(300'001));
    size_t replies = 0;
    Node* died = nullptr;
    rig.world.fabric().intercept = [&](const Message& message) {
      if (!CarriesBlocks(message) || replies++ != fatal) return Fate{};
      died = &rig.nodes.at(NodeIdOf(message.from.name));
      rig.world.After(0s, [&] { died->machine.Crash(); });
      return Fate{.lost = true};
    };
    rig.Evict(rig.HolderOf(log, 0));
    // Nothing marks the helper down here, so no survey can succeed until it is back.
    const auto rebuilt = [&] {
      return !rig.catalog.replaced.empty() && rig.Degraded() == 0 &&
             rig.repair->health().bytes_to_rebuild == 0;
    };
    ASSERT_TRUE(rig.world.RunUntil(rebuilt, 2min)) << fatal;
    if (died != nullptr) rig.Start(*died);
    ASSERT_TRUE(rig.Whole()) << fatal;
    ASSERT_TRUE(rig.Heals()) << fatal;
    if (died != nullptr) continue;
    EXPECT_GT(fatal, 6);
    break;
  }
}

TEST(Stragglers, CopiesOfOddLengthsAreRebuiltExactlyFromRebuiltOnes) {
  RepairRig rig(kWide, 14);
  for (const size_t size : {1, 9, 41, 639, 641, 4097, 170'001}) {
    rig.Seal(rig.WriteTable(size));
    rig.Seal(rig.WriteLog({size, 0, size + 2}));
  }
  for (int round = 0; round < 2; ++round) {
    for (auto& [id, node] : rig.nodes) {
      rig.Wipe(node);
      ASSERT_TRUE(rig.Heals());
      ASSERT_TRUE(rig.Whole());
    }
  }
}

TEST(Stragglers, AWorkerThatWakesAfterAnotherFinishedDestroysNothing) {
  for (const bool new_owner : {false, true}) {
    RepairRig rig(kWide, 16);
    const Extent table = rig.Seal(rig.WriteTable(300'000));
    Node* frozen = nullptr;
    rig.world.fabric().intercept = [&](const Message& message) {
      if (frozen != nullptr || !CarriesBlocks(message)) return Fate{};
      frozen = &rig.nodes.at(NodeIdOf(message.to.name));
      rig.world.After(0s, [&] { frozen->machine.Pause(); });
      return Fate{};
    };
    rig.Evict(rig.HolderOf(table, 0));
    ASSERT_TRUE(rig.world.RunUntil([&] { return frozen != nullptr; }));
    rig.Mark(*frozen, false);
    if (new_owner) rig.TakeOver();
    ASSERT_TRUE(rig.Heals(2min));

    frozen->machine.Resume();
    rig.Mark(*frozen, true);
    rig.world.RunFor(1min);
    rig.world.Run(rig.repair->CollectGarbage());
    EXPECT_EQ(rig.catalog.replaced.size(), 1);
    EXPECT_EQ(rig.CopiesOn(*frozen), 0);
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(Stragglers, ALossDuringADrainWithBusyHelpersPutsEachBlockInItsPlace) {
  RepairRig rig(kWide, 17);
  rig.Fill(20);
  rig.world.fabric().intercept = [&](const Message& message) {
    if (CarriesBlocks(message) && rig.world.rng().Chance(0.1)) {
      *message.reply = Error(Fault::kUnavailable, "the disk is overloaded");
    }
    return Fate{};
  };
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Evict(rig.nodes.rbegin()->second);
  ASSERT_TRUE(rig.Heals(10min));
  EXPECT_TRUE(rig.world.RunUntil([&] { return rig.CopiesOn(rig.First()) == 0; }, 10min));
  EXPECT_TRUE(rig.Whole());
}

TEST(Stragglers, AWorkerRefusesMissingRepeatedAndUnorderedIndices) {
  RepairRig rig(kWide, 15);
  rig.catalog.can_write = false;
  const Extent table = rig.Seal(rig.WriteTable(1000));
  const Member& target = rig.First().member;
  for (const std::vector<uint32_t>& indices : {std::vector<uint32_t>{0, 0}, {3, 1}, {14}, {}}) {
    RebuildCopies request{table};
    for (const uint32_t index : indices) {
      const Holder holder{target.id(), *rig.ids.Next(StreamKind::kTable), target.incarnation};
      request.copies.push_back({index, holder});
    }
    ASSERT_TRUE(rig.world.Attempt(rig.cluster.Call(target.id(), request)).Is(Fault::kInvalid));
  }
}

TEST(Stragglers, EveryReadAndWriteOfARebuildQueuesAsRepair) {
  RepairRig rig(kWide, 17);
  rig.Fill(10);
  std::set<Priority> reads;
  std::set<Priority> writes;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.method == ReadRanges::kMethod) {
      reads.insert(Unpack<ReadRanges>(message.request).priority);
    } else if (message.method == ReadBlocks::kMethod) {
      reads.insert(Unpack<ReadBlocks>(message.request).priority);
    } else if (message.method == AppendBlocks::kMethod) {
      writes.insert(Unpack<AppendBlocks>(message.request).priority);
    }
    return Fate{};
  };
  rig.Evict(rig.First());
  rig.Evict(rig.nodes.rbegin()->second);
  rig.SetDuty(std::next(rig.nodes.begin())->second, Duty::kDraining);
  ASSERT_TRUE(rig.Heals());
  EXPECT_EQ(reads, std::set{Priority::kRepair});
  EXPECT_EQ(writes, std::set{Priority::kRepair});
}

}  // namespace
}  // namespace harbor
