#include "blocks/journal_format.h"

#include <cstring>

#include "base/checksum.h"

namespace harbor {
namespace {

constexpr uint8_t kJournalVersion = 1;

struct GroupHeader {
  uint32_t checksum;  // Of the rest of the group.
  uint32_t size;
  uint64_t lap;
};

uint32_t GroupChecksum(BytesView group) {
  return Crc32c(group.substr(sizeof(GroupHeader::checksum)));
}

}  // namespace

Bytes EncodeGroup(uint64_t lap, const std::vector<JournalRecord>& records) {
  Bytes group(sizeof(GroupHeader), '\0');
  group.push_back(kJournalVersion);
  PackInto(group, records);
  GroupHeader header{0, static_cast<uint32_t>(group.size() - sizeof header), lap};
  std::memcpy(group.data(), &header, sizeof header);
  header.checksum = GroupChecksum(group);
  std::memcpy(group.data(), &header, sizeof header);
  return group;
}

std::vector<JournalRecord> ParseJournal(BytesView file) {
  std::vector<JournalRecord> records;
  std::optional<uint64_t> lap;
  while (file.size() >= sizeof(GroupHeader)) {
    GroupHeader header;
    std::memcpy(&header, file.data(), sizeof header);
    const size_t size = sizeof header + header.size;
    if (size > file.size() || header.lap != lap.value_or(header.lap)) break;
    const BytesView group = file.substr(0, size);
    if (header.checksum != GroupChecksum(group)) break;

    auto more = UnpackVersioned<std::vector<JournalRecord>>(kJournalVersion, "the block journal",
                                                            group.substr(sizeof header));
    std::ranges::move(more, std::back_inserter(records));
    lap = header.lap;
    file.remove_prefix(size);
  }
  return records;
}

}  // namespace harbor
