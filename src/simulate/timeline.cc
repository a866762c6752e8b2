#include "simulate/timeline.h"

#include <algorithm>

#include "base/checksum.h"

namespace harbor::simulate {

Entry Timeline::At(Position position) const {
  BytesView encoded = entries_.at(position - 1);
  return *TakeEntry(encoded);
}

Timeline::Version Timeline::VersionAt(const Bytes& key, Position position) const {
  const auto found = keys_.find(key);
  if (found == keys_.end()) return {};
  const auto after = std::ranges::upper_bound(found->second, position, {}, &Version::position);
  return after == found->second.begin() ? Version{} : *std::prev(after);
}

void Timeline::Append(const Entry& entry) {
  entries_.emplace_back(entry.encoded);
  BytesView effects = entry.effects;
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    std::vector<Version>& versions = keys_[Bytes(effect->key)];
    if (effect->kind == EffectKind::kPutString) {
      versions.push_back({last(), Cell{Crc32c(effect->value), effect->expires_ms}});
    } else if (effect->kind == EffectKind::kDeleteString) {
      versions.push_back({last(), std::nullopt});
    }
  }
  while (!waiting_.empty() && waiting_.begin()->first <= last()) {
    waiting_.extract(waiting_.begin()).mapped()();
  }
}

void Timeline::WhenKnown(Position position, std::function<void()> check) {
  if (position <= last()) return check();
  waiting_.emplace(position, std::move(check));
}

}  // namespace harbor::simulate
