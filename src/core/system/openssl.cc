#include "core/system/openssl.h"

#include <openssl/err.h>

#include "core/base/error.h"
#include "core/system/posix_disk.h"

namespace harbor {

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown TLS error";
}

void RequireOpenSsl(bool succeeded, std::string_view action) {
  if (!succeeded) Fail(Fault::kInvalid, "cannot {}: {}", action, TakeOpenSslError());
}

std::vector<CertificatePtr> ReadCertificates(const std::filesystem::path& path) {
  const Bytes text = ReadWholeFile(path);
  const BioPtr input(BIO_new_mem_buf(text.data(), text.size()));
  std::vector<CertificatePtr> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool reached_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  RequireOpenSsl(reached_end && !certificates.empty(),
                 "read PEM certificates from " + path.string());
  ERR_clear_error();
  return certificates;
}

std::string PemOf(const std::vector<CertificatePtr>& certificates) {
  const BioPtr output(BIO_new(BIO_s_mem()));
  for (const CertificatePtr& certificate : certificates) {
    RequireOpenSsl(PEM_write_bio_X509(output.get(), certificate.get()), "write a certificate");
  }
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

KeyPtr ReadKey(const std::filesystem::path& path) {
  const Bytes text = ReadWholeFile(path);
  const BioPtr input(BIO_new_mem_buf(text.data(), text.size()));
  char no_password[] = "";  // Without one, OpenSSL would ask on the terminal.
  KeyPtr key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, no_password));
  RequireOpenSsl(key != nullptr, "read an unencrypted PEM key from " + path.string());
  return key;
}

}  // namespace harbor
