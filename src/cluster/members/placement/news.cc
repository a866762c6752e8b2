#include "cluster/members/placement/news.h"

#include <set>

#include "cluster/members/placement/landing_streams.h"

namespace harbor {

void TellHeirs(Cluster& cluster, NodeId dead, const MetaStore::Record& record) {
  const View& view = cluster.view();
  std::set<NodeId> heirs;
  for (const auto& moves :
       {PlanMoves(view, false), PlanStreamMoves(view, false), PlanBranchMoves(view, false)}) {
    for (const Move& move : moves) {
      if (view.OwnerOf(move.log).node == dead) heirs.insert(move.to);
    }
  }
  for (const NodeId heir : heirs) {
    Tell(cluster, heir, record);
  }
}

void Tell(Cluster& cluster, NodeId node, const MetaStore::Record& record) {
  // A call is sent at once.
  std::ignore =
      cluster.Call(node, News{cluster.settings().generation, record}, {Priority::kCommit});
}

Task<Empty> HearNews(Cluster& cluster, News news) {
  if (news.generation == cluster.settings().generation) cluster.Learn(news.record);
  co_return {};
}

}  // namespace harbor
