#include "log/state/unfinished.h"

#include "core/base/error.h"

namespace harbor {
namespace {

thread_local int showings = 0;

}  // namespace

void RequireFinished(Deadline deadline) {
  if (!IsUnfinished(deadline) || showings > 0) return;
  Fail(Fault::kUnavailable,
       "a key is only partly restored; let 'harbor restore' finish, or run it again");
}

UnfinishedKeysShown::UnfinishedKeysShown() { ++showings; }

UnfinishedKeysShown::~UnfinishedKeysShown() { --showings; }

}  // namespace harbor
