#include "front/config/trust_trial.h"

#include "core/system/posix_disk.h"
#include "front/config/tls_folder.h"

namespace harbor {

TrustTrial::TrustTrial(Config one, Config other) : one_(std::move(one)), other_(std::move(other)) {
  Extend(one_, other_);
  Extend(other_, one_);
}

void TrustTrial::Extend(const Config& config, const Config& peer) {
  const TlsFiles own = AdminTlsFiles(config);
  const std::filesystem::path authority = AdminTlsFiles(peer).authority;
  const std::filesystem::path file = own.peers_folder / (peer.name() + ".crt");
  std::optional<Bytes>& before = before_[file];
  if (std::filesystem::exists(file)) before = ReadWholeFile(file);
  const Bytes pem = ReadWholeFile(authority);
  // TrustPeer refuses the cluster's own authority.
  if (!before || pem == ReadWholeFile(own.authority)) {
    TrustPeer(config, peer.name(), authority);
  } else if (before->find(pem) == Bytes::npos) {
    WriteWholeFile(file, *before + "\n" + pem);
  }
}

void TrustTrial::Confirm() const { TrustEachOther(one_, other_); }

void TrustTrial::Withdraw() const {
  for (const auto& [file, before] : before_) {
    if (before) {
      WriteWholeFile(file, *before);
    } else {
      std::filesystem::remove(file);
    }
  }
}

}  // namespace harbor
