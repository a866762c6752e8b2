#pragma once

namespace harbor {

// Whether the kernel says that NTP, or the like, is keeping the machine's wall clock right.
bool IsClockSynchronized();

}  // namespace harbor
