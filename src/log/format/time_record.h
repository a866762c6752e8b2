#pragma once

// What a directory records of clocks.

#include "log/format/history.h"

namespace harbor {

// What this cluster's date and a peer's rested on when they were compared.
struct ComparedDates {
  TimeBase own_base;
  ClusterId peer{};
  TimeBase peer_base;
  int64_t peer_steps_ms = 0;
  int64_t own_steps_ms = 0;
  HARBOR_FIELDS(own_base, peer, peer_base, peer_steps_ms, own_steps_ms);
};

// The date that a peer told while this cluster's clocks were on trial.
struct WitnessedDate {
  int64_t date_ms = 0;  // Less this cluster's steady time.
  TimeBase base;        // Of that steady time.
  HARBOR_FIELDS(date_ms, base);
};

}  // namespace harbor
