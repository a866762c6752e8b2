#pragma once

#include "cluster/view.h"
#include "erasure/table_layout.h"

namespace harbor {

struct Holder {
  NodeId node{};
  CopyId copy;
  Incarnation incarnation{};  // In which it took the copy. Matters only while the extent is open.

  bool operator==(const Holder&) const = default;
  HARBOR_FIELDS(node, copy, incarnation);
};

// A run of stripes on one set of k+m nodes. One writer, append-only, sealed once.
struct Extent {
  CopyId id;
  Code code;
  std::vector<Holder> holders;  // Holder i stores block i of every stripe.
  uint64_t length = 0;          // Committed bytes in each copy. A copy may hold more.
  uint64_t payload_bytes = 0;
  uint64_t stripes = 0;
  Layout layout = Layout::kBlocks;
  std::vector<uint32_t> checksums;  // Of a table extent: the writer's, of each whole copy.
  HARBOR_FIELDS(id, code, holders, length, payload_bytes, stripes, layout, checksums);
};

}  // namespace harbor
