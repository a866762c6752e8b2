#include "front/config/tls_folder.h"

#include <openssl/pem.h>

#include <algorithm>
#include <set>

#include "core/system/certificates.h"
#include "core/system/openssl.h"
#include "core/system/posix_disk.h"
#include "front/config/key_files.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

KeyPairFiles PairAt(const Config& config, const std::string& stem) {
  return {config.tls_dir / (stem + ".crt"), config.tls_dir / (stem + ".key")};
}

fs::path PeerFile(const Config& config, const std::string& peer) {
  return PairAt(config, "peers/" + peer).certificate;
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

// Whatever their line ends, marks and comments.
bool HaveSameCertificates(const fs::path& one, const fs::path& other) {
  return PemOf(ReadCertificates(one)) == PemOf(ReadCertificates(other));
}

std::vector<std::string> CertificatesIn(const fs::path& folder) {
  std::vector<std::string> names;
  if (!fs::exists(folder)) return names;
  for (const auto& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == ".crt") names.push_back(file.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

TlsFiles AdminTlsFiles(const Config& config) {
  const char* name = std::getenv("HARBOR_OPERATOR");
  const bool is_named = name != nullptr && *name != '\0';
  return TlsFilesAt(config, is_named ? "operators/" + ParseName(name) : "admin");
}

TlsFiles MemberTlsFiles(const Config& config, const std::string& name) {
  return TlsFilesAt(config, "members/" + name);
}

void CreateClusterAuthority(const Config& config) {
  CreateAuthority(config.name(), PairAt(config, "ca"));
}

bool HasClusterAuthority(const Config& config) {
  const KeyPairFiles files = PairAt(config, "ca");
  return fs::exists(files.certificate) || fs::exists(files.key);
}

void RemoveClusterAuthority(const Config& config) {
  const KeyPairFiles files = PairAt(config, "ca");
  fs::remove(files.certificate);
  fs::remove(files.key);
}

void IssueAdminCertificate(const Config& config, int days) {
  IssueCertificate(PairAt(config, "ca"),
                   {.use = CertificateUse::kAdmin, .name = "admin", .days = days},
                   PairAt(config, "admin"));
}

void IssueOperatorCertificate(const Config& config, const std::string& name, int days) {
  IssueCertificate(PairAt(config, "ca"),
                   {.use = CertificateUse::kAdmin, .name = name, .days = days},
                   PairAt(config, "operators/" + ParseName(name)));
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
  for (const std::string& name : CertificatesIn(config.tls_dir / "operators")) {
    IssueOperatorCertificate(config, name, days);
  }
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
    Fail(Fault::kInvalid, "{} is not a PEM certificate; give the peer's ca.crt",
         authority.string());
  }
  if (HaveSameCertificates(authority, PairAt(config, "ca").certificate)) {
    Fail(Fault::kInvalid, "{} is this cluster's own authority", authority.string());
  }
  fs::create_directories(config.tls_dir / "peers");
  const Peer* listed = config.core.initial.FindPeer(peer);
  const bool is_filtered = listed != nullptr && !listed->filter.Keeps("");
  const PeerRight right =
      RightOf(config, peer).value_or(is_filtered ? PeerRight::kFiltered : PeerRight::kByDefault);
  WriteWholeFile(PeerFile(config, peer), WithRight(pem, right));
}

std::optional<PeerRight> RightOf(const Config& config, const std::string& peer) {
  const fs::path file = PeerFile(config, peer);
  if (!fs::exists(file)) return std::nullopt;
  return RightIn(ReadWholeFile(file));
}

void SetRight(const Config& config, const std::string& peer, PeerRight right) {
  const fs::path file = PeerFile(config, peer);
  WriteWholeFile(file, WithRight(ReadWholeFile(file), right));
}

void TrustEachOther(const Config& one, const Config& other) {
  TrustPeer(one, other.name(), PairAt(other, "ca").certificate);
  TrustPeer(other, one.name(), PairAt(one, "ca").certificate);
}

std::vector<std::string> TrustedClusters(const Config& config) {
  std::vector<std::string> names = CertificatesIn(config.tls_dir / "peers");
  std::erase_if(names,
                [&](const auto& name) { return RightOf(config, name) == PeerRight::kWitness; });
  return names;
}

void ExportForHost(const Config& config, const std::string& host, const fs::path& folder) {
  std::vector<std::string> names;
  for (const EtcdMember& member : config.etcd) {
    if (member.host == host) names.push_back(member.name);
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.host == host) names.push_back(node.name);
  }
  if (names.empty()) {
    Fail(Fault::kInvalid, "{} has nothing on the host '{}'", config.path.string(), host);
  }
  const fs::path tls_dir = config.tls_dir.lexically_relative(config.path.parent_path());
  if (*tls_dir.begin() == "..") {
    Fail(Fault::kInvalid, "the TLS folder must be beside or below {}", config.path.string());
  }

  const fs::path target_dir = fs::absolute(folder) / tls_dir;
  if (fs::exists(target_dir) && fs::equivalent(target_dir, config.tls_dir)) {
    Fail(Fault::kInvalid, "{} is the cluster's own folder; export to another", folder.string());
  }

  std::set<fs::path> copied;
  const auto copy = [&](const fs::path& file, mode_t mode) {
    const fs::path target = target_dir / file.lexically_relative(config.tls_dir);
    copied.insert(target);
    fs::create_directories(target.parent_path());
    WriteWholeFile(target, ReadWholeFile(file), mode);
  };
  copy(PairAt(config, "ca").certificate, 0644);
  for (const std::string& name : names) {
    copy(MemberTlsFiles(config, name).certificate, 0644);
    copy(MemberTlsFiles(config, name).key, 0600);
  }
  std::error_code no_peers;
  for (const auto& peer : fs::directory_iterator(config.tls_dir / "peers", no_peers)) {
    copy(peer.path(), 0644);
  }
  // An earlier export may hold a peer whose trust has ended, or the key of a member that has left.
  for (const char* part : {"members", "peers"}) {
    std::error_code none;
    for (const auto& entry : fs::directory_iterator(target_dir / part, none)) {
      if (!copied.contains(entry.path())) fs::remove(entry.path());
    }
  }
  if (std::ranges::count(config.nodes, host, &NodeConfig::host) > 0) ExportKeys(config, folder);
  WriteWholeFile(fs::absolute(folder) / "cluster.toml", ReadWholeFile(config.path), 0640);
}

}  // namespace harbor
