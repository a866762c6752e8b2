#pragma once

#include "cluster/members/site/cluster.h"
#include "node/load/load_survey.h"
#include "node/load/map_pacing.h"

namespace harbor {

// Keeps the site's load map, while this is the first fit node. It asks every node for a reading,
// but no more than a hundred in a second. Two keepers at once do no harm.
class LoadKeeper {
 public:
  LoadKeeper(Cluster& cluster, RpcServer& server);

 private:
  // What only the keeper has.
  struct Tenure {
    bool takes_writes = false;
    LoadSurvey survey;
    MapPacing pacing;
    std::optional<PrimaryLoad> told;
  };

  NodeId Keeper() const;
  Task<> Run();
  Task<> AskNodes();
  Task<> Ask(NodeId node);
  Task<> Publish();
  void TellStandbys(const PrimaryLoad& load);
  Task<Empty> Hear(PrimaryLoad load);

  Cluster& cluster_;
  std::optional<Tenure> tenure_;
  size_t round_ = 0;
  Scope scope_;
};

}  // namespace harbor
