#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// A record that the callee needs sooner than its relay, which may be the node that died, brings it.
struct News {
  static constexpr std::string_view kMethod = "cluster.news";
  using Reply = Empty;

  uint32_t generation = 0;
  MetaStore::Record record;
  HARBOR_FIELDS(generation, record);
};

// Sends the record that marks `dead` down to those who inherit from it.
void TellHeirs(Cluster& cluster, NodeId dead, const MetaStore::Record& record);
// Sends a record to one node, without waiting. If it is lost, the relay follows.
void Tell(Cluster& cluster, NodeId node, const MetaStore::Record& record);
Task<Empty> HearNews(Cluster& cluster, News news);

}  // namespace harbor
