#pragma once

#include <map>

#include "storage/blocks/messages.h"
#include "storage/stream/extent_reader.h"

namespace harbor::simulate {

// What the holders of one log's stripes have confirmed.
class SyncedBlocks {
 public:
  // Yields the stripes that this append brings to a quorum of nodes, with k+m distinct blocks, in
  // order.
  std::vector<Stripe> Add(Code of_site, NodeId node, const AppendBlocks& append);
  // Whether k+m of its holders have confirmed all of it, or are rebuilt ones.
  // `on_disk` gives the synced length of a copy, since a power cut may have swallowed the answer.
  bool IsRightlySealed(const Extent& extent, const std::function<uint64_t(const Holder&)>& on_disk);

 private:
  // The blocks of stripes that too few holders have confirmed, by extent and offset.
  std::map<std::pair<CopyId, uint64_t>, std::map<NodeId, Bytes>> partial_;
  std::map<std::pair<CopyId, NodeId>, uint64_t> lengths_;
};

// The stripe at the start of these copies, given in any order. Empty unless k+m distinct blocks are
// there.
std::optional<Stripe> DecodeFullWidth(Code code, const StripeId& id,
                                      std::span<const BytesView> copies);

}  // namespace harbor::simulate
