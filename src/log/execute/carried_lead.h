#pragma once

#include "cluster/members/time/clock.h"
#include "log/format/history.h"
#include "log/format/leads.h"

namespace harbor {

// The lead over this node's ruler with which a log's time runs on from `last`, a term of the same
// steady clock. `end_ms` is the time of the log's last entry. Empty if the node can place none of
// the spell's rulers. testkit/model/deadlines.pml has the rule.
//
// Invariant: a change of ruler never puts a log's time ahead, and puts it back by no more than it
// adds to the setback. So it does not matter where rulers begin, or in which order they are used.
std::optional<Lead> CarryLead(const History& history, const Term& last, WallMs end_ms,
                              const ClusterClock& site);

}  // namespace harbor
