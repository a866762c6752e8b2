#include "front/config/witness_folder.h"

#include "core/system/host_port.h"
#include "core/system/posix_disk.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMember = "witness";
constexpr const char* kAddressFile = "address";

// The folder is the TLS folder of a cluster of one node.
Config AsCluster(const fs::path& folder, const WitnessEntry& witness = {}) {
  Config config{.tls_dir = folder};
  config.core.initial.name = witness.name;
  if (witness.address.empty()) return config;
  config.nodes.push_back({.name = kMember, .host = ParseHostPort(witness.address).host});
  return config;
}

}  // namespace

Address WitnessAddressIn(const fs::path& folder) {
  if (!fs::exists(folder / kAddressFile)) {
    Fail(Fault::kInvalid, "{} is not a witness's folder; `harbor witness add` makes one",
         folder.string());
  }
  const Bytes text = ReadWholeFile(folder / kAddressFile);
  return ParseAddress(text.substr(0, text.find_first_of("\r\n")));
}

TlsFiles WitnessTlsFiles(const fs::path& folder) {
  return MemberTlsFiles(AsCluster(folder), kMember);
}

void WriteWitnessFolder(const fs::path& folder, const WitnessEntry& witness,
                        const Config& primary) {
  if (fs::exists(folder) && !fs::is_empty(folder) && !fs::exists(folder / kAddressFile)) {
    Fail(Fault::kInvalid, "{} holds other files; give the witness a new folder", folder.string());
  }
  const Config own = AsCluster(folder, witness);
  fs::create_directories(folder);
  WriteWholeFile(folder / kAddressFile, witness.address + "\n");
  if (!HasClusterAuthority(own)) CreateClusterAuthority(own);
  IssueMemberCertificate(own, kMember);

  const TlsFiles theirs = AdminTlsFiles(primary);
  TrustPeer(own, primary.name(), theirs.authority);
  for (const std::string& peer : TrustedClusters(primary)) {
    const std::string file = peer + ".crt";
    if (OnlyReceives(RightOf(primary, peer).value())) {
      fs::remove(WitnessTlsFiles(folder).peers_folder / file);
    } else {
      TrustPeer(own, peer, theirs.peers_folder / file);
    }
  }
}

void TrustWitness(const Config& cluster, const std::string& name, const fs::path& folder) {
  TrustPeer(cluster, name, WitnessTlsFiles(folder).authority);
  SetRight(cluster, name, PeerRight::kWitness);
}

}  // namespace harbor
