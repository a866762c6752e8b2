#pragma once

// Which directories a log descends from.

#include <algorithm>

#include "core/erasure/stripe.h"

namespace harbor {

// The directories of one claim. A restored etcd gives an epoch out twice, but then the serials
// differ.
struct Ancestor {
  CopyId last;
  uint64_t first_serial = 0;
  // If `recover` took that directory from the disks: the serial of the last log extent it named.
  uint64_t recovered_through = 0;
  // And the streams of its grant. See log/takeover/recovered_streams.h.
  std::vector<LogId> recovered_streams;

  bool Has(const CopyId& copy) const {
    return copy.epoch == last.epoch && first_serial <= copy.serial && copy.serial <= last.serial;
  }
  HARBOR_FIELDS(last, first_serial, recovered_through, recovered_streams);
};

// Oldest first. Nothing is known of the epochs before the first.
using Lineage = std::vector<Ancestor>;

// `stored` is from the state in `directory`. Yields it up to and with that directory.
inline Lineage LineageThrough(Lineage stored, const CopyId& directory) {
  if (stored.empty() || stored.back().last.epoch != directory.epoch) stored.emplace_back();
  stored.back().last = directory;
  return stored;
}

inline bool IsAncestor(const CopyId& copy, const Lineage& lineage) {
  return std::ranges::any_of(lineage, [&](const Ancestor& one) { return one.Has(copy); });
}

// Whether a copy is of a directory that is known to be no ancestor.
inline bool IsStranger(const CopyId& copy, const Lineage& lineage) {
  return copy.kind == StreamKind::kDirectory && copy > lineage.front().last &&
         !IsAncestor(copy, lineage);
}

}  // namespace harbor
