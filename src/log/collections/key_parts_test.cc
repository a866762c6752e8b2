#include "log/collections/key_parts.h"

#include <gtest/gtest.h>

#include "testkit/fakes/sample_keys.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

TEST(KeyParts, EveryTypeReplacesEveryOtherAndReadsBack) {
  KeysInMemory log;
  for (const KeyType old : kAllKeyTypes) {
    for (const KeyType type : kAllKeyTypes) {
      log.Store(SampleKey("k", old, 9, "old"));
      KeyPart part = SampleKey("k", type, 3);
      part.expires_ms = KeysInMemory::kDateMs + 1;
      log.Store(part);
      EXPECT_EQ(log.PartsOf("k"), std::vector{part});
    }
  }
  log.Store({.key = "k"});
  EXPECT_EQ(DigestOf(log.data, "k"), KeyDigest());
}

TEST(KeyParts, ALargeKeyTravelsInPartsThatMayBeRepeated) {
  for (const KeyType type : std::span(kAllKeyTypes).subspan(1)) {
    KeysInMemory from;
    KeysInMemory to;
    const KeyPart whole = SampleKey("k", type, 3000, Bytes(1000, 'v'));
    from.Store(whole);
    const std::vector<KeyPart> parts = from.PartsOf("k");
    ASSERT_GT(parts.size(), 2);
    for (const KeyPart& part : parts) {
      to.Store(part);
      to.Store(part);
    }
    EXPECT_EQ(to.PartsOf("k"), parts);
    EXPECT_EQ(DigestOf(to.data, "k"), KeyDigest().Add(whole));
    to.Store(parts[0]);
    EXPECT_TRUE(FailedWith(Attempt([&] { to.Store(parts[2]); }), Fault::kRefused));
  }
}

TEST(KeyParts, AKeyWhoseDateHasPassedIsDeleted) {
  KeysInMemory log;
  for (const KeyType type : kAllKeyTypes) {
    KeyPart part = SampleKey("k", type, 3);
    log.Store(part);
    part.expires_ms = KeysInMemory::kDateMs;
    log.Store(part);
    EXPECT_EQ(log.data.Get("k").type, KeyType::kNone);
  }
}

TEST(KeyParts, MalformedPartsAreRefused) {
  const auto refuses = [](KeyType type, const std::function<void(KeyPart&)>& spoil) {
    KeyPart part = SampleKey("k", type, 3);
    spoil(part);
    return Attempt([&] { KeysInMemory().Store(part); }).Is(Fault::kInvalid);
  };
  using enum KeyType;
  for (const KeyType type : {kHash, kSet, kSortedSet, kStream}) {
    EXPECT_TRUE(refuses(type, [](KeyPart& part) { part.items[1] = part.items[0]; }));
    EXPECT_TRUE(refuses(type, [](KeyPart& part) { part.items[0].name.resize(kMaxKeyBytes + 1); }));
    EXPECT_TRUE(refuses(type, [](KeyPart& part) { part.type = kList; }));
  }
  EXPECT_TRUE(refuses(kString, [](KeyPart& part) { part.value.resize(kMaxValueBytes + 1); }));
  EXPECT_TRUE(refuses(kString, [](KeyPart& part) { part.key.resize(kMaxKeyBytes + 1); }));
  EXPECT_TRUE(refuses(kList, [](KeyPart& part) { part.items.clear(); }));
  EXPECT_TRUE(refuses(kStream, [](KeyPart& part) { part.items.erase(part.items.end() - 2); }));
  EXPECT_TRUE(refuses(kStream, [](KeyPart& part) { part.items.erase(part.items.end() - 3); }));
  EXPECT_TRUE(refuses(kStream, [](KeyPart& part) { part.value = StreamSummary().Encode(); }));
}

TEST(KeyParts, AStreamsCountAndDeletedIdAreCutToWhatItCanHave) {
  KeyPart part = SampleKey("k", KeyType::kStream, 3);
  StreamSummary summary = StreamSummary::Decode(part.value);
  summary.added = uint64_t{INT64_MAX} + 1;
  summary.last_deleted = MessageId::Last();
  part.value = summary.Encode();
  KeysInMemory log;
  log.Store(part);
  const StreamSummary stored = StreamSummary::Decode(log.data.Get("k").summary);
  EXPECT_EQ(stored.added, INT64_MAX);
  EXPECT_EQ(stored.last_deleted, summary.last);
}

TEST(KeyDigest, OnlyAListsOrderCounts) {
  for (const KeyType type : {KeyType::kHash, KeyType::kList, KeyType::kSet, KeyType::kSortedSet}) {
    KeyPart part = SampleKey("k", type, 3);
    const KeyDigest before = KeyDigest().Add(part);
    std::swap(part.items[0], part.items[2]);
    EXPECT_EQ(KeyDigest().Add(part).Matches(before), type != KeyType::kList);
  }
}

TEST(KeyDigest, EveryItemAndTheDeadlineCount) {
  for (const KeyType type : kAllKeyTypes) {
    const KeyPart whole = SampleKey("k", type, 3);
    const KeyDigest digest = KeyDigest().Add(whole);
    EXPECT_FALSE(digest.Matches(KeyDigest().Add(SampleKey("k", type, 3, "w"))));
    for (size_t i = 0; i < whole.items.size(); ++i) {
      KeyPart part = whole;
      part.items.erase(part.items.begin() + i);
      EXPECT_FALSE(digest.Matches(KeyDigest().Add(part)));
    }
    KeyPart part = whole;
    part.expires_ms = 1;
    EXPECT_FALSE(digest.Matches(KeyDigest().Add(part)));
  }
}

}  // namespace
}  // namespace harbor
