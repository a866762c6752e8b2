#include "cluster/members/records/record_check.h"

#include <algorithm>
#include <functional>

#include "core/base/checksum.h"

namespace harbor {
namespace {

using Check = MetaStore::Check;
using Record = MetaStore::Record;

// Release 0.1.0 wrote a 1 and then MessagePack, in which 0xc1 starts nothing. So damage must hit
// both of these bytes to make a sealed value pass for one of those.
constexpr BytesView kSealMark = "\x02\xc1";
constexpr size_t kSealBytes = kSealMark.size() + sizeof(uint32_t);
// Stands in for a damaged value, and does not unpack.
constexpr BytesView kWithheld = "\x01\xc1";

// Only the revision of such a key is ever used, and a rewrite would change that.
bool IsLineage(std::string_view key) { return key.starts_with("harbor/view/lineage/"); }

bool IsFromBeforeSeals(BytesView value) {
  return value.size() >= 2 && value[0] == '\x01' && value[1] != kSealMark[1];
}

Bytes SealOf(std::string_view key, BytesView value) {
  const uint32_t checksum = Crc32c(value, Crc32c(Pack(key)));
  Bytes seal(kSealMark);
  for (int shift = 0; shift < 32; shift += 8) {
    seal.push_back(static_cast<char>(checksum >> shift));
  }
  return seal;
}

bool Same(const Record& one, const Record& other) {
  return one.revision == other.revision && one.check == other.check && one.value == other.value;
}

}  // namespace

Bytes SealRecord(std::string_view key, BytesView value) { return SealOf(key, value).append(value); }

Record OpenRecord(Record stored, MetaStore::Revision at) {
  if (stored.revision == 0 && stored.value.empty()) return stored;
  const BytesView value = stored.value;
  const bool in_time =
      stored.check != Check::kFailed && stored.revision > 0 && stored.revision <= at;
  if (in_time && IsLineage(stored.key)) {
    stored.value.clear();
  } else if (in_time && value.size() >= kSealBytes &&
             value.starts_with(SealOf(stored.key, value.substr(kSealBytes)))) {
    stored.value.erase(0, kSealBytes);
  } else if (in_time && IsFromBeforeSeals(value)) {
    stored.check = Check::kAbsent;
  } else {
    // An empty value too: one bit of etcd's own framing can hide the whole of it.
    stored.check = Check::kFailed;
    stored.value = kWithheld;
  }
  return stored;
}

std::string DescribeDamage(std::string_view key) {
  return fmt::format("etcd's record {} is damaged; unless it is mended soon, run `harbor recover`",
                     key);
}

Record RecordCopies::Best() const {
  const auto merit = [this](const Record& copy) {
    const bool sound = copy.check != Check::kFailed;
    const auto votes = std::ranges::count_if(copies, std::bind_front(Same, std::cref(copy)));
    return std::tuple(sound && copy.revision != 0, sound, votes, copy.revision);
  };
  return *std::ranges::max_element(copies, {}, merit);
}

bool RecordCopies::SameRevision() const {
  return std::ranges::count(copies, copies.front().revision, &Record::revision) ==
         std::ssize(copies);
}

bool RecordCopies::Whole() const {
  return copies.front().check == Check::kPassed &&
         std::ranges::all_of(copies, std::bind_front(Same, std::cref(copies.front())));
}

std::map<std::string, RecordCopies> CopiesByKey(const std::vector<MetaStore::Changes>& members) {
  std::map<std::string, RecordCopies> by_key;
  for (size_t member = 0; member < members.size(); ++member) {
    for (const Record& record : members[member].records) {
      std::vector<Record>& copies = by_key[record.key].copies;
      copies.resize(members.size(), Record{record.key});
      // A damaged name may repeat another record's.
      if (copies[member].revision == 0 || record.check != Check::kFailed) copies[member] = record;
    }
  }
  return by_key;
}

}  // namespace harbor
