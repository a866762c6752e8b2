#pragma once

// Every change of a cluster's role, era or reign. No I/O. testkit/model/roles.pml checks the rules.
//
// Each step keeps these invariants:
// 1. Within one history, the reign that a cluster follows never goes back. The one exception is a
//    reign of its own that the primary has ignored. It may renounce that, for good.
// 2. A cluster takes writes only in a reign that outranks all that it has known or reserved. So it
//    gets them back under its old reign only from a pause, in which it has heard of no other.
// 3. A primary never becomes a standby without first being frozen.
// 4. A cluster that may have dropped entries stays marked so until it is a primary or a standby.
// 5. News of another history changes nothing.
// 6. A restore begins only in a standby that has never followed or led, and that has no peer. It
//    founds a history of its own, and ends only by Restored. See testkit/model/backup.pml.

#include "cluster/members/records/settings.h"

namespace harbor {
namespace role_events {

// Nodes make these. One that does not apply to the state changes nothing.

// The cluster is written to an empty etcd. These peers may hold the data of an earlier one.
struct Create {
  std::vector<std::string> peers;
};
// A peer says that it holds no such data.
struct Vouch {
  std::string peer;
};
// A peer does hold it, up to that reign.
struct Replace {
  std::string holder;
  Reign reign;
};
// A peer tells of a reign, and of the cluster that began it, if it knows.
struct Hear {
  Reign reign;
  std::string leader;
};
// A source is about to ship entries of that reign.
struct Join {
  Reign reign;
  std::string leader;
};
// That reign has outranked its rival only by a guess. See reign_clock.h.
struct Contest {
  Reign reign;
  Reign rival;
};

// Commands make the rest. One that does not apply to the state is refused.

// `promote` stops the logs. Unless it is a consistent one, it gives up an earlier run's cut.
struct Close {
  bool keeps_cut = false;
  // A cluster that knows of a witness needs one of these. See pact_rules.h.
  std::optional<Ruling> granted_pact;
  bool may_be_unfenced = false;
  // If no operator asked for it: the policy that it obeys, which must still be in force.
  std::optional<FailoverPolicy> failover;
};
// `promote` has found a healthy primary after all, or a node cannot finish a promotion.
struct Reopen {};
struct ChooseCut {
  WallMs cut_ms = 0;
};
// `promote` or `rejoin` is about to drop entries.
struct GoBack {};
// `promote` or `switchover` begins this reign, or a later one if invariant 2 demands that.
struct Crown {
  Reign reign;
};
// `promote --force` stands in for the word of all peers.
struct Insist {};
// `switchover` stops the writes, once any pact has ended. The heir may then begin that reign.
struct Pause {
  std::string heir;
  Reign reign;
};
// `switchover` is sure that the heir has not begun it, and never will.
struct Resume {};
// `switchover` has seen that the leader holds all of this cluster's entries.
struct StepDown {
  Reign reign;
  std::string leader;
};
// `rejoin` stops the logs, to compare them with the leader's.
struct Yield {
  Reign reign;
  std::string leader;
  bool is_ignored = false;  // The leader trusts this cluster only to receive.
};
// `rejoin` has dropped what the leader lacks.
struct Rejoin {};
// `recover` has taken the settings from the logs, so a pause that they tell of may be long over.
struct Recover {};
// `backup restore` is about to load entries, of which the latest were written in that reign.
struct Restore {
  uint64_t plan = 0;
  Reign reign;
};
// `backup restore` has seen every log end where the plan has it. As Crown.
struct Restored {
  uint64_t plan = 0;
  Reign reign;
};

}  // namespace role_events

using RoleEvent =
    std::variant<role_events::Create, role_events::Vouch, role_events::Replace, role_events::Hear,
                 role_events::Join, role_events::Close, role_events::Reopen, role_events::ChooseCut,
                 role_events::GoBack, role_events::Crown, role_events::Insist, role_events::Pause,
                 role_events::Resume, role_events::StepDown, role_events::Yield,
                 role_events::Rejoin, role_events::Recover, role_events::Restore,
                 role_events::Restored, role_events::Contest>;

// The settings after `event`. Throws kRefused.
[[nodiscard]] Settings Transition(const Settings& before, const RoleEvent& event);

// Whether `event` would change anything. For nodes, which look before they write to etcd.
bool Changes(const Settings& settings, const RoleEvent& event);

// Raises a new reign above one that is known, whatever the clocks said then or say now.
Reign Outranking(const Reign& known, Reign reign);

}  // namespace harbor
