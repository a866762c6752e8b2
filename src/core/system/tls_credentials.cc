#include "core/system/tls_credentials.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/ssl/context.hpp>
#include <map>
#include <utility>

#include "core/base/error.h"
#include "core/system/file_stamp.h"
#include "core/system/openssl.h"
#include "core/system/peer_right.h"
#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;
namespace ssl = boost::asio::ssl;

std::vector<fs::path> PeerFiles(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    const fs::path extension = entry->path().extension();
    if (extension == ".crt" || extension == ".pem") paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    Fail(Fault::kIo, "cannot list {}: {}", folder.string(), error.message());
  }
  std::ranges::sort(paths);
  return paths;
}

// Differs whenever any of the files does.
std::string StampOf(const std::vector<fs::path>& paths) {
  std::string stamp;
  for (const fs::path& path : paths) {
    stamp += FileStamp(path);
  }
  return stamp;
}

std::string StampOf(const TlsFiles& files) {
  return StampOf(PeerFiles(files.peers_folder)) +
         StampOf(std::vector{files.certificate, files.key, files.authority});
}

bool Contains(const std::vector<CertificatePtr>& roots, const X509* root) {
  return std::ranges::any_of(roots,
                             [&](const auto& one) { return X509_cmp(one.get(), root) == 0; });
}

// OpenSSL checks the dates of a whole chain, its root's too.
WallMs FirstExpiry(const STACK_OF(X509) * chain) {
  WallMs first = std::numeric_limits<WallMs>::max();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &time);
    first = std::min(first, WallMs{timegm(&time)} * 1000);
  }
  return first;
}

}  // namespace

struct TlsCredentials::Loaded {
  explicit Loaded(const TlsFiles& files)
      : chain(ReadCertificates(files.certificate)),
        key(ReadKey(files.key)),
        own_roots(ReadCertificates(files.authority)) {
    RequireOpenSsl(
        X509_check_private_key(chain.front().get(), key.get()),
        fmt::format("use the key {} with {}", files.key.string(), files.certificate.string()));
    LoadPeers(files);
    expiry_ms = CheckOwnCertificate(files);
  }

  void LoadPeers(const TlsFiles& files) {
    const std::vector<fs::path> paths = PeerFiles(files.peers_folder);
    peers_stamp = StampOf(paths);
    peer_roots.clear();
    receiver_roots.clear();
    receivers.clear();
    roots_by_name.clear();
    for (const fs::path& path : paths) {
      AddPeer(path);
    }
    mutual = NewMutualContext();
  }

  // One bad file must not cut off the other peers.
  void AddPeer(const fs::path& path) {
    try {
      const bool only_receives = OnlyReceives(RightIn(ReadWholeFile(path)));
      std::vector<CertificatePtr> named = ReadCertificates(path);
      std::ranges::move(named, std::back_inserter(roots_by_name[path.stem()]));
      if (only_receives) receivers.push_back(path.stem());
      std::ranges::move(ReadCertificates(path),
                        std::back_inserter(only_receives ? receiver_roots : peer_roots));
    } catch (const Error& error) {
      spdlog::warn("ignoring a peer's authority: {}", error.what());
    }
  }

