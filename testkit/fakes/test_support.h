#pragma once

// For tests of the real system: a scratch folder, certificates, and waiting.

#include <gtest/gtest.h>

#include "core/runtime/signal.h"
#include "core/system/certificates.h"
#include "core/system/tls_credentials.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = testing::TempDir() + "harbor-XXXXXX";
    HARBOR_CHECK(mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// A cluster's authority and peers folder.
class TestAuthority {
 public:
  explicit TestAuthority(const std::string& name = "cluster") { CreateAuthority(name, files()); }

  KeyPairFiles files() const { return {folder_ / "ca.crt", folder_ / "ca.key"}; }
  std::filesystem::path peer_file() const { return folder_ / "peers/peer.crt"; }

  TlsFiles Issue(const std::string& name, CertificateUse use = CertificateUse::kNode,
                 std::vector<std::string> hosts = {"127.0.0.1", "localhost"}) const {
    const KeyPairFiles out{folder_ / (name + ".crt"), folder_ / (name + ".key")};
    IssueCertificate(files(), {use, name, std::move(hosts)}, out);
    return {out.certificate, out.key, files().certificate, folder_ / "peers"};
  }

  void TrustAsPeer(const TestAuthority& other) const {
    std::filesystem::create_directories(peer_file().parent_path());
    std::filesystem::copy_file(other.files().certificate, peer_file());
  }

 private:
  ScratchFolder folder_;
};

// Throws if the condition does not come true in a long time.
inline Task<> Until(std::function<bool()> condition, Duration every = 2ms) {
  const Instant deadline = Now() + 60s;
  while (!condition()) {
    if (Now() > deadline) Fail(Fault::kTimeout, "the condition never came true");
    co_await Sleep(every);
  }
}

}  // namespace harbor
