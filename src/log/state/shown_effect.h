#pragma once

#include <variant>

#include "log/state/entry.h"
#include "log/state/log_time.h"

namespace harbor {

// One thing that users are told of an effect, in exports and in HARBOR.LOG alike.
struct EffectDetail {
  struct Expiry {
    WallMs date_ms;
    bool never;
  };
  using Words = std::vector<BytesView>;

  std::string_view name;
  // A view is a user's bytes, and points into the effect. A string is text made here.
  std::variant<BytesView, std::string, Words, int64_t, Expiry> value;
};

// The key comes first. The effect is no bookkeeping. Throws kCorrupt.
std::vector<EffectDetail> DetailsOf(const Effect& effect, const LogTime& dates);

}  // namespace harbor
