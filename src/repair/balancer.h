#pragma once

#include "repair/ledger.h"

namespace harbor {

// Moves a log's table copies onto nodes that have far fewer than the rest, such as new ones. Each
// owner evens out its own log, so that no one needs to know the whole cluster's bytes.
class Balancer {
 public:
  // It looks once in `interval`, and only while every node is up and nothing needs repair.
  Balancer(Cluster& cluster, Catalog& catalog, Ledger& ledger, Duration interval);

 private:
  Task<> Run(Duration interval);
  Task<size_t> ProposeMoves();
  bool KeepsDomainsApart(const Extent& extent, size_t index, NodeId target) const;

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Scope scope_;
};

}  // namespace harbor
