#include "log/format/landed_ends.h"

#include "core/cipher/keyring.h"

namespace harbor {

void SetLanded(const StripeKeys& keys, Pointer::Ends& ends, std::vector<Chunk> chunks) {
  if (keys.ring().in_use() == KeyId{}) {
    ends.landed = std::move(chunks);
  } else {
    ends.sealed_landed = PackStripe(keys, LogStripe{.chunks = std::move(chunks)}).bytes();
  }
}

std::optional<std::vector<Chunk>> LandedOf(const StripeKeys& keys, const Pointer::Ends& ends) {
  if (!ends.sealed_landed) return ends.landed;
  return UnpackStripe<LogStripe>(keys, {.payload = *ends.sealed_landed}).chunks;
}

}  // namespace harbor
