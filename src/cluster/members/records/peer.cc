#include "cluster/members/records/peer.h"

#include <algorithm>

namespace harbor {

bool Filter::Keeps(BytesView key) const {
  const auto matches = [key](const Bytes& prefix) { return key.starts_with(prefix); };
  return prefixes.empty() || std::ranges::any_of(prefixes, matches);
}

bool Filter::Covers(const Filter& other) const {
  if (other.prefixes.empty()) return Keeps("");
  return std::ranges::all_of(other.prefixes, [this](const Bytes& prefix) { return Keeps(prefix); });
}

}  // namespace harbor
