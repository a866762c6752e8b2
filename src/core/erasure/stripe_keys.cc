#include "core/erasure/stripe_keys.h"

#include "core/cipher/keyring.h"

namespace harbor {

StripeKeys::StripeKeys() : ring_(std::make_shared<Keyring>()) {}

StoredPayload StripeKeys::Wrap(Bytes payload) const {
  return StoredPayload(ring_->Seal(std::move(payload)));
}

BytesView StripeKeys::Unwrap(BytesView stored, Bytes& buffer) const {
  if (!SealerOf(stored)) return stored;
  buffer = ring_->Open(stored);
  return buffer;
}

}  // namespace harbor
