#pragma once

#include <memory>

#include "core/base/types.h"

namespace harbor {

class Keyring;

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

// What a cluster applies to a payload before coding, and after decoding. Payloads are stored as
// they are while the ring has no key in use. It is cheap to copy, and a copy may go to another
// thread.
class StripeKeys {
 public:
  StripeKeys();  // With an empty ring.
  explicit StripeKeys(std::shared_ptr<Keyring> ring) : ring_(std::move(ring)) {}

  Keyring& ring() const { return *ring_; }

  // These throw kRefused if a key is missing. The result points into `stored` or `buffer`.
  StoredPayload Wrap(Bytes payload) const;
  BytesView Unwrap(BytesView stored, Bytes& buffer) const;

 private:
  std::shared_ptr<Keyring> ring_;
};

}  // namespace harbor
