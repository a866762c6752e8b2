#pragma once

// Keeps a few of the large buffers that a loop has just used. The newest is likely to be in the
// processor's cache, and none needs page faults or zeroing, which cost more than filling it.

#include "base/types.h"

namespace harbor {

// Has `size` bytes, which may be left from an earlier use.
Bytes TakeBuffer(size_t size);
// Is empty, with room for `size` bytes.
Bytes TakeRoom(size_t size);
// Takes any string, and frees it unless it is worth keeping.
void RecycleBuffer(Bytes buffer);

}  // namespace harbor
