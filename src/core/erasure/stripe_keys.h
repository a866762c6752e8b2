#pragma once

#include "core/base/types.h"

namespace harbor {

// The payload of a log or directory stripe, in the form in which it is coded and stored. Only
// StripeKeys makes one, and an ExtentWriter takes nothing else, so no commit path can bypass the
// keys. An empty one is a trailer.
class StoredPayload {
 public:
  StoredPayload() = default;

  const Bytes& bytes() const& { return bytes_; }
  Bytes bytes() && { return std::move(bytes_); }

 private:
  friend class StripeKeys;
  explicit StoredPayload(Bytes bytes) : bytes_(std::move(bytes)) {}

  Bytes bytes_;
};

// What a cluster applies to a payload before coding, and after decoding. It has no keys, so
// payloads are stored as they are. It is cheap to copy, and a copy may go to another thread.
class StripeKeys {
 public:
  StoredPayload Wrap(Bytes payload) const { return StoredPayload(std::move(payload)); }
  BytesView Unwrap(BytesView stored) const { return stored; }
};

}  // namespace harbor
