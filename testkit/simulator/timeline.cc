#include "testkit/simulator/timeline.h"

#include <algorithm>

#include "core/base/checksum.h"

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

std::shared_ptr<Timeline> Timeline::Through(Position last) const {
  auto prefix = std::make_shared<Timeline>();
  for (Position position = 1; position <= std::min(last, this->last()); ++position) {
    prefix->Append(At(position));
  }
  return prefix;
}

void Timeline::Append(const Entry& entry) {
  entries_.emplace_back(entry.encoded);
  BytesView effects = entry.effects;
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    if (!IsBookkeeping(effect->kind)) Note(*effect);
  }
  while (!waiting_.empty() && waiting_.begin()->first <= last()) {
    waiting_.extract(waiting_.begin()).mapped()();
  }
}

std::deque<Bytes> Timeline::TakeHeartbeatsAfter(Position position) {
  std::deque<Bytes> taken;
  for (; last() > position && At(last()).effects.empty(); entries_.pop_back()) {
    taken.push_front(std::move(entries_.back()));
  }
  return taken;
}

// A hash or list counts as an empty string with its expiry.
void Timeline::Note(const Effect& effect) {
  using enum EffectKind;
  const Bytes key(effect.key);
  std::vector<Version>& versions = keys_[key];
  if (effect.kind == kDeleteString || effect.kind == kDeleteHash) {
    strings_.erase(key);
    versions.push_back({last(), std::nullopt});
  } else if (IsPatch(effect.kind)) {
    Bytes& value = strings_.at(key);
    value.resize(effect.size);
    value.replace(effect.offset, effect.value.size(), effect.value);
    versions.push_back({last(), Cell{Crc32c(value), effect.deadline}});
  } else if (effect.kind == kPutString || effect.kind == kPutHash || effect.kind == kPutList) {
    strings_[key] = effect.value;
    versions.push_back({last(), Cell{Crc32c(effect.value), effect.deadline}});
  }
}

void Timeline::WhenKnown(Position position, std::function<void()> check) {
  if (position <= last()) return check();
  waiting_.emplace(position, std::move(check));
}

}  // namespace harbor::simulate
