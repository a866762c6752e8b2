#include "core/base/base64.h"

#include <openssl/evp.h>

namespace harbor {

std::string ToBase64(BytesView bytes) {
  // OpenSSL ends the text with a zero, for which a string has room.
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()),
                  reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return text;
}

std::optional<Bytes> FromBase64(std::string_view text) {
  Bytes bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()),
                                   reinterpret_cast<const uint8_t*>(text.data()), text.size());
  // OpenSSL decodes the padding too, as zeros.
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=');
  if (size < padding) return std::nullopt;
  bytes.resize(size - padding);
  return bytes;
}

}  // namespace harbor
