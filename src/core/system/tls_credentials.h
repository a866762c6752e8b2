#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "core/base/types.h"
#include "core/runtime/trust.h"

struct x509_st;
namespace boost::asio::ssl {
class context;
}

namespace harbor {

struct TlsFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
  // The cluster's own authority, or several while one replaces another.
  std::filesystem::path authority;
  // Optional, and need not exist. Its *.crt and *.pem files are the authorities of peer clusters.
  std::filesystem::path peers_folder;
};

// A process's certificate, and whom it trusts. The files are read again when they change; if the
// new ones are unusable, it logs why and keeps the old. Belongs to one loop.
class TlsCredentials {
 public:
  using Trust = harbor::Trust;
  using Context = std::shared_ptr<boost::asio::ssl::context>;

  // Throws kInvalid or kNotFound, naming the file.
  explicit TlsCredentials(TlsFiles files);
  ~TlsCredentials();

  // For the client and HTTP ports: TLS 1.2 or later, and no client certificate. Ask again for each
  // connection.
  Context ServerContext();
  // TLS 1.3, with a certificate required of the other side. For either end of a connection.
  Context MutualContext();

  // What a chain that was verified up to `root` is trusted for now.
  Trust TrustIn(const x509_st* root) const;
  // Whether the peer's file of that name says that it only receives. See peer_right.h.
  bool IsReceiver(std::string_view cluster) const;
  // A cluster is known by the name of its file among the peers.
  Signer SignerOf(const x509_st* root) const;
  // When this process's certificate expires, or one that it rests on.
  WallMs Expiry() const;
  // Reads the files again if they have changed. Returns a number that grows when they have.
  uint64_t Refresh();

 private:
  struct Loaded;

  const TlsFiles files_;
  std::string stamp_;
  std::string problem_;  // The last one logged.
  uint64_t version_ = 0;
  std::unique_ptr<Loaded> loaded_;
};

}  // namespace harbor
