#pragma once

#include <span>

#include "core/runtime/task.h"
#include "log/format/chunk.h"

namespace harbor {

// A batch is committed by one of two paths. The usual one, for a small batch of a log that takes
// writes, is this: a stripe of a landing stream, shared with other logs. The other is a stripe of
// the log's own, which takes any batch and needs no stream. LogEntries::Append tries them in that
// order, and OwnGrant implements this one.
class LandingPath {
 public:
  enum class Outcome : uint8_t {
    kLanded,       // A stream has committed it, under a grant that the log's directory names.
    kDeclined,     // Nothing was sent.
    kUnconfirmed,  // It was sent, and a stream may have committed it, or may still.
  };

  // The batch follows the log's end, and outlives the call. One call at a time. After kUnconfirmed
  // an heir may find the batch, so this owner must commit the very same entries or close the log.
  virtual Task<Outcome> Offer(std::span<const Unpacked> batch) = 0;

 protected:
  ~LandingPath() = default;
};

}  // namespace harbor
