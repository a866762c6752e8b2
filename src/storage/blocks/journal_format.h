#pragma once

// A journal file is a run of groups, each written and synced at once:
//
//   checksum u32 | size of the records u32 | lap u64 | version u8 | records
//
// Each pass over a file has a random lap, so what an earlier pass left is never read as its tail.

#include "core/erasure/stripe.h"

namespace harbor {

struct JournalRecord {
  CopyId copy;
  uint64_t offset = 0;
  Bytes bytes;
  bool deletes = false;  // The copy is gone, and replay must not bring it back.
  HARBOR_FIELDS(copy, offset, bytes, deletes);
};

// No group is larger than its records' bytes plus this much for each.
constexpr size_t kJournalRecordOverhead = 80;

Bytes EncodeGroup(uint64_t lap, const std::vector<JournalRecord>& records);

// The records of every intact group of the first group's lap, or of any lap if that group's header
// is lost. Throws kRefused for an intact group of another version.
std::vector<JournalRecord> ParseJournal(BytesView file);

}  // namespace harbor
