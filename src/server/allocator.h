#pragma once

namespace harbor {

// Makes jemalloc keep large freed blocks for a moment, and give back what lies unused.
void TuneAllocator();

}  // namespace harbor
