#pragma once

namespace harbor {

// Linux frees a dead process's memory before it closes its sockets, which takes about 200 ms for
// each GB. Until then nobody can tell that it has died. So this starts a small process that shares
// the memory and no file, and that ends when this one has. The freeing then falls to that one.
//
// Call it once, and not under a sanitizer. Throws kIo.
void StartMemoryKeeper();

}  // namespace harbor
