#include "cli/operate/key_source.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kKeysPerCall = 1024;
constexpr CallOptions kPageCall{Priority::kRead, 60s};

}  // namespace

std::span<const Bytes> KeysForOneCall(std::span<const Bytes> keys) {
  size_t count = 0;
  for (size_t bytes = 0; count < std::min(keys.size(), kKeysPerCall) && bytes < kMiB; ++count) {
    bytes += keys[count].size();
  }
  return keys.first(count);
}

KeySource::KeySource(Site& site, LogId log, Filter filter) : site_(site), log_(log) {
  if (filter.prefixes.empty()) filter.prefixes.emplace_back();
  std::ranges::sort(filter.prefixes);
  for (const Bytes& prefix : filter.prefixes) {
    if (!listings_.empty() && prefix.starts_with(listings_.back().prefix)) continue;
    listings_.push_back({log, KeyType::kHash, prefix});
    listings_.push_back({log, KeyType::kString, prefix});
  }
}

Task<std::vector<HeldPart>> KeySource::Next() {
  while (next_ == keys_.size()) {
    if (listings_.empty()) co_return {};
    KeyNames names = co_await site_.CallOwner(listings_.back(), kPageCall);
    names.next ? void(listings_.back().from = std::move(*names.next)) : listings_.pop_back();
    keys_ = std::move(names.keys);
    next_ = 0;
  }
  const std::span<const Bytes> some = KeysForOneCall(std::span(keys_).subspan(next_));
  co_return co_await Read({some.begin(), some.end()});
}

Task<std::vector<HeldPart>> KeySource::Read(std::vector<Bytes> keys) {
  ReadKeyParts request{log_, std::move(keys), cursor_.value_or(PartCursor())};
  PartPage page = co_await site_.CallOwner(std::move(request), kPageCall);
  next_ += page.parts.size() - 1;
  cursor_ = std::move(page.next);
  if (page.parts.back().part.last) SkipRestOfKey();
  co_return std::move(page.parts);
}

void KeySource::SkipRestOfKey() {
  if (std::exchange(cursor_, std::nullopt)) ++next_;
}

}  // namespace harbor
