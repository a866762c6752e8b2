#pragma once

#include "core/runtime/future.h"

namespace harbor {

Duration ProcessCpuTime();

// Keeps another thread busy for 20 ms of CPU, and yields that in percent of the time that it took.
Task<int> MeasureCpuSpeed();

}  // namespace harbor
