#include "cli/chaos/etcd_rot.h"

#include <fstream>
#include <iterator>

#include "core/base/error.h"

namespace harbor::load {
namespace {

constexpr size_t kPageBytes = 4096;
// etcd stores a key, three numbers and the value, as protobuf fields with these tags.
constexpr std::string_view kTagsAfterKey = "\x10\x18\x20\x2a";

// The value that follows the key at the start of `rest`, as far as it is there. Empty if none does.
std::string_view ValueAfterKey(std::string_view rest) {
  rest.remove_prefix(std::min(rest.size(), rest.find(kTagsAfterKey[0])));
  uint64_t number = 0;
  for (const char tag : kTagsAfterKey) {
    if (!rest.starts_with(tag)) return {};
    rest.remove_prefix(1);
    number = 0;
    for (int shift = 0; shift < 64 && !rest.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(rest[0]);
      rest.remove_prefix(1);
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
  }
  return rest.substr(0, number);
}

}  // namespace

size_t RotEtcdValues(const std::filesystem::path& member_folder, Dice& dice) {
  const std::filesystem::path path = member_folder / "member/snap/db";
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::string stored(std::istreambuf_iterator<char>(file), {});
  size_t flipped = 0;
  for (size_t key = 0; (key = stored.find("harbor/", key + 1)) != std::string::npos;) {
    // A freed page may hold the start of a value whose next page is now another's.
    const auto rest_of_page = std::string_view(stored).substr(key, kPageBytes - key % kPageBytes);
    const std::string_view value = ValueAfterKey(rest_of_page);
    if (value.empty() || dice.OneIn(2)) continue;
    const size_t place = value.data() - stored.data() + dice.Below(value.size());
    file.seekp(place).put(static_cast<char>(stored[place] ^ (1 << dice.Below(8))));
    ++flipped;
  }
  if (!file.flush()) Fail(Fault::kIo, "cannot change {}", path.string());
  return flipped;
}

}  // namespace harbor::load
