#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace harbor {

// The PEM files of a certificate and its private key.
struct KeyPairFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

enum class CertificateUse {
  kNode,   // Accepts and makes connections.
  kAdmin,  // Only makes connections.
  kEtcd,   // Accepts and makes connections: members call each other, and the gateway calls itself.
};

struct CertificateRequest {
  CertificateUse use = CertificateUse::kNode;
  std::string name;
  // The host names and IP addresses at which the holder is reached.
  std::vector<std::string> hosts;
  int days = 5 * 365;
};

// Both functions make an ECDSA P-256 key, write it with mode 0600, and create missing folders.

// Creates a cluster's certificate authority. Throws kRefused rather than replace one.
void CreateAuthority(const std::string& cluster, const KeyPairFiles& out);

// Replaces `out` if it exists. The authority's certificate file may be a bundle: the certificate
// that matches the key signs.
void IssueCertificate(const KeyPairFiles& authority, const CertificateRequest& request,
                      const KeyPairFiles& out);

struct CertificateHolder {
  std::string name;
  std::string serial;  // In hex, as `openssl x509 -serial` prints it.
};

CertificateHolder HolderOf(const std::filesystem::path& certificate);

}  // namespace harbor
