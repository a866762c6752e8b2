#pragma once

// A large collection is restored in several entries. Until the last it is *unfinished*, which its
// deadline says by the top bit of its count of gaps. That is written from kSafeguards on.
//
// Invariant: no client reads or adds to an unfinished key. It can be listed, replaced and deleted,
// and it expires when the whole key would.

#include "log/state/deadline.h"

namespace harbor {

// A stored deadline of 0 has no count of gaps. So this one, in the year 9999, stands for never.
constexpr Deadline kUnfinishedForEver{253'370'764'812'347, UINT32_MAX};
constexpr uint32_t kUnfinishedBit = 1U << 31;

constexpr bool IsUnfinished(Deadline deadline) { return (deadline.gaps & kUnfinishedBit) != 0; }

constexpr Deadline AsUnfinished(Deadline own) {
  return own.never() ? kUnfinishedForEver : Deadline(own.at_ms, own.gaps | kUnfinishedBit);
}

// The key's own deadline, whether it is unfinished or not.
constexpr Deadline AsFinished(Deadline deadline) {
  if (deadline == kUnfinishedForEver) return {};
  return {deadline.at_ms, deadline.gaps & ~kUnfinishedBit};
}

// Throws kUnavailable for an unfinished key's deadline.
void RequireFinished(Deadline deadline);

// While it lives, this thread's transactions treat unfinished keys like any others.
class UnfinishedKeysShown {
 public:
  UnfinishedKeysShown();
  UnfinishedKeysShown(const UnfinishedKeysShown&) = delete;
  ~UnfinishedKeysShown();
};

}  // namespace harbor
