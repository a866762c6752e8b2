#pragma once

#include "storage/repair/surveyor.h"

namespace harbor {

// Moves a log's table copies onto nodes that have far less than the rest, such as new ones. Each
// owner gives such a node its own log's part of the lack, so owners need not agree on anything.
class Balancer {
 public:
  // It looks once in `interval`, and only while no rebuild is due. It leaves alone the extents that
  // have a holder down.
  Balancer(Cluster& cluster, Catalog& catalog, Ledger& ledger, Surveyor& surveyor,
           Duration interval);

 private:
  class Shares;
  using ByNode = std::map<NodeId, double>;

  Task<> Run(Duration interval);
  Task<size_t> ProposeMoves();
  Task<ByNode> SetGoals(const Shares& shares);
  ByNode KnownDisks(const Shares& shares) const;
  Task<ByNode> FindEmptyDisks(const Shares& shares);
  bool KeepsDomainsApart(const Extent& extent, size_t index, NodeId target) const;

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Surveyor& surveyor_;
  ByNode filling_;  // The goals of the nodes that got copies in the last round.
  Scope scope_;
};

}  // namespace harbor