  // Refuses a certificate that every other node would refuse. Returns when they will begin to.
  WallMs CheckOwnCertificate(const TlsFiles& files) const {
    SSL_CTX* context = mutual->native_handle();
    STACK_OF(X509)* intermediates = nullptr;
    SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
    const std::unique_ptr<X509_STORE_CTX, CallFree<X509_STORE_CTX_free>> check(
        X509_STORE_CTX_new());
    X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), chain.front().get(),
                        intermediates);
    const char* problem = "it belongs to a peer cluster";
    if (X509_verify_cert(check.get()) == 1) {
      const auto* verified = X509_STORE_CTX_get0_chain(check.get());
      if (Contains(own_roots, sk_X509_value(verified, sk_X509_num(verified) - 1)))
        return FirstExpiry(verified);
    } else {
      problem = X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
    }
    // A machine may boot before its clock is set.
    const bool early = X509_STORE_CTX_get_error(check.get()) == X509_V_ERR_CERT_NOT_YET_VALID;
    Fail(early ? Fault::kUnavailable : Fault::kInvalid,
         "the certificate {} is not valid under the authority {}: {}", files.certificate.string(),
         files.authority.string(), problem);
  }

  Context NewContext(int lowest_version) const {
    auto made = std::make_shared<ssl::context>(ssl::context::tls);
    SSL_CTX* context = made->native_handle();
    RequireOpenSsl(SSL_CTX_use_certificate(context, chain.front().get()) &&
                       SSL_CTX_use_PrivateKey(context, key.get()),
                   "use the certificate");
    for (size_t index = 1; index < chain.size(); ++index) {
      RequireOpenSsl(SSL_CTX_add1_chain_cert(context, chain[index].get()), "use the certificate");
    }
    SSL_CTX_set_min_proto_version(context, lowest_version);
    // The default list can lead to a curve that triples the cost of a handshake.
    SSL_CTX_set1_groups_list(context, "X25519:P-256");
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
    // A resumed session would skip the check of the certificate.
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_num_tickets(context, 0);
    return made;
  }

  Context NewMutualContext() const {
    Context made = NewContext(TLS1_3_VERSION);
    SSL_CTX* context = made->native_handle();
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    for (const auto* roots : {&own_roots, &peer_roots, &receiver_roots}) {
      for (const CertificatePtr& root : *roots) {
        RequireOpenSsl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), root.get()),
                       "trust an authority");
      }
    }
    return made;
  }

  Context NewServerContext() const {
    Context made = NewContext(TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(made->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
    return made;
  }

  std::vector<CertificatePtr> chain;
  KeyPtr key;
  std::vector<CertificatePtr> own_roots;
  std::vector<CertificatePtr> peer_roots;
  std::vector<CertificatePtr> receiver_roots;
  std::vector<std::string> receivers;
  std::map<std::string, std::vector<CertificatePtr>, std::less<>> roots_by_name;
  std::string peers_stamp;
  WallMs expiry_ms = 0;
  Context mutual;
  Context server;  // Made when first needed.
};

TlsCredentials::TlsCredentials(TlsFiles files)
    : files_(std::move(files)),
      stamp_(StampOf(files_)),
      loaded_(std::make_unique<Loaded>(files_)) {}

TlsCredentials::~TlsCredentials() = default;

uint64_t TlsCredentials::Refresh() {
  try {
    std::string stamp = StampOf(files_);
    if (stamp == stamp_) return version_;
    stamp_ = std::move(stamp);
    // By themselves first, so that an unusable file of its own cannot keep a peer trusted.
    if (StampOf(PeerFiles(files_.peers_folder)) != loaded_->peers_stamp) {
      loaded_->LoadPeers(files_);
      ++version_;
    }
    loaded_ = std::make_unique<Loaded>(files_);
    ++version_;
    problem_.clear();
    spdlog::info("loaded the changed certificate files");
  } catch (const Error& error) {
    if (std::exchange(problem_, error.what()) != error.what()) {
      spdlog::warn("keeping the certificates loaded before: {}", problem_);
    }
    // The system's errors, such as a lack of descriptors, can pass with no change to the files.
    if (error.fault() == Fault::kIo) stamp_.clear();
  }
  return version_;
}

TlsCredentials::Context TlsCredentials::ServerContext() {
  Refresh();
  if (!loaded_->server) loaded_->server = loaded_->NewServerContext();
  return loaded_->server;
}

TlsCredentials::Context TlsCredentials::MutualContext() {
  Refresh();
  return loaded_->mutual;
}

TlsCredentials::Trust TlsCredentials::TrustIn(const X509* root) const {
  if (Contains(loaded_->own_roots, root)) return Trust::kOwnCluster;
  if (Contains(loaded_->peer_roots, root)) return Trust::kPeerCluster;
  return Contains(loaded_->receiver_roots, root) ? Trust::kReceiver : Trust::kNone;
}

bool TlsCredentials::IsReceiver(std::string_view cluster) const {
  return std::ranges::count(loaded_->receivers, cluster) > 0;
}

Signer TlsCredentials::SignerOf(const X509* root) const {
  Signer signer{TrustIn(root)};
  for (const auto& [name, roots] : loaded_->roots_by_name) {
    signer.is_of[name] = Contains(roots, root);
  }
  return signer;
}

WallMs TlsCredentials::Expiry() const { return loaded_->expiry_ms; }

}  // namespace harbor
