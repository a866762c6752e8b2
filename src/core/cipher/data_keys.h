#pragma once

#include <map>
#include <set>

#include "core/cipher/cipher.h"

namespace harbor {

// What a cluster's ring file holds. A key is only ever added at the end, or replaced by its id. So
// a ring that has a key knows of all those before it.
struct DataKeys {
  std::map<KeyId, CipherKey> live;
  std::set<KeyId> retired;

  // 0 if there is none.
  KeyId newest() const { return live.empty() ? KeyId{} : live.rbegin()->first; }
  KeyId AddNew();
  void Add(const CipherKey& key);
  // It must be live, and not the newest.
  void Retire(KeyId id);
};

// The text of a ring file, which each of these master keys opens.
std::string WrapRing(const DataKeys& keys, std::span<const CipherKey> masters);
// Throws kRefused, naming `source`, for a damaged ring or a master key that it does not take.
DataKeys UnwrapRing(std::string_view text, const CipherKey& master, std::string_view source);
// The ids of the master keys that it takes.
std::vector<KeyId> MastersOfRing(std::string_view text);

}  // namespace harbor
