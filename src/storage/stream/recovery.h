#pragma once

#include "storage/blocks/messages.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// Why a recovery cannot end yet.
struct RecoveryWait {
  std::vector<NodeId> unheard;
  bool hopeless = false;  // Those are all evicted, so only a disk that comes back can help.
};

// Yields true to give up a hopeless wait, and end the extent where it stops decoding.
using WaitReport = std::function<bool(const RecoveryWait&)>;

// The stripes below an extent's length must decode. That length is only a floor, unless an earlier
// takeover has recorded where the extent ends. Then no stripe past the length is read.
struct ExtentEnd {
  std::optional<uint64_t> recorded;
  bool hear_all = false;  // Ask every holder that is up, to learn all there is of the last stripe.
  // In place of `recorded`, where the stripe that ends here need not be found again.
  uint64_t at_most = UINT64_MAX;
  // Its bytes cost more than a round trip, so whole copies are read once and not from each holder.
  // Without `hear_all`, a last stripe that is safe may then seem unsure.
  bool is_long = false;
};

// What is known of the last stripe that decodes, or that lies between the length and a recorded
// end. It is safe only if the stripes that it overlaps are.
enum class LastStripe : uint8_t {
  kSafe,    // It is committed, or has blocks enough to bear m more losses.
  kUnsure,  // It may be on only k holders, and may have been acknowledged.
  kUnused,  // It lacks its trailer, so nothing has relied on it.
};

struct RecoveredExtent {
  // These include every committed one. Those of LastUnderWay may be stored at less than full width.
  std::vector<Stripe> stripes;
  // Holders that have run ever since the extent opened vouch for the end. Otherwise it is right
  // only if at most m disks have lost data.
  bool vouched = false;
  LastStripe last = LastStripe::kSafe;
  uint64_t safe_until = 0;  // If it is not safe, the stripes before this offset are all the same.
};

// Fences an extent whose writer is gone, and finds where it ends. Waits for as long as it cannot
// tell. Throws kFenced. testkit/model/takeover.pml checks the rule.
Task<RecoveredExtent> RecoverExtent(Cluster& cluster, Epoch epoch, Extent extent, ExtentEnd end,
                                    WaitReport waiting);

// All that a node has of a copy, which may be nothing.
Task<Salvaged> SalvageWholeCopy(Network& network, Callee node, CopyId copy,
                                Duration patience = CallOptions{}.timeout);
// The same, but throws kIo if any of it cannot be read.
Task<Bytes> ReadWholeCopy(Network& network, Callee node, CopyId copy);

// Makes `extent` end after these stripes, which start at its beginning.
void EndExtentAfter(Extent& extent, std::span<const Stripe> stripes);

}  // namespace harbor
