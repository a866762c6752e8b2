#pragma once

// Asks who leads a log, by way of the clusters that ship it here.

#include "cluster/members/site/cluster.h"
#include "log/format/origin.h"

namespace harbor {

// A switchover that has paused the writes. Either cluster may take them at any moment.
struct HandOver {
  std::string from;
  std::string heir;
  HARBOR_FIELDS(from, heir);
};

struct LivePrimary {
  std::string name;  // Empty if none has said that it takes writes.
  // With a name: whether the cluster that asked first is its peer, and is not paused.
  Added<bool> ships_to_asker;
  Added<bool> ignores_asker;  // That peer only receives, so its promotion deposes nobody.
  // Without one, these tell "not just now" from "no".
  Added<HandOver> hand_over;
  Added<bool>
      is_unsettled;  // A cluster on the way answers, but its log is between owners or roles.
  Added<bool> has_paused_asker;
  HARBOR_FIELDS(name, ships_to_asker, ignores_asker, hand_over, is_unsettled, has_paused_asker);
};

// Whether the callee ships at the moment does not matter. One that is no primary passes it on.
struct IsLeading {
  static constexpr std::string_view kMethod = "mirror.is_leading";
  // All that a disaster may lose to looking for a primary that is out of reach.
  static constexpr Duration kPatience = 1500ms;
  using Reply = LivePrimary;

  LogId log{};
  Reign followed;
  std::vector<ClusterId> askers;  // So that the question does not circle in a ring.
  HARBOR_FIELDS(log, followed, askers);
};

// Where a log's entries come from.
struct Upstream {
  Origin origin;
  std::vector<Callee> owners;  // For each source that has called, the node that did so last.
};

// Adds this cluster to the askers, and its reign if that is later. Ends within the patience.
Task<LivePrimary> AskWhoLeads(Cluster& cluster, Upstream upstream, IsLeading question);

}  // namespace harbor
