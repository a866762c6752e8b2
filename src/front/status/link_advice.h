#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Names the nodes, of this cluster or of a peer, whose part of the link has failed, and says what
// hinders TCP there.
std::list<Advice> AdviseOnLink(const Report& report);

}  // namespace harbor
