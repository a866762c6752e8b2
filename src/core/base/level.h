#pragma once

// A cluster's *level* says which formats it may write. A build's *ceiling* is the highest level
// that it knows. So builds with different ceilings serve together, at the lowest.
//
// 1. A level never falls, and a log writes only what the level in its own directory allows.
// 2. No process opens or serves a log whose level is above its ceiling.
// 3. Entries and rows go only to a log whose level is at least their source's.
// 4. The level rises only if every member that is not evicted last joined with such a ceiling.
// 5. But no log opens below its owner's *floor*. A node first raises a cluster to that, unless it
//    finds an earlier release running. Rule 2 stops any that it misses.
// testkit/model/levels.pml checks these. docs/internals/formats.md says how to change a format.

#include "core/base/types.h"

namespace harbor {

// Each level has the formats of those below it.
enum class FormatLevel : uint8_t {
  kUnknown = 0,  // Of a node that has yet to say.
  kStringsAndHashes = 1,
  kCollections = 2,
  kSafeguards = 3,  // Records of who holds, sends and may drop data.
  kContinuity = 4,  // All that 0.5.0 adds.
  kNewest = kContinuity,
  kRetired = 255,  // Of a format that is only read. No log is at this level.
};

// Of this program.
FormatLevel BuildCeiling();

}  // namespace harbor
