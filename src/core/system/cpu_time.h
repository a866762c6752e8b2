#pragma once

#include "core/runtime/future.h"

namespace harbor {

Duration ProcessCpuTime();
Duration ThreadCpuTime();

// How long this thread has waited for a core each time that it wanted one, on average since the
// last call.
Duration TakeMeanCoreWait();

// How long this thread has waited for a core in all. That includes waiting for a quota's renewal.
Duration TimeQueued();

// Keeps another thread busy for 20 ms of CPU, and yields that in percent of the time that it took.
// Waiting for the machine's other threads does not count: that load would follow the node's logs.
Task<int> MeasureCpuSpeed();

}  // namespace harbor
