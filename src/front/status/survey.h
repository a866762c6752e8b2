#pragma once

#include "cluster/members/records/callee.h"
#include "cluster/members/records/store_health.h"
#include "front/status/reading.h"

namespace harbor {

// What a cluster said, in one round of questions.
struct Survey {
  WallMs time_ms = 0;
  View view;
  std::vector<Callee> listed;  // The nodes in the cluster's file, if that is at hand.
  bool etcd_answers = false;
  bool etcd_is_old = false;
  StoreHealth etcd;  // Means nothing unless it answers.
  // For each member that is not evicted.
  std::map<NodeId, NodeReading> readings;
  std::map<NodeId, Error> failures;
};

// From inside the cluster, by a node's own view.
Task<Survey> SurveyFromNode(Network& network, MetaStore& meta, View view);

// From outside. Takes the view from etcd, or if that is down from the nodes at `addresses`.
// Throws kUnavailable if none of them has one.
Task<Survey> SurveyFromOutside(Network& network, MetaStore& meta, std::vector<Address> addresses);

}  // namespace harbor
