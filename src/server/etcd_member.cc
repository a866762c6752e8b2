#include "server/etcd_member.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/slots.h"
#include "config/tls_folder.h"
#include "etcd/etcd_gateway.h"
#include "server/listeners.h"
#include "system/asio_loop.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// etcd refuses to add a member until the others have been connected for 5 s.
constexpr Duration kRejoinPatience = 30s;

std::string Url(const Address& address) { return "https://" + address; }

std::optional<Json> FindMember(const Bytes& listing, const std::string& peer_url) {
  for (const Json& member : Json::parse(listing).value("members", Json::array())) {
    if (member.value("peerURLs", Json::array()) == Json::array({peer_url})) return member;
  }
  return std::nullopt;
}

// One try at leaving an entry for this member that has never run.
Task<> ReplaceEntry(EtcdGateway& etcd, std::string peer_url) {
  const auto entry = FindMember(
      co_await etcd.Post(EtcdGateway::Kind::kRead, "/v3/cluster/member/list", "{}"), peer_url);
  if (entry && !entry->contains("clientURLs")) co_return;
  if (entry) {
    const Json removal = {{"ID", entry->at("ID")}};
    co_await etcd.Post(EtcdGateway::Kind::kWrite, "/v3/cluster/member/remove", removal.dump());
  }
  const Json addition = {{"peerURLs", Json::array({peer_url})}};
  co_await etcd.Post(EtcdGateway::Kind::kWrite, "/v3/cluster/member/add", addition.dump());
}

// Raft forbids a member to come back having forgotten its votes, so it must join under a new id.
// Returns false if no other member answers: then the cluster is yet to form.
Task<bool> PrepareToRejoin(AsioLoop& loop, const Config& config, const EtcdMember& self) {
  std::vector<Address> others = config.EtcdAddresses();
  std::erase(others, self.address());
  if (others.empty()) co_return false;
  TlsCredentials credentials(MemberTlsFiles(config, self.name));
  EtcdGateway etcd(loop, credentials, others);
  const auto listing =
      co_await Try(etcd.Post(EtcdGateway::Kind::kRead, "/v3/cluster/member/list", "{}"));
  if (!listing.ok()) co_return false;

  const Instant deadline = Now() + kRejoinPatience;
  for (;;) {
    const auto replaced = co_await Try(ReplaceEntry(etcd, Url(self.peer_address())));
    if (replaced.ok()) co_return true;
    if (Now() > deadline) {
      Fail(Fault::kUnavailable,
           "{} has no data, and the other members cannot take it back: {}. If most members are "
           "lost, empty them all, start them, and run 'harbor recover'",
           self.name, replaced.error().what());
    }
    co_await Sleep(500ms);
  }
}

std::vector<std::string> EtcdFlags(const Config& config, const EtcdMember& self, bool rejoining) {
  std::vector<std::string> members;
  for (const EtcdMember& member : config.etcd) {
    members.push_back(member.name + "=" + Url(member.peer_address()));
  }
  const std::string ip = ListenIp(config, self.host);
  std::vector<std::string> flags = {
      "--name=" + self.name,
      "--data-dir=" + self.data_dir.string(),
      "--listen-client-urls=" + Url(JoinAddress(ip, self.port)),
      "--advertise-client-urls=" + Url(self.address()),
      "--listen-peer-urls=" + Url(JoinAddress(ip, self.peer_port)),
      "--initial-advertise-peer-urls=" + Url(self.peer_address()),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      "--initial-cluster-token=harbor-" + config.name(),
      fmt::format("--initial-cluster-state={}", rejoining ? "existing" : "new"),
      "--pre-vote",
      // A member with several addresses may call from one that its certificate does not name.
      "--experimental-peer-skip-client-san-verification",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10m",
      "--snapshot-count=10000",
      // `harbor recover` puts two records for each log, and one for each node, in one transaction.
      fmt::format("--max-txn-ops={}", 4 * kSlots),
      fmt::format("--max-request-bytes={}", 32 * kMiB),
      // Below full width a pointer holds up to 768 KiB, and past its quota etcd stays read-only.
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      // Nodes take silence on a watch to mean that the member is gone.
      "--experimental-watch-progress-notify-interval=1s",
      "--logger=zap",
      "--log-level=warn",
  };
  const TlsFiles tls = MemberTlsFiles(config, self.name);
  for (const std::string side : {"--", "--peer-"}) {
    flags.push_back(side + "client-cert-auth");
    flags.push_back(side + "trusted-ca-file=" + tls.authority.string());
    flags.push_back(side + "cert-file=" + tls.certificate.string());
    flags.push_back(side + "key-file=" + tls.key.string());
  }
  return flags;
}

// The release bundle has its own etcd beside harbor.
std::string EtcdProgram() {
  const fs::path bundled = fs::read_symlink("/proc/self/exe").parent_path() / "etcd";
  return fs::exists(bundled) ? bundled.string() : "etcd";
}

}  // namespace

bool HasEtcdData(const EtcdMember& member) { return fs::exists(member.data_dir / "member/wal"); }

void RunEtcdMember(AsioLoop& loop, const Config& config, const std::string& name, bool all_new) {
  const EtcdMember& self = config.Etcd(name);
  RequireFreePorts(config, self);
  const bool rejoining =
      !all_new && !HasEtcdData(self) && loop.Run(PrepareToRejoin(loop, config, self));
  if (rejoining) spdlog::warn("{} has no data, and joins the running members afresh", name);

  fs::create_directories(self.data_dir);
  fs::permissions(self.data_dir, fs::perms::owner_all);
  std::string program = EtcdProgram();
  std::vector<std::string> flags = EtcdFlags(config, self, rejoining);
  std::vector<char*> argv = {program.data()};
  for (std::string& flag : flags) {
    argv.push_back(flag.data());
  }
  argv.push_back(nullptr);
  execvp(argv[0], argv.data());
  Fail(Fault::kIo, "cannot run etcd (Debian's package is etcd-server): {}", std::strerror(errno));
}

}  // namespace harbor
