#pragma once

#include "core/base/types.h"

namespace harbor::simulate {

struct RunSummary {
  uint64_t trace_hash = 0;
  uint64_t events = 0;
  uint64_t answers = 0;
  Duration simulated{};
};

// From this seed on, machines run several nodes.
constexpr uint64_t kFirstSeedWithMachines = 1'000'000'000;

// Draws clusters, a load and faults from the seed, runs them, heals them and demands that they
// settle. Throws std::logic_error, saying which promise was broken.
RunSummary RunSeed(uint64_t seed);

// Makes log lines show simulated time and the node. Levels: "off", "info", "debug", "trace".
void ShowLog(const std::string& level);

}  // namespace harbor::simulate
