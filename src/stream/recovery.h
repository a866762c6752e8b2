#pragma once

#include "stream/extent_reader.h"

namespace harbor {

// Told which holders a takeover is waiting for. With none, only a disk that comes back can help.
using WaitReport = std::function<void(std::vector<NodeId>)>;

enum class ExtentEnd : uint8_t {
  kUnknown,   // Its recorded length is only a floor.
  kRecorded,  // An earlier takeover ended it at its recorded length.
};

// Fences an extent whose writer is gone, and yields the stripes that count. These include every
// committed one; the last may be stored at less than full width. Waits for as long as it cannot
// tell. Throws kFenced. model/takeover.pml checks the rule.
Task<std::vector<Stripe>> RecoverExtent(Cluster& cluster, Epoch epoch, Extent extent, ExtentEnd end,
                                        WaitReport waiting);

// All that a node has of a copy, which may be nothing.
Task<Bytes> ReadWholeCopy(Network& network, Callee node, CopyId copy);

// Makes `extent` end after these stripes, which start at its beginning.
void EndExtentAfter(Extent& extent, std::span<const Stripe> stripes);

}  // namespace harbor
