#include "front/server/etcd_member.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cstring>

#include "cluster/etcd/etcd_flags.h"
#include "core/system/asio_loop.h"
#include "core/system/openssl.h"
#include "core/system/posix_disk.h"
#include "front/config/etcd_key_pair.h"
#include "front/config/tls_folder.h"
#include "front/server/etcd_folder.h"
#include "front/server/etcd_joining.h"
#include "front/server/etcd_seal.h"
#include "front/server/listeners.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

// etcd skips certificates that OpenSSL reads, such as one behind a byte-order mark. So it gets a
// copy of the authorities, which it reads only at its start. It rereads its own pair as that
// changes.
TlsFiles PrepareTlsFiles(const Config& config, const EtcdMember& self) {
  TlsFiles files = MemberTlsFiles(config, self.name);
  const fs::path copy = self.data_dir / "member/authorities.crt";
  WriteWholeFile(copy, PemOf(ReadCertificates(files.authority)));
  files.authority = copy;
  return files;
}

// etcd would call its other members through a proxy. It also takes ETCD_* as flags, which can clash
// with Harbor's or turn its syncs off.
void RemoveVariablesThatSteerEtcd() {
  std::vector<std::string> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    names.emplace_back(*variable, std::strcspn(*variable, "="));
  }
  for (const std::string& name : names) {
    const bool is_flag = name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH";
    if (is_flag) spdlog::warn("{} is ignored, since Harbor sets etcd's options", name);
    if (is_flag || boost::iends_with(name, "_proxy")) unsetenv(name.c_str());
  }
}

std::vector<std::string> MemberFlags(const Config& config, const EtcdMember& self,
                                     const EtcdEntry& entry, const TlsFiles& tls) {
  std::vector<std::string> members;
  for (const auto& [name, url] : entry.peer_urls) {
    members.push_back(fmt::format("{}={}", name, url));
  }
  const std::string ip = ListenIp(config, self.host);
  std::vector<std::string> flags = {
      "--name=" + entry.name,
      "--data-dir=" + self.data_dir.string(),
      "--listen-client-urls=" + EtcdUrl(JoinAddress(ip, self.port)),
      // The mark tells nodes that this member has restarted. See EtcdRuns.
      fmt::format("--advertise-client-urls={}#run-{:016x}", EtcdUrl(self.address()), Random()),
      "--listen-peer-urls=" + EtcdUrl(JoinAddress(ip, self.peer_port)),
      "--initial-advertise-peer-urls=" + EtcdUrl(self.peer_address()),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", entry.token ? "new" : "existing"),
      "--auto-compaction-mode=periodic",
      // A member first compacts when it has run this long, and keeps up to twice as much.
      "--auto-compaction-retention=2m",
      "--log-level=warn",
  };
  if (entry.token) flags.push_back("--initial-cluster-token=" + *entry.token);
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

void RunEtcdMember(AsioLoop& loop, const Config& config, const std::string& name) {
  const EtcdMember& self = config.Etcd(name);
  CheckEtcdKeyPair(config, name);
  RequireFreePorts(config, self);
  RemoveVariablesThatSteerEtcd();
  std::string program = EtcdProgram();
  std::vector<std::string> flags = EtcdFlagsFor(program);
  fs::create_directories(self.data_dir);
  fs::permissions(self.data_dir, fs::perms::owner_all);
  if (IsEtcdDataACopy(self)) {
    spdlog::warn(
        "{}'s data is a copy or a backup, which may lack commits, so it is set aside as "
        "member.old. If that is so on most members, stop and empty all members, start them, and "
        "run 'harbor recover'",
        name);
    SetCopiedEtcdDataAside(self);
  }
  const EtcdEntry entry = loop.Run(PrepareToJoinEtcd(loop, config, self));

  ForgetBacking(self);
  KeepEtcdDataSealed(self);
  const TlsFiles tls = PrepareTlsFiles(config, self);
  std::ranges::move(MemberFlags(config, self, entry, tls), std::back_inserter(flags));
  std::vector<char*> argv = {program.data()};
  for (std::string& flag : flags) {
    argv.push_back(flag.data());
  }
  argv.push_back(nullptr);
  closefrom(STDERR_FILENO + 1);  // Asio leaves its sockets open across exec.
  execvp(argv[0], argv.data());
  Fail(Fault::kIo, "cannot run {}: {}", program, std::strerror(errno));
}

}  // namespace harbor
