#pragma once

#include "storage/blocks/messages.h"
#include "storage/repair/collector.h"
#include "storage/repair/ledger.h"

namespace harbor {

// Compares what nodes list with what the catalog expects of them. What they lack is damage, and
// what they have besides is garbage.
class Surveyor {
 public:
  Surveyor(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector);

  Task<> Survey(std::vector<NodeId> nodes);
  Task<> SurveyAll();
  // Puts the node in the next round of the sweep, since a lost copy is seldom lost alone.
  void Doubt(NodeId node) { doubted_.insert(node); }
  // The tables of all logs on each node, when it was last asked.
  const std::map<NodeId, uint64_t>& table_bytes() const { return table_bytes_; }

 private:
  struct Expected {
    CopyId extent;
    Holder holder;
    uint64_t length;
  };

  Task<> SurveyNewcomers();
  NodeId SweptBeforeTakeover() const;
  Task<> Sweep();
  Task<> SurveyBatch(std::span<const NodeId> nodes);
  void Compare(NodeId node, std::span<const Expected> expected, const CopyList& list);
  Duration Pause(Duration least) const;

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Collector& collector_;
  std::set<NodeId> doubted_;
  std::map<NodeId, uint64_t> table_bytes_;
  Scope scope_;
};

}  // namespace harbor
