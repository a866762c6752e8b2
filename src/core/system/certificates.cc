#include "core/system/certificates.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "core/system/openssl.h"
#include "core/system/posix_disk.h"

namespace harbor {
namespace {

constexpr int kAuthorityDays = 20 * 365;
// Certificates start in the past, so that a machine whose clock is behind accepts them.
constexpr int kBackdatedDays = 1;
constexpr size_t kLongestCommonName = 64;

struct KeyPair {
  CertificatePtr certificate;
  KeyPtr key;
};

uint64_t RandomSerial() {
  uint64_t serial = 0;
  RequireOpenSsl(RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial) == 1,
                 "draw a serial number");
  return serial;
}

void AddToSubject(X509* certificate, const char* field, std::string_view text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  RequireOpenSsl(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field,
                                            MBSTRING_UTF8, bytes, text.size(), -1, 0),
                 fmt::format("name a certificate \"{}\"", text));
}

KeyPair NewKeyPair(std::string_view unit, std::string_view name, int days) {
  KeyPair pair{CertificatePtr(X509_new()), KeyPtr(EVP_EC_gen("P-256"))};
  X509* certificate = pair.certificate.get();
  RequireOpenSsl(
      pair.key && X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), RandomSerial()) &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
          X509_set_pubkey(certificate, pair.key.get()),
      "make a certificate");
  AddToSubject(certificate, "O", "Harbor");
  AddToSubject(certificate, "OU", unit);
  AddToSubject(certificate, "CN", name.substr(0, kLongestCommonName));
  return pair;
}

void AddExtension(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, CallFree<X509_EXTENSION_free>> extension(
      X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
  RequireOpenSsl(extension && X509_add_ext(certificate, extension.get(), -1),
                 fmt::format("put \"{}\" in a certificate", value));
}

std::string AlternativeName(const std::string& host) {
  if (ASN1_OCTET_STRING* address = a2i_IPADDRESS(host.c_str())) {
    ASN1_OCTET_STRING_free(address);
    return "IP:" + host;
  }
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) || letter == '-' || letter == '.' || letter == '_';
  };
  if (host.empty() || !std::ranges::all_of(host, allowed)) {
    Fail(Fault::kInvalid, "\"{}\" is neither a host name nor an IP address", host);
  }
  return "DNS:" + host;
}

void SignAndWrite(const KeyPair& pair, X509* issuer, EVP_PKEY* issuer_key,
                  const KeyPairFiles& out) {
  X509* certificate = pair.certificate.get();
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  AddExtension(certificate, issuer, NID_subject_key_identifier, "hash");
  if (issuer != certificate) {
    AddExtension(certificate, issuer, NID_authority_key_identifier, "keyid");
  }
  RequireOpenSsl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate");

  const BioPtr text(BIO_new(BIO_s_mem()));
  const auto save = [&](bool encoded, const std::filesystem::path& path, mode_t mode) {
    RequireOpenSsl(encoded, "encode " + path.string());
    char* data = nullptr;
    const size_t size = BIO_get_mem_data(text.get(), &data);
    WriteWholeFile(path, {data, size}, mode);
    BIO_reset(text.get());
  };
  save(PEM_write_bio_PrivateKey(text.get(), pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr),
       out.key, 0600);
  save(PEM_write_bio_X509(text.get(), certificate), out.certificate, 0644);
}

KeyPair ReadAuthority(const KeyPairFiles& files) {
  KeyPtr key = ReadKey(files.key);
  for (CertificatePtr& certificate : ReadCertificates(files.certificate)) {
    const bool matches = X509_check_private_key(certificate.get(), key.get());
    ERR_clear_error();
    if (matches && X509_check_ca(certificate.get())) {
      return {std::move(certificate), std::move(key)};
    }
  }
  Fail(Fault::kInvalid, "no authority in {} has the key {}", files.certificate.string(),
       files.key.string());
}

}  // namespace

void CreateAuthority(const std::string& cluster, const KeyPairFiles& out) {
  for (const auto& path : {out.certificate, out.key}) {
    std::error_code ignored;
    if (std::filesystem::exists(path, ignored)) {
      Fail(Fault::kRefused, "{} exists; an authority is never overwritten", path.string());
    }
  }
  // The random part tells apart the authorities of clusters with one name.
  const std::string unit = fmt::format("authority {:016x}", RandomSerial());
  const KeyPair pair = NewKeyPair(unit, cluster, kAuthorityDays);
  X509* certificate = pair.certificate.get();
  AddExtension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  SignAndWrite(pair, certificate, pair.key.get(), out);
}

void IssueCertificate(const KeyPairFiles& authority, const CertificateRequest& request,
                      const KeyPairFiles& out) {
  constexpr const char* kUnits[] = {"node", "admin", "etcd"};
  const KeyPair signer = ReadAuthority(authority);
  const KeyPair pair =
      NewKeyPair(kUnits[static_cast<int>(request.use)], request.name, request.days);
  const auto extend = [&](int id, const std::string& value) {
    AddExtension(pair.certificate.get(), signer.certificate.get(), id, value);
  };
  extend(NID_basic_constraints, "critical,CA:FALSE");
  extend(NID_key_usage, "critical,digitalSignature");
  extend(NID_ext_key_usage,
         request.use == CertificateUse::kAdmin ? "clientAuth" : "serverAuth,clientAuth");
  std::vector<std::string> names;
  std::ranges::transform(request.hosts, std::back_inserter(names), AlternativeName);
  if (!names.empty()) extend(NID_subject_alt_name, fmt::format("{}", fmt::join(names, ",")));
  SignAndWrite(pair, signer.certificate.get(), signer.key.get(), out);
}

CertificateHolder HolderOf(const std::filesystem::path& certificate) {
  const std::vector<CertificatePtr> chain = ReadCertificates(certificate);
  std::array<char, kLongestCommonName + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(chain.at(0).get()), NID_commonName, name.data(),
                            name.size());
  const ASN1_INTEGER* serial = X509_get0_serialNumber(chain[0].get());
  const uint8_t* digits = ASN1_STRING_get0_data(serial);
  return {name.data(),
          fmt::format("{:02X}", fmt::join(digits, digits + ASN1_STRING_length(serial), ""))};
}

}  // namespace harbor
