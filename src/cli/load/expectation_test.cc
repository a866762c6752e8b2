#include "cli/load/expectation.h"

#include <gtest/gtest.h>

#include "cli/load/router.h"
#include "core/base/slots.h"

namespace harbor::load {
namespace {

using enum Verdict;

Reply Bulk(Bytes text) { return {.kind = Reply::Kind::kBulk, .text = std::move(text)}; }

Reply ValueOf(const Dataset& data, uint64_t sequence) {
  Bytes value;
  data.Value(sequence, value);
  return Bulk(value);
}

// Writes 0 to 9: 2 has an unknown outcome, 3 was refused, and those below 6 are covered.
Expectation Expect(Workload workload, uint32_t hot_percent) {
  LaneRecord lane{.id = 1, .first_slot = 100, .end_slot = 140, .sent = 10};
  lane.unknown.Add(2, 3);
  lane.refused.Add(3, 4);
  const Plan plan{
      .seed = 5, .workload = workload, .hot_percent = hot_percent, .hot_keys = 1, .lanes = 2};
  return Expectation(plan, lane, 6);
}

TEST(Dataset, KeysCanBeSteeredToEverySlot) {
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    ASSERT_EQ(SlotOf(KeyInSlot("txn:", slot)), slot);
  }
}

TEST(Dataset, PaymentsHaveTheStatedShape) {
  const Dataset data({.seed = 9, .lanes = 4}, {.id = 3, .first_slot = 100, .end_slot = 140});
  constexpr uint64_t kWrites = 10'000;
  uint64_t bytes = 0;
  uint64_t hot = 0;
  Bytes key;
  for (uint64_t sequence = 0; sequence < kWrites; ++sequence) {
    const std::optional<uint64_t> rank = data.HotRank(sequence);
    rank ? data.HotKey(*rank, key) : data.NewKey(sequence, key);
    ASSERT_EQ(key.size(), 24);
    ASSERT_TRUE(SlotOf(key) >= 100 && SlotOf(key) < 140);
    ASSERT_EQ(data.WriterOf(ValueOf(data, sequence).text), sequence);
    bytes += ValueOf(data, sequence).text.size();
    hot += rank.has_value();
  }
  EXPECT_NEAR(double(bytes) / kWrites, 146, 1);
  EXPECT_NEAR(double(hot) / kWrites, 0.5, 0.02);
}

TEST(LiveExpectation, DemandsWhatWasAcknowledgedBeforeTheReadBegan) {
  LaneRecord lane{.id = 1, .first_slot = 100, .end_slot = 140, .offered = 4, .sent = 2};
  const Plan plan{.seed = 5, .hot_percent = 100, .hot_keys = 1, .lanes = 2};
  const Dataset data(plan, lane);
  LiveExpectation expected(plan, lane);
  Bytes out;
  const LiveExpectation::Read read = expected.Begin(0, out);
  lane.sent = 4;
  lane.offered = 5;
  EXPECT_EQ(expected.Judge(read, {}), kMissing);
  EXPECT_EQ(expected.Judge(read, ValueOf(data, 0)), kMissing);
  EXPECT_EQ(expected.Judge(read, ValueOf(data, 1)), kRight);
  EXPECT_EQ(expected.Judge(read, ValueOf(data, 4)), kRight);
  EXPECT_EQ(expected.Judge(read, ValueOf(data, 5)), kWrong);
  EXPECT_EQ(expected.Judge(expected.Begin(0, out), ValueOf(data, 2)), kMissing);
}

TEST(Expectation, JudgesNewKeys) {
  for (const Workload workload : {Workload::kPayments, Workload::kBlobs}) {
    const Expectation expected = Expect(workload, 0);
    const Dataset& data = expected.data();
    Reply flipped = ValueOf(data, 1);
    flipped.text.back() ^= 1;
    EXPECT_EQ(expected.OfNewKey(1, ValueOf(data, 1)), kRight);
    EXPECT_EQ(expected.OfNewKey(1, flipped), kWrong);
    EXPECT_EQ(expected.OfNewKey(1, ValueOf(data, 0)), kWrong);
    EXPECT_EQ(expected.OfNewKey(1, Reply{}), kMissing);
    EXPECT_EQ(expected.OfNewKey(2, Reply{}), kAbsent);
    EXPECT_EQ(expected.OfNewKey(3, ValueOf(data, 3)), kWrong);
    EXPECT_EQ(expected.OfNewKey(6, Reply{}), kAbsent);
  }
}

TEST(Expectation, JudgesHotKeys) {
  const Expectation expected = Expect(Workload::kPayments, 100);
  const std::vector verdicts = {kMissing, kMissing, kRight, kWrong, kMissing, kRight,
                                kRight,   kRight,   kRight, kRight, kWrong};
  for (uint64_t sequence = 0; sequence < verdicts.size(); ++sequence) {
    EXPECT_EQ(expected.OfHotKey(0, ValueOf(expected.data(), sequence)), verdicts[sequence]);
  }
  EXPECT_EQ(expected.OfHotKey(0, Reply{}), kMissing);
}

TEST(Expectation, JudgesCounters) {
  const Expectation expected = Expect(Workload::kCounters, 100);
  EXPECT_EQ(expected.OfHotKey(0, Bulk("3")), kMissing);
  EXPECT_EQ(expected.OfHotKey(0, Bulk("4")), kRight);
  EXPECT_EQ(expected.OfHotKey(0, Bulk("9")), kRight);
  EXPECT_EQ(expected.OfHotKey(0, Bulk("10")), kWrong);
  EXPECT_EQ(expected.OfHotKey(0, Bulk("5x")), kWrong);
}

TEST(Reply, WaitsForAllOfItsBytes) {
  const Bytes whole = "*3\r\n$2\r\n\r\n\r\n:-5\r\n$-1\r\n";
  for (size_t size = 0; size < whole.size(); ++size) {
    BytesView part = BytesView(whole).substr(0, size);
    EXPECT_FALSE(TakeReply(part));
    EXPECT_EQ(part.size(), size);
  }
  BytesView input = whole;
  EXPECT_EQ(TakeReply(input)->Describe(), R"(["\r\n", -5, nil])");
  input = "HTTP/1.1 400";
  EXPECT_THROW(TakeReply(input), Error);
}

}  // namespace
}  // namespace harbor::load
