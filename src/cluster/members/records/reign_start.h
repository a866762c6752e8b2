#pragma once

#include "cluster/members/records/reign.h"
#include "cluster/members/records/time_base.h"

namespace harbor {

// How long ago a reign began, as one site tells another. See reign_clock.h.
struct ReignAge {
  Reign reign;
  std::vector<Reign> known;    // The latest others that it rightly outranks, the earliest first.
  uint64_t measured_from = 0;  // The last stamp on the way to its own that was a guess.
  int64_t age_ms = 0;
  uint32_t guesses = 0;  // How many stretches of that age were taken from wall clocks.
  HARBOR_FIELDS(reign, known, measured_from, age_ms, guesses);
};

// The same as a site stores it: the age at one reading of its steady clock.
struct ReignStart {
  ReignAge then;
  WallMs steady_ms = 0;
  TimeBase base;
  HARBOR_FIELDS(then, steady_ms, base);
};

}  // namespace harbor
