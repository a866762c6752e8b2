#include "config/tls_folder.h"

#include <openssl/pem.h>

#include <algorithm>

#include "system/certificates.h"
#include "system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

KeyPairFiles PairAt(const Config& config, const std::string& stem) {
  return {config.tls_dir / (stem + ".crt"), config.tls_dir / (stem + ".key")};
}

TlsFiles TlsFilesAt(const Config& config, const std::string& stem) {
  const KeyPairFiles pair = PairAt(config, stem);
  return {.certificate = pair.certificate,
          .key = pair.key,
          .authority = PairAt(config, "ca").certificate,
          .peers_folder = config.tls_dir / "peers"};
}

bool HoldsCertificate(const Bytes& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(pem.data(), pem.size()),
                                                        BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
  return certificate != nullptr;
}

}  // namespace

TlsFiles AdminTlsFiles(const Config& config) { return TlsFilesAt(config, "admin"); }

TlsFiles MemberTlsFiles(const Config& config, const std::string& name) {
  return TlsFilesAt(config, "members/" + name);
}

void CreateClusterAuthority(const Config& config) {
  CreateAuthority(config.name(), PairAt(config, "ca"));
}

void IssueAdminCertificate(const Config& config, int days) {
  IssueCertificate(PairAt(config, "ca"),
                   {.use = CertificateUse::kAdmin, .name = "admin", .days = days},
                   PairAt(config, "admin"));
}

void IssueMemberCertificate(const Config& config, const std::string& name, int days) {
  const bool is_etcd = std::ranges::count(config.etcd, name, &EtcdMember::name) > 0;
  CertificateRequest request{.use = is_etcd ? CertificateUse::kEtcd : CertificateUse::kNode,
                             .name = name,
                             .hosts = {is_etcd ? config.Etcd(name).host : config.Node(name).host},
                             .days = days};
  IssueCertificate(PairAt(config, "ca"), request, PairAt(config, "members/" + name));
}

void IssueAllCertificates(const Config& config, int days) {
  IssueAdminCertificate(config, days);
  for (const EtcdMember& member : config.etcd) {
    IssueMemberCertificate(config, member.name, days);
  }
  for (const NodeConfig& node : config.nodes) {
    IssueMemberCertificate(config, node.name, days);
  }
}

void TrustPeer(const Config& config, const std::string& peer, const fs::path& authority) {
  const Bytes pem = ReadWholeFile(authority);
  if (!HoldsCertificate(pem)) {
    Fail(Fault::kInvalid, "{} is not a PEM certificate; give the peer's ca.crt", authority.string());
  }
  if (pem == ReadWholeFile(PairAt(config, "ca").certificate)) {
    Fail(Fault::kInvalid, "{} is this cluster's own authority", authority.string());
  }
  fs::create_directories(config.tls_dir / "peers");
  WriteWholeFile(PairAt(config, "peers/" + peer).certificate, pem);
}

void TrustEachOther(const Config& one, const Config& other) {
  TrustPeer(one, other.name(), PairAt(other, "ca").certificate);
  TrustPeer(other, one.name(), PairAt(one, "ca").certificate);
}

}  // namespace harbor
