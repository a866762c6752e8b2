#pragma once

#include "cluster/members/view.h"

namespace harbor {

// How many blocks of one stripe these nodes may have between them. A node may be given twice.
size_t MostBlocksOn(const std::vector<Member>& nodes, Code code);

}  // namespace harbor
