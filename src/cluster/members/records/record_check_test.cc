#include "cluster/members/records/record_check.h"

#include <gtest/gtest.h>

#include "cluster/members/records/view.h"

namespace harbor {
namespace {

using Check = MetaStore::Check;

Check CheckOf(const std::string& key, const Bytes& stored) {
  return OpenRecord({key, stored, 5}, 9).check;
}

TEST(RecordCheck, AnyChangedByteOrCutIsDamageAndNeverAnOldRecord) {
  for (const Bytes& value : {Bytes(), PackMeta(Owner{NodeId{300}, Epoch{2}})}) {
    const Bytes sealed = SealRecord("key", value);
    EXPECT_EQ(CheckOf("key", sealed), Check::kPassed);
    EXPECT_EQ(OpenRecord({"key", sealed, 5}, 9).value, value);
    for (size_t place = 0; place < sealed.size(); ++place) {
      EXPECT_EQ(CheckOf("key", sealed.substr(0, place)), Check::kFailed);
      for (int change = 1; change < 256; ++change) {
        Bytes damaged = sealed;
        damaged[place] = static_cast<char>(damaged[place] ^ change);
        ASSERT_EQ(CheckOf("key", damaged), Check::kFailed) << place << " " << change;
      }
    }
  }
}

TEST(RecordCheck, AValueUnderAnotherKeyOrFromTheFutureIsWithheld) {
  const Bytes sealed = SealRecord(OwnerKey(LogId{2}), PackMeta(Owner{}));
  const MetaStore::Record moved = OpenRecord({OwnerKey(LogId{3}), sealed, 5}, 9);
  EXPECT_EQ(moved.check, Check::kFailed);
  EXPECT_THROW(UnpackMeta<Owner>(moved.value), Error);
  EXPECT_THROW(View().Merge(moved), Error);
  EXPECT_EQ(OpenRecord({OwnerKey(LogId{2}), sealed, 10}, 9).check, Check::kFailed);
}

TEST(RecordCheck, AnOldRecordIsWhatMostMembersSay) {
  const MetaStore::Record sound = OpenRecord({"key", PackMeta(1000), 5}, 9);
  const MetaStore::Record flipped = OpenRecord({"key", PackMeta(9000), 5}, 9);
  EXPECT_EQ(sound.check, Check::kAbsent);
  EXPECT_EQ((RecordCopies{{flipped, sound, sound}}).Best().value, PackMeta(1000));
  EXPECT_FALSE((RecordCopies{{sound, sound, sound}}).Whole());
}

TEST(RecordCheck, ADamagedNameOnOneMemberNeitherHidesNorAddsARecord) {
  const Bytes sealed = SealRecord("a", "value");
  const MetaStore::Changes sound{9, {OpenRecord({"a", sealed, 5}, 9)}};
  const auto held = CopiesByKey({{9, {OpenRecord({"c", sealed, 5}, 9)}}, sound});
  EXPECT_EQ(held.at("a").Best().value, "value");
  EXPECT_FALSE(held.at("a").SameRevision());
  EXPECT_EQ(held.at("c").Best().revision, 0);
}

}  // namespace
}  // namespace harbor
