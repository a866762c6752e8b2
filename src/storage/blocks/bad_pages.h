#pragma once

// Reading a file that may have unreadable sectors. All of it blocks.

#include "core/runtime/disk.h"

namespace harbor {

// As File::ReadOnto, with zeros for the pages that cannot be read. Yields where in the file the
// last of those ends, or 0. After a few of them it gives up the rest of the range, since a disk may
// take seconds over each.
uint64_t ReadAroundBadPages(File& file, Bytes& out, uint64_t offset, size_t size);

// A whole file that is about to be overwritten, so that zeros stand only for pages that are lost
// for good: they fail every time, while another page is read. Otherwise throws kIo.
Bytes ReadAllThatIsLeft(File& file);

}  // namespace harbor
