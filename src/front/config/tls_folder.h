#pragma once

// A cluster's TLS folder:
//   ca.crt, ca.key            its authority; only the operator needs the key
//   admin.crt, admin.key      for the harbor command
//   operators/NAME.crt, .key  the same, for one named operator
//   members/NAME.crt, .key    for one node or etcd member
//   peers/CLUSTER.crt         the authorities of the clusters that it ships to or from

#include "core/system/peer_right.h"
#include "core/system/tls_credentials.h"
#include "front/config/config.h"

namespace harbor {

// Those of the operator whom HARBOR_OPERATOR names, if that is set.
TlsFiles AdminTlsFiles(const Config& config);
TlsFiles MemberTlsFiles(const Config& config, const std::string& name);

constexpr int kCertificateDays = 2 * 365;

// Throws kRefused if the folder has an authority.
void CreateClusterAuthority(const Config& config);
bool HasClusterAuthority(const Config& config);
void RemoveClusterAuthority(const Config& config);
// These make a new key each time, and replace any earlier one.
void IssueAdminCertificate(const Config& config, int days = kCertificateDays);
void IssueOperatorCertificate(const Config& config, const std::string& name, int days);
void IssueMemberCertificate(const Config& config, const std::string& name,
                            int days = kCertificateDays);
// For the command, and every named operator, node and etcd member.
void IssueAllCertificates(const Config& config, int days = kCertificateDays);

// Lets the cluster `peer`, whose authority is in the file `authority`, ship to and from this one.
// One that was trusted before keeps its right.
void TrustPeer(const Config& config, const std::string& peer,
               const std::filesystem::path& authority);
void TrustEachOther(const Config& one, const Config& other);
// Nothing if it is not trusted.
std::optional<PeerRight> RightOf(const Config& config, const std::string& peer);
void SetRight(const Config& config, const std::string& peer, PeerRight right);
// The names in `peers/`, in order, but for a witness's.
std::vector<std::string> TrustedClusters(const Config& config);

// Writes `folder`/cluster.toml, and a TLS folder with only what the processes on `host` need.
void ExportForHost(const Config& config, const std::string& host,
                   const std::filesystem::path& folder);

}  // namespace harbor
