#include "log/rocks/manifest_edits.h"

#include <rocksdb/version.h>

#include <map>
#include <utility>

#include "core/base/error.h"

namespace harbor {
namespace {

static_assert(ROCKSDB_MAJOR == 7, "compare the tags below with those that it writes");

// An edit is a row of fields, each of which begins with its tag.
enum Tag : uint16_t {
  kComparator = 1,
  kLogNumber = 2,
  kNextFileNumber = 3,
  kLastSequence = 4,
  kRemovedTable = 6,
  kPreviousLogNumber = 9,
  kOldestLogNumber = 10,
  kAddedTable = 103,
  kColumnFamily = 200,
  kLastColumnFamily = 203,
  kEditsLeftInGroup = 300,
};
constexpr uint64_t kTagOfSkippableText = 1 << 13;  // A bit.
constexpr uint64_t kEndOfAddedTable = 1;

using TablePlace = std::pair<uint64_t, uint64_t>;  // Its level and its number.

struct Field {
  uint64_t tag = 0;
  TablePlace table;  // If it adds or removes one.
  BytesView bytes;
};

uint64_t TakeNumber(BytesView& rest) {
  uint64_t number = 0;
  for (int shift = 0;; shift += 7) {
    HARBOR_CHECK(!rest.empty() && shift < 64);
    const auto byte = static_cast<uint8_t>(rest.front());
    rest.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
}

void SkipText(BytesView& rest) {
  const uint64_t size = TakeNumber(rest);
  HARBOR_CHECK(size <= rest.size());
  rest.remove_prefix(size);
}

void SkipDetailsOfTable(BytesView& rest) {
  TakeNumber(rest);  // Its size.
  SkipText(rest);    // Its first and last key.
  SkipText(rest);
  TakeNumber(rest);  // Its first and last sequence number.
  TakeNumber(rest);
  while (TakeNumber(rest) != kEndOfAddedTable) {
    SkipText(rest);
  }
}

Field TakeField(BytesView& rest) {
  const BytesView start = rest;
  Field field{.tag = TakeNumber(rest)};
  switch (field.tag) {
    case kAddedTable:
    case kRemovedTable:
      field.table.first = TakeNumber(rest);
      field.table.second = TakeNumber(rest);
      if (field.tag == kAddedTable) SkipDetailsOfTable(rest);
      break;
    case kLogNumber:
    case kNextFileNumber:
    case kLastSequence:
    case kPreviousLogNumber:
    case kOldestLogNumber:
    case kColumnFamily:
    case kLastColumnFamily:
    case kEditsLeftInGroup:
      TakeNumber(rest);
      break;
    default:
      if (field.tag != kComparator && (field.tag & kTagOfSkippableText) == 0) {
        Fail(Fault::kCorrupt, "the manifest has a field with the unknown tag {}", field.tag);
      }
      SkipText(rest);
  }
  field.bytes = start.substr(0, start.size() - rest.size());
  return field;
}

}  // namespace

std::vector<Bytes> WithoutRemovedTables(const std::vector<Bytes>& edits) {
  std::vector<std::pair<size_t, BytesView>> fields;  // Each with the index of its edit.
  std::map<TablePlace, size_t> added_by;
  for (size_t i = 0; i < edits.size(); ++i) {
    for (BytesView rest = edits[i]; !rest.empty();) {
      const Field field = TakeField(rest);
      if (field.tag == kRemovedTable) {
        const auto added = added_by.extract(field.table);
        HARBOR_CHECK(!added.empty());
        fields[added.mapped()].second = {};
        continue;
      }
      if (field.tag == kAddedTable) added_by[field.table] = fields.size();
      fields.emplace_back(i, field.bytes);
    }
  }
  std::vector<Bytes> kept(edits.size());
  for (const auto& [edit, bytes] : fields) {
    kept[edit] += bytes;
  }
  return kept;
}

}  // namespace harbor
