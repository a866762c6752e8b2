#include "cli/objects/sha256.h"

#include <openssl/evp.h>

#include "core/base/error.h"

namespace harbor {

Bytes Sha256(BytesView bytes) {
  Bytes sum(kSha256Bytes, '\0');
  auto* out = reinterpret_cast<unsigned char*>(sum.data());
  HARBOR_CHECK(EVP_Digest(bytes.data(), bytes.size(), out, nullptr, EVP_sha256(), nullptr) == 1);
  return sum;
}

}  // namespace harbor
