#pragma once

#include "cluster/members/records/reign.h"
#include "core/base/types.h"

namespace harbor {

// A source's word on how much its standby's log has confirmed.
struct KnownLack {
  Reign reign;  // The source's.
  Position confirmed = 0;

  // Whether a log lacks some of that, if its last entry is of the reign `held`.
  bool AppliesTo(const Reign& held, Position last) const {
    return last < confirmed && !held.Supersedes(reign) && !held.IsForeignTo(reign);
  }
  HARBOR_FIELDS(reign, confirmed);
};

}  // namespace harbor
