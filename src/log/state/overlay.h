#pragma once

#include "log/state/engine.h"

namespace harbor {

// `base` rolled forward to exactly `through`, in memory. `runs` are consecutive; entries that
// `base` has, and those after `through`, are skipped. Reads nothing, and takes time in proportion
// to the runs. Throws kInvalid if `base` is past `through` or the runs do not cover the way there.
std::shared_ptr<const Snapshot> Overlay(std::shared_ptr<const Snapshot> base,
                                        const std::vector<std::shared_ptr<const Run>>& runs,
                                        Position through);

}  // namespace harbor
