#pragma once

#include <cstddef>

namespace harbor {

// Makes jemalloc keep freed blocks for a while, and give back what lies unused.
// False, doing nothing, in a program without jemalloc.
bool TuneAllocator();

// These two are for use after TuneAllocator has said true, and take up to milliseconds.
// Freed pages that are kept for reuse.
size_t KeptBytes();
// Gives those back to the system now.
void ReturnFreedPages();

}  // namespace harbor
