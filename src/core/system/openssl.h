#pragma once

// Ownership, errors and PEM files for the code that calls OpenSSL.

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <vector>

namespace harbor {

template <auto kFree>
struct CallFree {
  void operator()(auto* object) const { kFree(object); }
};

using BioPtr = std::unique_ptr<BIO, CallFree<BIO_free>>;
using CertificatePtr = std::unique_ptr<X509, CallFree<X509_free>>;
using KeyPtr = std::unique_ptr<EVP_PKEY, CallFree<EVP_PKEY_free>>;
using SslPtr = std::unique_ptr<SSL, CallFree<SSL_free>>;

// Describes this thread's first OpenSSL error, and forgets them all.
std::string TakeOpenSslError();

// Throws kInvalid unless `succeeded`: "cannot <action>: <OpenSSL's reason>".
void RequireOpenSsl(bool succeeded, std::string_view action);

// These throw, naming the file. There is at least one certificate.
std::vector<CertificatePtr> ReadCertificates(const std::filesystem::path& path);
KeyPtr ReadKey(const std::filesystem::path& path);

std::string PemOf(const std::vector<CertificatePtr>& certificates);

}  // namespace harbor
