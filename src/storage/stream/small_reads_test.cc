#include "storage/stream/small_reads.h"

#include <gtest/gtest.h>

#include "storage/stream/holder_read.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

class SmallReads : public testing::TestWithParam<Code> {
 protected:
  SmallReads() {
    rig_.world.fabric().intercept = [this](const sim::Fabric::Message& message) {
      if (message.reply) ++answers_[std::string(message.method)];
      if (message.reply && message.reply->ok()) answered_bytes_ += (*message.reply)->size();
      return sim::Fabric::Fate{};
    };
  }

  // Reads random ranges and checks them. Yields how many failed.
  size_t Read(size_t count) {
    const Bytes& payload = written_.payloads[0];
    std::vector<ExtentRange> ranges;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t offset = rig_.world.rng().Below(payload.size());
      ranges.push_back(
          {extent_, offset, std::min(1 + rig_.world.rng().Below(5000), payload.size() - offset)});
    }
    const auto report = [this](const CopyId&, const Holder& holder) {
      reported_.insert(holder.node);
    };
    auto read = rig_.world.Run(ReadSmallRanges(rig_.cluster, ranges, hedges_, report));
    size_t failed = 0;
    for (size_t i = 0; i < count; ++i) {
      failed += !read[i].ok();
      EXPECT_TRUE(!read[i].ok() || *read[i] == payload.substr(ranges[i].offset, ranges[i].size));
    }
    return failed;
  }

  Duration TimeToRead(size_t count) {
    const Duration start = rig_.world.elapsed();
    EXPECT_EQ(Read(count), 0);
    return rig_.world.elapsed() - start;
  }

  StoreRig rig_{GetParam(), GetParam().width()};
  const StoreRig::Written written_ = rig_.WriteTable(3'000'000);
  const Extent& extent_ = written_.extent();
  HedgePolicy hedges_;
  std::map<std::string, size_t> answers_;
  size_t answered_bytes_ = 0;
  std::set<NodeId> reported_;
};

TEST_P(SmallReads, ShareOneMessageForEachHolder) {
  EXPECT_EQ(Read(30), 0);
  EXPECT_LE(answers_[std::string(ReadCopies::kMethod)], GetParam().k);
  // Those that span two copies.
  EXPECT_LE(answers_[std::string(ReadRanges::kMethod)], 4);
}

TEST_P(SmallReads, BringLittleMoreThanIsWanted) {
  EXPECT_EQ(Read(300), 0);
  EXPECT_LT(answered_bytes_, 300 * 3000);
}

TEST_P(SmallReads, AreNotAllHedgedWhenAllHoldersAreSlow) {
  rig_.world.fabric().within_site.latency = HedgeDelay(Priority::kRead, 0) * 3 / 5;
  rig_.world.fabric().between_sites = rig_.world.fabric().within_site;
  for (int i = 0; i < 30; ++i) {
    Read(10);
  }
  rig_.world.RunFor(1s);
  answered_bytes_ = 0;
  Read(30);
  rig_.world.RunFor(1s);
  EXPECT_LT(answered_bytes_, 30 * 5000);
}

TEST_P(SmallReads, GoRoundLostAndForeignCopiesAndReportThem) {
  rig_.Kill(rig_.HolderOf(extent_, 0));
  rig_.Overwrite(extent_, 1, rig_.CopyOf(extent_, 2));
  EXPECT_EQ(Read(200), 0);
  EXPECT_EQ(reported_, std::set({extent_.holders[1].node}));
}

TEST_P(SmallReads, FailWhenTooMuchIsLost) {
  for (size_t block = 0; block <= GetParam().m; ++block) {
    rig_.Kill(rig_.HolderOf(extent_, block));
  }
  EXPECT_GT(Read(100), 0);
}

TEST_P(SmallReads, HedgeEarlyOnlyAsFarAsEarlierReadsHavePaidFor) {
  const Duration slow = HedgeDelay(Priority::kRead, 0);
  for (int i = 0; i < 50; ++i) {
    Read(50);
  }
  rig_.HolderOf(extent_, 0).machine.Pause();
  EXPECT_LT(TimeToRead(100), slow / 2);
  hedges_ = {};
  const Duration unpaid = TimeToRead(200);
  EXPECT_GE(unpaid, slow);
  EXPECT_LT(unpaid, 2 * slow);
}

TEST_P(SmallReads, DoNotHedgeEarlyIfTheirOwnLoopIsLate) {
  for (int i = 0; i < 200; ++i) {
    Read(50);
  }
  const Duration slow = HedgeDelay(Priority::kRead, 0);
  rig_.HolderOf(extent_, 0).machine.Pause();
  rig_.world.After(hedges_.delay() / 2, [this] { rig_.world.tester().Pause(); });
  rig_.world.After(hedges_.delay() + 2ms, [this] { rig_.world.tester().Resume(); });
  const Duration took = TimeToRead(100);
  EXPECT_GE(took, slow / 3);
  EXPECT_LT(took, slow);
}

TEST_P(SmallReads, AddLittleTrafficWhereEveryHolderIsOftenLate) {
  size_t wanted_bytes = 0;
  rig_.world.fabric().intercept = [&, count = 0](const sim::Fabric::Message& message) mutable {
    if (!message.reply || !message.reply->ok()) return sim::Fabric::Fate{};
    const bool is_first = message.method == ReadCopies::kMethod;
    (is_first ? wanted_bytes : answered_bytes_) += (*message.reply)->size();
    return sim::Fabric::Fate{.delay = is_first && ++count % 8 == 0 ? 60ms : 0ms};
  };
  answered_bytes_ = 0;
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(Read(20), 0);
  }
  EXPECT_LT(answered_bytes_, wanted_bytes);
}

INSTANTIATE_TEST_SUITE_P(Codes, SmallReads, testing::Values(Code{1, 2}, Code{10, 4}));

}  // namespace
}  // namespace harbor
