#include "storage/blocks/journal_format.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr uint64_t kLap = 0x1122334455667788;
constexpr uint64_t kOlderLap = 0x99aabbccddeeff01;

// One group for each letter. All have one size, so the groups of two laps line up.
Bytes Groups(uint64_t lap, std::string_view letters) {
  Bytes file;
  for (const char letter : letters) {
    file += EncodeGroup(lap, {{.bytes = Bytes(1, letter)}});
  }
  return file;
}

Bytes Letters(BytesView file) {
  Bytes letters;
  for (const JournalRecord& record : ParseJournal(file)) {
    letters += record.bytes;
  }
  return letters;
}

TEST(JournalFormat, AGroupIsReadBack) {
  const std::vector<JournalRecord> records = {
      {.copy = {LogId{7}, Epoch{8}, 9, StreamKind::kLog}, .offset = 300, .bytes = "ab"},
      {.copy = {LogId{7}, Epoch{8}, 10, StreamKind::kDirectory}, .deletes = true}};
  const Bytes group = EncodeGroup(kLap, records);
  EXPECT_EQ(Pack(ParseJournal(group)), Pack(records));
}

TEST(JournalFormat, AnyFlippedBitCostsOnlyItsOwnGroup) {
  const Bytes whole = Groups(kLap, "abc") + Groups(kOlderLap, "xy");
  const size_t group_bytes = whole.size() / 5;
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    Bytes file = whole;
    file[bit / 8] ^= static_cast<char>(1 << bit % 8);
    Bytes expected = "abc";
    expected.erase(std::min<size_t>(bit / 8 / group_bytes, 3), 1);
    ASSERT_EQ(Letters(file), expected) << "bit " << bit;
  }
}

TEST(JournalFormat, ATornGroupAndTheOlderLapBehindItAreLeftOut) {
  const Bytes older = Groups(kOlderLap, "wxyz");
  const Bytes newer = Groups(kLap, "abc");
  const size_t group_bytes = newer.size() / 3;
  for (size_t written = 1; written <= newer.size(); ++written) {
    const Bytes file = newer.substr(0, written) + older.substr(written);
    Bytes expected;
    for (size_t group = 1; group <= 3; ++group) {
      if (file.starts_with(newer.substr(0, group * group_bytes))) expected += "abc"[group - 1];
    }
    // Until a byte of the new lap has landed, the file is still the older pass.
    if (written <= 8) expected = "xyz";
    ASSERT_EQ(Letters(file), expected) << written << " bytes";
  }
}

}  // namespace
}  // namespace harbor
