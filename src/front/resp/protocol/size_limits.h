#pragma once

#include "core/base/types.h"

namespace harbor {
struct ReadSizes;
}

namespace harbor::resp {

// The most that one request may take. Each stage of a write copies it whole, so a node with little
// memory has lower limits. They bind only what clients bring: what is stored or shipped may have
// any size that the formats allow, and a request may store again what it has read.
struct SizeLimits {
  static SizeLimits ForMemory(size_t memory_bytes);

  // A request that has read a longer value than these allow has only the formats' limits.
  SizeLimits After(ReadSizes read) const;

  // For errors. Each gives the size, and says so if more memory would raise it.
  std::string DescribeValue() const;
  std::string DescribeEntry() const;
  // Throws an Abort if an entry with these effects stores too much. Deletes always pass.
  void Check(BytesView effects, ReadSizes read) const;

  size_t value = kMaxValueBytes;
  size_t entry = kMaxEntryBytes;
  // Of a command or transaction as it arrives, with the framing of many small arguments.
  size_t request = kMaxEntryBytes + 8 * kMiB;
  // Of a script's memory, and of a reply besides its longest values, so all stored ones can be
  // read.
  size_t reply = SIZE_MAX;
};

}  // namespace harbor::resp
