#pragma once

// A peer that gets only some of a cluster's keys can never take its place. So it is trusted only
// to receive, unless an operator has said otherwise. Each of these prints what it changes.

#include "front/config/config.h"

namespace harbor {

// For a peer that is added or rejoins, and whose copy holds no more than its filter keeps.
void TrustAsFilterAllows(const Config& config, const Settings& own, const Peer& peer,
                         std::FILE* out = stdout);
// For a new filter. A narrower one changes nothing, since the copy keeps its keys.
void RestoreTrustIfWhole(const Config& config, const Settings& own, const Peer& peer,
                         std::FILE* out = stdout);

}  // namespace harbor
