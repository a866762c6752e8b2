#include "storage/blocks/journal_format.h"

#include <cstring>

#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr uint8_t kJournalVersion = 1;

struct GroupHeader {
  uint32_t checksum;  // Of the rest of the group.
  uint32_t size;
  uint64_t lap;
};

constexpr size_t kLapAt = offsetof(GroupHeader, lap);

uint32_t GroupChecksum(BytesView group) {
  return Crc32c(group.substr(sizeof(GroupHeader::checksum)));
}

GroupHeader HeaderOf(BytesView group) {
  GroupHeader header;
  std::memcpy(&header, group.data(), sizeof header);
  return header;
}

// The first group's lap. If that very field is damaged, the second group's lap makes the first
// one's checksum right again, which the lap of a stale group does not.
Bytes LapOf(BytesView file) {
  const GroupHeader first = HeaderOf(file);
  const size_t size = sizeof first + first.size;
  if (size + sizeof first <= file.size()) {
    Bytes next(file.substr(size + kLapAt, sizeof first.lap));
    Bytes mended(file.substr(0, size));
    if (GroupChecksum(mended.replace(kLapAt, next.size(), next)) == first.checksum) return next;
  }
  return Bytes(file.substr(kLapAt, sizeof first.lap));
}

bool LooksLikeAGroup(BytesView bytes) {
  const GroupHeader header = HeaderOf(bytes);
  return header.lap != 0 && header.size <= bytes.size() - sizeof header &&
         bytes[sizeof header] == kJournalVersion;
}

// Each group is found by `mark`, which it has at `mark_at`, so that a damaged one does not take the
// later ones with it.
void TakeGroups(BytesView file, BytesView mark, size_t mark_at,
                std::vector<JournalRecord>& records) {
  for (size_t found = file.find(mark, mark_at); found != BytesView::npos;) {
    const BytesView rest = file.substr(found - mark_at);
    const GroupHeader header = HeaderOf(rest);
    const size_t size = sizeof header + header.size;
    const bool intact = header.size > 0 && size <= rest.size() &&
                        header.checksum == GroupChecksum(rest.substr(0, size));
    if (intact) {
      auto more = UnpackVersioned<std::vector<JournalRecord>>(
          kJournalVersion, "the block journal", rest.substr(sizeof header, header.size));
      std::ranges::move(more, std::back_inserter(records));
    }
    found = file.find(mark, found + (intact ? size : 1));
  }
}

}  // namespace

Bytes EncodeGroup(uint64_t lap, const std::vector<JournalRecord>& records) {
  HARBOR_CHECK(lap != 0);  // Replay takes such a file for one that was never written.
  Bytes group(sizeof(GroupHeader), '\0');
  group.push_back(kJournalVersion);
  PackInto(group, records);
  HARBOR_CHECK(group.size() <= UINT32_MAX);
  GroupHeader header{0, static_cast<uint32_t>(group.size() - sizeof header), lap};
  std::memcpy(group.data(), &header, sizeof header);
  header.checksum = GroupChecksum(group);
  std::memcpy(group.data(), &header, sizeof header);
  return group;
}

std::vector<JournalRecord> ParseJournal(BytesView file) {
  std::vector<JournalRecord> records;
  if (file.size() <= sizeof(GroupHeader)) return records;
  const Bytes lap = LapOf(file);
  if (lap.find_first_not_of('\0') != BytesView::npos) TakeGroups(file, lap, kLapAt, records);
  // An earlier lap's appends are in their copies already, so they do no harm.
  if (records.empty() && !LooksLikeAGroup(file)) {
    TakeGroups(file, Bytes(1, kJournalVersion), sizeof(GroupHeader), records);
  }
  return records;
}

}  // namespace harbor
