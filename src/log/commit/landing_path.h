#pragma once

#include <span>

#include "core/runtime/future.h"
#include "log/format/chunk.h"
#include "log/format/grant.h"

namespace harbor {

// A batch is committed by one of two paths. The usual one, for a small batch of a log that takes
// writes, is this: a stripe of a landing stream, shared with other logs. The other is a stripe of
// the log's own, which takes any batch and needs no stream. Committer tries them in that order, and
// OwnGrant implements this one.
class LandingPath {
 public:
  // An heir may find a batch that was sent, whatever the answer. So this owner must commit the very
  // same entries, or close the log.
  struct Sent {
    GrantId under;
    Future<bool> is_confirmed;  // By a stream, which may lack the batches before it.
  };

  // Whether a batch may be sent before the one that it follows is committed.
  virtual bool TakesBatchesAhead() const = 0;
  // The batch follows the log's end, and `bytes_before` of entries that are not committed yet. If
  // it is declined, nothing is sent. Otherwise it leaves in a later turn of the loop.
  virtual std::optional<Sent> Offer(std::span<const Unpacked> batch, size_t bytes_before) = 0;
  // Whether every heir would look for a batch that was confirmed under that grant. The answer holds
  // only until the caller suspends, so ask just before showing the batch.
  virtual bool Counts(GrantId under) const = 0;

 protected:
  ~LandingPath() = default;
};

}  // namespace harbor
