#include "log/state/unfinished.h"

#include "core/base/error.h"

namespace harbor {
namespace {

constexpr uint32_t kUnfinishedGaps = UINT32_MAX;
// The year 9999. A deadline that is never stores no gaps.
constexpr WallMs kFarOffMs = 253'370'764'800'000;

thread_local int showings = 0;

}  // namespace

Deadline UnfinishedUntil(Deadline deadline) {
  return {deadline.never() ? kFarOffMs : deadline.at_ms, kUnfinishedGaps};
}

void RequireFinished(Deadline deadline) {
  if (deadline.gaps != kUnfinishedGaps || showings > 0) return;
  Fail(Fault::kUnavailable,
       "a key is only partly restored; let 'harbor restore' finish, or run it again");
}

UnfinishedKeysShown::UnfinishedKeysShown() { ++showings; }

UnfinishedKeysShown::~UnfinishedKeysShown() { --showings; }

}  // namespace harbor
