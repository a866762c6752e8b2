#include "front/resp/used_keys.h"

#include <algorithm>

namespace harbor::resp {
namespace {

constexpr size_t kMaxPrefixes = 32;
constexpr size_t kMaxPrefixBytes = 64;

// All keys that start with the result pass the same peers' filters as this one, or more.
BytesView PrefixFor(BytesView key, const std::vector<Peer>& peers) {
  size_t longest = 0;
  for (const Peer& peer : peers) {
    for (const Bytes& prefix : peer.filter.prefixes) {
      if (key.starts_with(prefix)) longest = std::max(longest, prefix.size());
    }
  }
  return key.substr(0, longest > 0 ? longest : kMaxPrefixBytes);
}

Bytes CommonPrefix(const std::vector<Bytes>& prefixes) {
  const auto [least, greatest] = std::ranges::minmax(prefixes);
  return {least.begin(), std::ranges::mismatch(least, greatest).in1};
}

}  // namespace

void UsedKeys::Add(BytesView key, const std::vector<Peer>& peers) {
  if (summary_ && summary_->Keeps(key)) return;
  Filter wider = summary_ ? *summary_ : Filter{};
  wider.prefixes.emplace_back(PrefixFor(key, peers));
  if (wider.prefixes.size() > kMaxPrefixes) wider.prefixes = {CommonPrefix(wider.prefixes)};
  summary_ = std::make_shared<const Filter>(std::move(wider));
}

bool UsedKeys::KeptBy(const Filter& filter) const {
  return summary_ ? filter.Covers(*summary_) : filter.Keeps("");
}

}  // namespace harbor::resp
