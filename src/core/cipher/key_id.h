#pragma once

#include "core/base/pack.h"

namespace harbor {

// A key's number in its ring, and then 48 bits of its hash. So later keys have higher ids, and a
// wrong key is never tried. 0 stands for no encryption.
enum class KeyId : uint64_t {};

constexpr int kKeyHashBits = 48;
constexpr uint64_t NumberOf(KeyId id) { return Raw(id) >> kKeyHashBits; }

// Such as "3-9f3c62d1a07b". A key that is in no ring has only the second part.
std::string KeyName(KeyId id);

// How one table is encrypted.
struct TableKey {
  KeyId id{};
  Bytes salt;
  HARBOR_FIELDS(id, salt);
};

}  // namespace harbor
