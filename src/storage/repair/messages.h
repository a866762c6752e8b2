#pragma once

// What a log's owner asks of other nodes, so that the bytes never pass through the owner.

#include "storage/stream/extent.h"

namespace harbor {

struct NewCopy {
  uint32_t index = 0;
  Holder holder;
  HARBOR_FIELDS(index, holder);
};

// What an owner paces its rebuilds by.
struct NodeLoad {
  int64_t lag_ms = 0;    // The worst of the node's logs.
  bool busy = false;     // As in BlockStore::Usage.
  uint64_t backlog = 0;  // The bytes that its own logs have to rebuild.
  HARBOR_FIELDS(lag_ms, busy, backlog);
};

struct RebuildReply {
  std::string problem;          // Empty if every new copy is whole and synced.
  std::vector<Holder> damaged;  // Found on the way.
  NodeLoad load;                // Of the node that did the work.
  HARBOR_FIELDS(problem, damaged, load);
};

// Makes new copies of a sealed extent from one set of reads, and stores them on their holders.
struct RebuildCopies {
  static constexpr std::string_view kMethod = "repair.rebuild";
  using Reply = RebuildReply;

  Extent extent;
  uint64_t lost = 0;              // A bit for each block that is not worth asking for.
  std::vector<NewCopy> copies;    // In order of index.
  uint64_t bytes_per_second = 0;  // Of reads.

  BlockSet Wanted() const {
    BlockSet wanted;
    for (const NewCopy& copy : copies) {
      wanted.set(copy.index);
    }
    return wanted;
  }
  HARBOR_FIELDS(extent, lost, copies, bytes_per_second);
};

// Whether this node's copy is whole and intact through the extent's length.
struct CheckCopy {
  static constexpr std::string_view kMethod = "repair.check";
  using Reply = bool;

  Extent extent;
  uint32_t index = 0;
  HARBOR_FIELDS(extent, index);
};

}  // namespace harbor
