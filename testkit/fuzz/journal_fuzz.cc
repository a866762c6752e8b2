// Parses the input as a journal file. A fuzzer cannot guess checksums, so the input is also parsed
// as the inside of an intact group.

#include <cstring>

#include "core/base/checksum.h"
#include "storage/blocks/journal_format.h"

namespace harbor {
namespace {

Bytes AsGroup(BytesView inside) {
  Bytes group(16, '\0');
  group += inside;
  const auto size = static_cast<uint32_t>(inside.size());
  std::memcpy(&group[4], &size, sizeof size);
  const uint32_t checksum = Crc32c(BytesView(group).substr(4));
  std::memcpy(group.data(), &checksum, sizeof checksum);
  return group;
}

void Parse(BytesView file) {
  std::vector<JournalRecord> records;
  try {
    records = ParseJournal(file);
  } catch (const Error& error) {
    HARBOR_CHECK(error.fault() == Fault::kCorrupt || error.fault() == Fault::kRefused);
  }
  const Bytes group = EncodeGroup(1, records);
  HARBOR_CHECK(Pack(ParseJournal(group + EncodeGroup(2, records))) == Pack(records));
  HARBOR_CHECK(ParseJournal(BytesView(group).substr(0, group.size() - 1)).empty());
}

}  // namespace
}  // namespace harbor

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const harbor::BytesView input(reinterpret_cast<const char*>(data), size);
  harbor::Parse(input);
  harbor::Parse(harbor::AsGroup(input));
  return 0;
}
