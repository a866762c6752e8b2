#pragma once

#include "log/state/workspace.h"

namespace harbor {

// What a job that only reads has seen.
struct ReadOutcome {
  bool done = false;  // Or it has stopped, to go on in a later state.
  WallMs latest_expiry_seen = 0;
  WallMs time_told = 0;
};

// Runs such a job. A small one runs on the loop if its rows can be had there, since a trip to a
// thread costs more than a few lookups. With `stop_after_ms`, which only a brief job may have, it
// stops at a large row and at a key that expired after that time.
Task<ReadOutcome> RunRead(std::shared_ptr<Job> job, std::shared_ptr<const Snapshot> snapshot,
                          LogTime time, std::optional<WallMs> stop_after_ms);

}  // namespace harbor
