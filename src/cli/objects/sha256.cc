#include "cli/objects/sha256.h"

#include <openssl/evp.h>

#include <cstring>

#include "core/base/error.h"

namespace harbor {

Bytes Sha256(BytesView bytes) {
  Bytes sum(kSha256Bytes, '\0');
  auto* out = reinterpret_cast<unsigned char*>(sum.data());
  HARBOR_CHECK(EVP_Digest(bytes.data(), bytes.size(), out, nullptr, EVP_sha256(), nullptr) == 1);
  return sum;
}

uint64_t ShortSha256(BytesView bytes) {
  uint64_t sum = 0;
  std::memcpy(&sum, Sha256(bytes).data(), sizeof sum);
  return sum;
}

}  // namespace harbor
