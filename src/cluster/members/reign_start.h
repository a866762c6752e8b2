#pragma once

#include "cluster/members/reign.h"
#include "cluster/members/time_base.h"

namespace harbor {

// How long ago a reign began, as one site tells another. See reign_clock.h.
struct ReignAge {
  Reign reign;
  Reign after;  // The latest that its cluster knew of then.
  bool has_guessed_stamp = false;
  int64_t age_ms = 0;
  uint32_t guesses = 0;  // How many stretches of that age were taken from wall clocks.
  HARBOR_FIELDS(reign, after, has_guessed_stamp, age_ms, guesses);
};

// The same as a site stores it: the age at one reading of its steady clock.
struct ReignStart {
  ReignAge then;
  WallMs steady_ms = 0;
  TimeBase base;
  HARBOR_FIELDS(then, steady_ms, base);
};

}  // namespace harbor
