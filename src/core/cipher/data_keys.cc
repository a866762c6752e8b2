#include "core/cipher/data_keys.h"

#include <fmt/ranges.h>

#include <ranges>

#include "core/base/base64.h"

namespace harbor {
namespace {

constexpr std::string_view kFirstLine = "harbor key ring\n";
constexpr uint8_t kRingVersion = 1;

struct StoredRing {
  std::map<KeyId, std::string> live;  // In hex.
  std::vector<KeyId> retired;
  HARBOR_FIELDS(live, retired);
};

// One for each master key.
std::vector<Bytes> SealedCopies(std::string_view text) {
  std::vector<Bytes> copies;
  if (!text.starts_with(kFirstLine)) return copies;
  for (const auto line : std::views::split(text.substr(kFirstLine.size()), '\n')) {
    std::optional<Bytes> sealed = FromBase64({line.begin(), line.end()});
    if (sealed && SealerOf(*sealed)) copies.push_back(std::move(*sealed));
  }
  return copies;
}

DataKeys OpenCopy(BytesView sealed, const CipherKey& master, std::string_view source) {
  Bytes plain;
  try {
    plain = master.Open(sealed);
  } catch (const Error&) {
    Fail(Fault::kRefused, "{} is damaged; copy it from another machine", source);
  }
  const auto stored = UnpackVersioned<StoredRing>(kRingVersion, source, plain);
  DataKeys keys{.retired = {stored.retired.begin(), stored.retired.end()}};
  for (const auto& [id, text] : stored.live) {
    keys.Add(CipherKey::FromText(text, source, NumberOf(id)));
  }
  return keys;
}

}  // namespace

KeyId DataKeys::AddNew() {
  constexpr uint64_t kLastNumber = UINT64_MAX >> kKeyHashBits;
  if (NumberOf(newest()) == kLastNumber) Fail(Fault::kRefused, "the ring takes no more keys");
  Add(CipherKey::Generate(NumberOf(newest()) + 1));
  return newest();
}

void DataKeys::Add(const CipherKey& key) {
  live.insert_or_assign(key.id(), key);
  retired.erase(key.id());
}

void DataKeys::Retire(KeyId id) {
  HARBOR_CHECK(id != newest() && live.contains(id));
  live.erase(id);
  retired.insert(id);
}

std::string WrapRing(const DataKeys& keys, std::span<const CipherKey> masters) {
  StoredRing stored{.retired = {keys.retired.begin(), keys.retired.end()}};
  for (const auto& [id, key] : keys.live) {
    stored.live[id] = key.ToText();
  }
  std::string text(kFirstLine);
  for (const CipherKey& master : masters) {
    text += ToBase64(master.Seal(PackVersioned(kRingVersion, stored))) + "\n";
  }
  return text;
}

DataKeys UnwrapRing(std::string_view text, const CipherKey& master, std::string_view source) {
  std::vector<std::string> others;
  for (const Bytes& sealed : SealedCopies(text)) {
    const KeyId sealer = SealerOf(sealed).value();
    if (sealer == master.id()) return OpenCopy(sealed, master, source);
    others.push_back(KeyName(sealer));
  }
  if (others.empty()) Fail(Fault::kRefused, "{} is not a key ring, or is damaged", source);
  Fail(Fault::kRefused, "the master key is {}, but {} needs {}", KeyName(master.id()), source,
       fmt::join(others, " or "));
}

std::vector<KeyId> MastersOfRing(std::string_view text) {
  std::vector<KeyId> masters;
  for (const Bytes& sealed : SealedCopies(text)) {
    masters.push_back(SealerOf(sealed).value());
  }
  return masters;
}

}  // namespace harbor
