#include "log/format/held_keys.h"

#include <algorithm>

namespace harbor {

std::optional<Filter> KeptByBoth(const Filter& one, const Filter& other) {
  if (one.Covers(other)) return other;
  Filter both;
  for (const Filter* filter : {&one, &other}) {
    for (const Bytes& prefix : filter->prefixes) {
      if (!one.Keeps(prefix) || !other.Keeps(prefix)) continue;
      if (std::ranges::count(both.prefixes, prefix) == 0) both.prefixes.push_back(prefix);
    }
  }
  return both.prefixes.empty() ? std::nullopt : std::optional(both);
}

std::optional<Filter> KeysHeldAt(Position position, const Origin& origin,
                                 const std::optional<Widening>& widening) {
  std::optional<Filter> held = origin.filter;
  for (const Widening* one = widening ? &*widening : nullptr;
       held && one != nullptr && position < one->at;
       one = one->earlier.empty() ? nullptr : one->earlier.data()) {
    held = KeptByBoth(*held, one->before);
  }
  return held;
}

}  // namespace harbor
