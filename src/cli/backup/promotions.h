#pragma once

// Release 0.4.0 let a chain go on from a filtered copy once that was promoted. Its entries were
// then laid over rows that the copy never had.
//
// Invariant: what a chain got from a promoted copy is restored only if an agent, the chain itself
// or the operator has shown that the copy had all of the chain's keys.

#include "cli/backup/trail.h"

namespace harbor {

// The name of the cluster that each round was read from.
using RoundSources = std::map<RoundId, std::string>;

// Sets the trail's `exact_through` and `doubt`.
void JudgePromotions(Trail& trail, const BackupContents& contents, const RoundSources& sources);

// Why the state at that position may never have existed, if so.
std::optional<std::string> DoubtAbout(const Trail& trail, Position position);

}  // namespace harbor
