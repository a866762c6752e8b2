#pragma once

#include "storage/blocks/messages.h"
#include "storage/repair/collector.h"
#include "storage/repair/ledger.h"
#include "storage/repair/listings.h"

namespace harbor {

// Compares what nodes list with what the catalog expects of them. What they lack is damage, and
// what they have besides is garbage.
class Surveyor {
 public:
  Surveyor(Cluster& cluster, Catalog& catalog, Ledger& ledger, Collector& collector,
           Listings& listings);

  Task<> Survey(std::vector<NodeId> nodes);
  Task<> SurveyAll();
  // Puts the node in the next round of the sweep, since a lost copy is seldom lost alone.
  void Doubt(NodeId node) { doubted_.insert(node); }
  const std::map<NodeId, uint64_t>& table_bytes() const { return listings_.table_bytes(); }

 private:
  struct Expected {
    CopyId extent;
    Holder holder;
    uint64_t length;
  };

  Task<> SurveyNewcomers();
  size_t RoundsPerStep() const;
  NodeId SweptBeforeTakeover() const;
  Instant EndOfRestAfterJoining() const;
  Task<> Sweep();
  Task<> SurveyBatch(std::span<const NodeId> nodes);
  void Compare(NodeId node, std::span<const Expected> expected, const CopyList& list);
  Duration Pause(Duration least) const;

  Cluster& cluster_;
  Catalog& catalog_;
  Ledger& ledger_;
  Collector& collector_;
  Listings& listings_;
  std::set<NodeId> doubted_;
  Scope scope_;
};

}  // namespace harbor
