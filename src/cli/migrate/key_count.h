#pragma once

#include <cstdint>

namespace harbor::migrate {

struct KeyCount {
  int64_t lasting = 0;
  int64_t expiring = 0;  // Redis counts these until it has removed them.

  int64_t total() const { return lasting + expiring; }
  bool operator==(const KeyCount&) const = default;
};

}  // namespace harbor::migrate
