#pragma once

// The random seeds that have a witness.

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// As DrawPlan, for a pair whose standby gets every key.
Plan DrawPlanForWitness(sim::Rng& rng);

// The usual Story, on leases, while the standby reports when it would have promoted itself.
void TellStoryBesideWitness(Deployment& deployment);

// Faults of all kinds and lost primaries, while the standby may promote itself.
void TellFailoverStory(Deployment& deployment);

}  // namespace harbor::simulate
