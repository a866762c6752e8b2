#pragma once

#include "cli/operate/branches.h"

namespace harbor {

// Makes a branch that stands at the order's moment, awaits `use`, and drops the branch, also after
// an error. If the command is killed, `harbor status` names the branch, and the next one of that
// name replaces it.
Task<> WithFrozenBranch(Site& site, BranchOrder order, std::function<Task<>(Branch)> use);

}  // namespace harbor
