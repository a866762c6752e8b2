#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/repair/catalog.h"

namespace harbor {

// The only code that deletes a log's committed copies.
class Collector {
 public:
  Collector(Cluster& cluster, Catalog& catalog);

  // A rebuilt copy is not named after its extent. Call this before the catalog can have it.
  void NoteRebuilt(const CopyId& copy, const CopyId& extent) { rebuilt_[copy] = extent; }
  // Deletes the copy soon, unless by then it is a draft or in the catalog. The caller must know
  // that it is not a rebuilt copy from an earlier epoch that the catalog still has.
  void Discard(NodeId node, const CopyId& copy);
  // Waits for all deletions so far. Those that fail are left to the sweep.
  Task<> Flush();
  void StartFlush() { scope_.Spawn(Flush()); }

 private:
  Task<> FlushNowAndThen();
  bool IsGarbage(NodeId node, const CopyId& copy, std::span<const Extent> open);

  Cluster& cluster_;
  Catalog& catalog_;
  std::map<CopyId, CopyId> rebuilt_;
  std::map<NodeId, std::vector<CopyId>> discarded_;
  Mutex flushing_;
  Signal work_;
  Scope scope_;
};

}  // namespace harbor
