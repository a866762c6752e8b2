#pragma once

#include "cluster/members/records/view.h"
#include "core/erasure/table_layout.h"

namespace harbor {

struct Holder {
  NodeId node{};
  CopyId copy;
  Incarnation incarnation{};  // In which it took the copy. Matters only while the extent is open.

  bool operator==(const Holder&) const = default;
  HARBOR_FIELDS(node, copy, incarnation);
};

// A run of stripes on one set of nodes. One writer, append-only, sealed once. An open log or
// directory extent may have extra holders, and any quorum of all commits a stripe. A sealed one
// keeps them until k+m copies are known to be intact.
struct Extent {
  CopyId id;
  Code code;
  std::vector<Holder> holders;  // Each stores one block of every stripe: see BlockAt.
  uint64_t length = 0;          // Committed bytes in k+m copies. A copy may hold more.
  uint64_t payload_bytes = 0;
  uint64_t stripes = 0;
  Layout layout = Layout::kBlocks;
  std::vector<uint32_t> checksums;  // Of a table extent: the writer's, of each whole copy.
  uint64_t left_out = 0;            // The set of blocks whose holders it was sealed without.
  // Its writer relies on a stripe only once an empty one, its trailer, is committed after it.
  // Matters only while the extent is open.
  bool trailers = false;

  size_t extras() const { return holders.size() - code.width(); }
  // The index of the block that `holders[place]` stores.
  size_t BlockAt(size_t place) const;
  // Keeps the holders at these places, which must be k+m or more, and yields the others.
  std::vector<Holder> KeepOnly(BlockSet places);

  HARBOR_FIELDS(id, code, holders, length, payload_bytes, stripes, layout, checksums, left_out,
                trailers);
};

}  // namespace harbor
