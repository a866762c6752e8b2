#pragma once

#include "cli/chaos/nemesis.h"
#include "cli/chaos/recorder.h"
#include "cli/load/bench.h"

namespace harbor::load {

struct ChaosOptions {
  uint64_t seed = 0;
  // Faults go on until both are reached.
  Duration length = 60s;
  uint64_t handoffs = 0;
  Duration round = 30s;
  Duration patience = 60s;  // For progress, once all is healed.
  std::set<Mishap> mishaps;
  uint32_t users = 32;
  double rate = 2000;                        // Of the bench that runs beside them; 0 for none.
  std::map<std::string, size_t> tolerances;  // For each of the two clusters, its code's m.
};

// Runs rounds of faults under load. Each ends with healing, a demand for progress, perhaps a change
// of roles, and the checks. Stops after the first round that breaks a promise.
Findings RunChaos(PairFolder& pair, const ChaosOptions& options, Control& control);

}  // namespace harbor::load
