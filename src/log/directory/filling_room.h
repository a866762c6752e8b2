#pragma once

#include "cluster/members/records/view.h"
#include "log/directory/node_share.h"

namespace harbor {

// A backlog could take the whole reserve before all nodes had heard that the disks are full, and
// then no compaction would fit. So a standby takes less at a time as the room goes.
//
// This is how many bytes each of `writers` could store before this node's disk, which stands for
// all, had only half of its reserve left. It is never less than on a disk that has just filled.
inline uint64_t FillingRoom(const NodeShare& node, const View& view, size_t writers) {
  constexpr uint64_t kEndless = uint64_t{1} << 50;
  const uint64_t reserve = node.disk_reserve();
  const uint64_t free = std::min(std::max(node.disk_free(), reserve) - reserve / 2, kEndless);
  // A disk takes one block of a stripe, and has a part in about so many writers' stripes.
  const Code code = view.settings.code;
  return free * code.k / std::min<size_t>(code.width(), writers);
}

}  // namespace harbor
