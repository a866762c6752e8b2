#pragma once

// Reading a file that may have unreadable sectors. All of it blocks.

#include "core/runtime/disk.h"

namespace harbor {

// As File::ReadOnto, with zeros for the pages that cannot be read. Yields where in the file the
// last of those ends, or 0. After a few of them it gives up the rest of the range, since a disk may
// take seconds over each.
uint64_t ReadAroundBadPages(File& file, Bytes& out, uint64_t offset, size_t size);

// Whether the disk itself reads just now, which tells a lost sector from an outage.
bool ReadsAnything(Disk& disk);

// A whole file that is overwritten if it seems damaged. So zeros stand only for pages that are lost
// for good: they fail every time, while the disk reads others. Otherwise throws kIo, or kNotFound.
Bytes ReadAllThatIsLeft(Disk& disk, const std::string& path);

}  // namespace harbor
