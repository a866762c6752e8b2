#pragma once

// OpenSSL 3.0 does not use the processor's vector AES instructions, and encrypts at a quarter of
// their speed. This lends it Intel's routines for AES-128-GCM, as a provider. The handshake and the
// records are still OpenSSL's, and the bytes on the wire are the same.

namespace harbor {

// OpenSSL property queries. The first prefers that cipher where the processor and the build have
// it, and serves TLS 1.3 only. The second never selects it.
const char* PreferFastCipher();
constexpr const char* kAvoidFastCipher = "provider!=harbor";

}  // namespace harbor
