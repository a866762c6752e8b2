#include "log/collections/whole_key.h"

#include <xxhash.h>

#include <algorithm>

#include "log/state/gaps.h"

namespace harbor {
namespace {

uint64_t Hash(BytesView bytes, uint64_t seed) { return XXH64(bytes.data(), bytes.size(), seed); }

// What is compared of a group, a consumer or a pending message.
Bytes WithoutTimes(const KeyItem& item) {
  if (item.kind == MemberKind::kConsumer) return {};
  if (item.kind == MemberKind::kGroup) return item.value;
  Delivery delivery = Delivery::Decode(item.value);
  delivery.at_ms = 0;
  return delivery.Encode();
}

}  // namespace

bool KeyItem::is_element() const {
  using enum MemberKind;
  return kind != kGroup && kind != kConsumer && kind != kPending;
}

uint64_t KeyPart::elements() const { return std::ranges::count_if(items, &KeyItem::is_element); }

size_t KeyPart::bytes() const {
  size_t sum = sizeof(KeyPart) + key.size() + value.size();
  for (const KeyItem& item : items) {
    sum += item.BytesUnder(key);
  }
  return sum;
}

KeyDigest& KeyDigest::Add(const KeyPart& part) {
  type = part.type;
  for (const KeyItem& item : part.items) {
    const uint64_t place = Hash(item.name, type == KeyType::kList ? elements : Raw(item.kind));
    if (item.is_element()) {
      contents += Hash(item.value, place);
      ++elements;
    } else {
      stream_state += Hash(WithoutTimes(item), place);
    }
  }
  if (!part.last || type == KeyType::kNone) return *this;
  if (type == KeyType::kString) contents = Hash(part.value, 0);
  if (type == KeyType::kStream) stream_state += Hash(part.value, 0);
  expires_ms = part.expires_ms;
  return *this;
}

bool KeyDigest::Matches(const KeyDigest& other) const {
  const auto [early_ms, late_ms] = std::minmax(expires_ms, other.expires_ms);
  const bool same_date =
      early_ms == late_ms || (early_ms > 0 && late_ms - early_ms <= kDateSlackMs);
  return same_date && type == other.type && elements == other.elements &&
         contents == other.contents && stream_state == other.stream_state;
}

}  // namespace harbor
