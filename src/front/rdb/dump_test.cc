#include "front/rdb/dump.h"

#include <gtest/gtest.h>

#include <random>

#include "front/rdb/value_writer.h"
#include "testkit/fakes/dump_check.h"
#include "testkit/fakes/test_errors.h"

namespace harbor::rdb {
namespace {

Bytes DumpOf(const KeyPart& part) {
  KeysInMemory log;
  log.Store(part);
  return Dump(log.data, part.key).value_or("");
}

TEST(Dump, EveryTypeComesBackAtAnySize) {
  for (const KeyType type : kAllKeyTypes) {
    for (const auto& [elements, bytes] : {std::pair(1, 0), {250, 63}, {100, 16'378}, {20'000, 1}}) {
      const KeyPart part = SampleKey("k", type, elements, Bytes(bytes, 'v'));
      const Bytes dump = DumpOf(part);
      EXPECT_EQ(ParseBody("k", BodyOf(dump).value_or("")), part);
    }
  }
}

TEST(Dump, NoGroupHasReadMoreThanWasAdded) {
  const auto dump_having_read = [](uint64_t more_than_added) {
    KeyPart part = SampleKey("k", KeyType::kStream, 3);
    const StreamSummary summary = StreamSummary::Decode(part.value);
    std::ranges::find(part.items, MemberKind::kGroup, &KeyItem::kind)->value =
        GroupState{summary.last, summary.added + more_than_added}.Encode();
    return DumpOf(part);
  };
  EXPECT_EQ(dump_having_read(500), dump_having_read(0));
}

TEST(Dump, AnyChangeFailsTheChecksum) {
  const Bytes dump = DumpOf(SampleKey("k", KeyType::kStream, 3));
  for (size_t i = 0; i < dump.size(); ++i) {
    Bytes changed = dump;
    changed[i] ^= 1;
    EXPECT_FALSE(BodyOf(changed));
    EXPECT_FALSE(BodyOf(BytesView(dump).substr(0, i)));
  }
}

TEST(Dump, AChangedBodyIsRefusedOrMakesASoundKey) {
  std::mt19937 random(1);
  for (const KeyType type : kAllKeyTypes) {
    const Bytes dump = DumpOf(SampleKey("k", type, 3));
    int restored = 0;
    for (int i = 0; i < 1000; ++i) {
      Bytes body(BodyOf(dump).value_or(""));
      body[random() % body.size()] = static_cast<char>(random());
      restored += RestoresSoundly(body);
    }
    EXPECT_GT(restored, 100);
    EXPECT_LT(restored, 1000);
  }
}

TEST(Dump, ASmallDumpCannotGrowWithoutBound) {
  KeyPart part = SampleKey("k", KeyType::kStream, 0);
  const Bytes consumer(kMaxGroupNameBytes, 'c');
  for (uint64_t ms = 2; ms < 3000; ++ms) {
    part.items.push_back({MemberKind::kPending, GroupPrefix("work") + MessageId{ms}.Encode(),
                          Delivery{consumer}.Encode()});
  }
  Bytes body(1, CodeOf(part.type));
  ValueWriter().Append(body, part);
  ASSERT_LT(body.size(), kMiB);
  EXPECT_TRUE(FailedWith(Attempt([&] { ParseBody("k", body); }), Fault::kInvalid, "at most"));
}

}  // namespace
}  // namespace harbor::rdb
