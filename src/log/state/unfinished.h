#pragma once

// A large collection is restored in several entries. Until the last it is *unfinished*, which its
// deadline says by a count of gaps that no log reaches. That is written from kSafeguards on.
//
// Invariant: no client reads or adds to an unfinished key. It can be listed, replaced and deleted.

#include "log/state/deadline.h"

namespace harbor {

// Its time is in the year 9999. An export has only that, so it is one that no client would choose.
constexpr Deadline kUnfinished{253'370'764'812'347, UINT32_MAX};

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
