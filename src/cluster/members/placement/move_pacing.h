#pragma once

#include "cluster/members/placement/planning.h"

namespace harbor {

// The moves of a plan that should begin now. Each log's writes pause while its heir opens it, and
// an heir that opens many at once is slow with all. So moves that only even out the load go to each
// heir a few at a time. See journal/planned-moves.md.
std::vector<Move> MovesToBegin(const View& view, std::vector<Move> plan);

}  // namespace harbor
