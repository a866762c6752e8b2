#pragma once

#include "core/base/types.h"

namespace harbor::resp {

// The most that one request may take. Each stage of a write copies it whole, so a node with little
// memory has lower limits. They bind only clients: what is stored or shipped may have any size
// that the formats allow.
struct SizeLimits {
  static SizeLimits ForMemory(size_t memory_bytes);

  // For errors. Each gives the size, and says so if more memory would raise it.
  std::string DescribeValue() const;
  std::string DescribeEntry() const;
  // Throws an Abort if an entry with these effects stores too much. Deletes always pass.
  void Check(BytesView effects) const;

  size_t value = kMaxValueBytes;
  size_t entry = kMaxEntryBytes;
  // Of a command or transaction as it arrives, with the framing of many small arguments.
  size_t request = kMaxEntryBytes + 8 * kMiB;
  // Of a script's memory, and of a reply besides its longest values, so all stored ones can be
  // read.
  size_t reply = SIZE_MAX;
};

}  // namespace harbor::resp
