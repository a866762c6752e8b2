#include "cli/verbs/setup.h"
#include "cluster/members/placement/power_cuts.h"
#include "core/base/slots.h"
#include "core/system/posix_disk.h"
#include "front/config/print.h"
#include "front/config/tls_folder.h"
#include "front/config/tunables.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

// To do without m nodes, which whole copies can after a power cut only if they had all their
// holders.
size_t EnoughNodes(Code code) { return std::max<size_t>(code.width() + code.m, MostHolders(code)); }

constexpr const char* kAdminName = "admin";

fs::path AdminPasswordFile(const Config& config) { return config.tls_dir / "admin.password"; }

struct AdminLogin {
  std::string password;
  std::string hash;  // Sites compare hashes, which are salted, so it is shared too.
  std::string peer;  // Whose it is, if not new.
};

// Empty if the peer's folder lacks the password that its file asks of `admin`.
std::optional<AdminLogin> AdminLoginOf(const Config& peer) {
  const User* admin = FindUser(peer.clients.users, kAdminName);
  if (admin == nullptr || admin->access != Access::kAdmin) return std::nullopt;
  try {
    std::string password = ReadPassword(AdminPasswordFile(peer));
    if (!PasswordMatches(password, admin->password_hash)) return std::nullopt;
    return AdminLogin{std::move(password), admin->password_hash, peer.name()};
  } catch (const Error&) {
    return std::nullopt;
  }
}

// A peer's, so that a client still logs in once that peer is promoted.
AdminLogin ChooseAdminLogin(const std::vector<Config>& peers) {
  for (const Config& peer : peers) {
    if (std::optional<AdminLogin> login = AdminLoginOf(peer)) return std::move(*login);
  }
  const std::string password = NewPassword();
  return {password, HashPassword(password)};
}

class Init : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--name", name_, "The cluster's name; by default the file's");
    app.add_option("--role", role_, "primary or standby")->required();
    app.add_option("--code", code_, "By default 3x for a primary, and rs(10,4) for a standby");
    app.add_option("--logs", logs_, "By default the peer's number, or else one for each node")
        ->check(InRange(1U, kSlots));
    placement_.Declare(app);
    app.add_option("--etcd-hosts", etcd_hosts_, "By default three machines in different domains")
        ->delimiter(',');
    app.add_option("--data-dir", data_dir_,
                   "Where data goes on each machine; by default /var/lib/harbor, or beside the "
                   "file on loopback");
    app.add_option("--listen", listen_, "The address to bind, if not each process's own host");
    app.add_option("--peer", peer_paths_,
                   "The file of a new standby to ship to; each cluster comes to trust the other")
        ->type_name("FILE");
    app.add_flag("--secure", secure_, "TLS and a password for clients, even on loopback");
    keys_.Declare(app, app.add_flag("--encrypt", encrypt_, "Encrypt all data at rest"));
    app.add_option("--set", settings_, "A setting, such as repair.delay=5min; repeatable")
        ->type_name("KEY=VALUE");
  }

  int Run() override {
    if (fs::exists(path_)) Fail(Fault::kRefused, "{} exists already", path_);
    std::vector<Config> peers;
    for (const std::string& path : peer_paths_) {
      peers.push_back(LoadConfig(path));
    }
    Config config = Describe(peers);
    AdminLogin admin;
    if (config.client_tls) {
      admin = ChooseAdminLogin(peers);
      config.clients.users = {{kAdminName, admin.hash, Access::kAdmin}};
    }

    // Nothing is written until the file is known to be good, and the file comes last.
    ParseConfig(ConfigText(config), path_);
    if (encrypt_) {
      KeyChoices choices = keys_.Choices();
      if (choices.archive.empty() && !peers.empty())
        choices.archive = ShareArchiveKey(config, peers.front());
      config.keys = CreateKeys(config, choices);
    }
    // An authority that an unfinished run left has never been used.
    const fs::path unfinished = config.tls_dir / "unfinished";
    if (fs::exists(unfinished)) RemoveClusterAuthority(config);
    if (!HasClusterAuthority(config)) WriteWholeFile(unfinished, "");
    CreateClusterAuthority(config);
    IssueAllCertificates(config);
    for (const Config& peer : peers) {
      TrustEachOther(config, peer);
    }
    if (config.client_tls) WriteWholeFile(AdminPasswordFile(config), admin.password + "\n", 0600);
    fs::remove(unfinished);
    SaveConfig(path_, ConfigText(config));

    Report(config, admin.peer);
    return kExitSuccess;
  }

 private:
  void Report(const Config& config, const std::string& admins_peer) const {
    fmt::print("Wrote {}: {} nodes, {} logs, {}.\nCertificates are in {}.\n", path_,
               config.nodes.size(), config.core.initial.logs, CodeText(config.core.initial.code),
               config.tls_dir.string());
    if (config.client_tls) {
      fmt::print("The password of 'admin' is in {}.\n", AdminPasswordFile(config).string());
      if (!admins_peer.empty()) fmt::print("It is the same as at {}.\n", admins_peer);
    }
    if (config.keys) fmt::print("{}", WhatToKeep(config));
    placement_.ReportMachines(config);
    if (config.etcd.size() < 3) {
      fmt::print("With fewer than three etcd members, losing one stops handoffs.\n");
    }
    fmt::print("'harbor config list -c {}' shows what to run on each machine.\n", path_);
  }

  Config Describe(const std::vector<Config>& peers) const {
    Config config{.path = fs::absolute(path_).lexically_normal(), .listen_host = listen_};
    Settings& initial = config.core.initial;
    initial.name = ParseName(name_.empty() ? config.path.stem().string() : name_);
    initial.role = ParseRole(role_);
    const char* usual_code = initial.role == Role::kPrimary ? "3x" : "rs(10,4)";
    initial.code = ParseCode(code_.empty() ? usual_code : code_);

    const std::vector<Machine> machines = placement_.Machines();
    const bool local = std::ranges::all_of(machines, NamesLoopback, &Machine::host);
    const fs::path usual_data_dir = local ? config.path.parent_path() : "/var/lib/harbor";
    config.data_dir = data_dir_.empty() ? usual_data_dir : fs::path(data_dir_);
    // On other machines, a relative one is beside their copy of the file.
    if (local) config.data_dir = fs::absolute(config.data_dir).lexically_normal();
    config.tls_dir = config.path.parent_path() / (initial.name + "-tls");
    config.client_tls = secure_ || !local;
    AddEtcdMembers(config, etcd_hosts_.empty() ? ChooseEtcdHosts(machines) : etcd_hosts_,
                   placement_.BasePortFor(config));
    placement_.AddTo(config, local ? EnoughNodes(initial.code) : 0);

    initial.logs = peers.empty() ? config.nodes.size() : peers.front().core.initial.logs;
    if (logs_ != 0) initial.logs = logs_;
    for (const Config& peer : peers) {
      if (peer.core.initial.logs != initial.logs) {
        Fail(Fault::kInvalid, "peers need the same number of logs, but {} has {}, not {}",
             peer.name(), peer.core.initial.logs, initial.logs);
      }
      initial.peers.push_back(peer.AsPeer());
    }
    for (const std::string& setting : settings_) {
      SetTunable(config, setting);
    }
    return config;
  }

  std::string path_;
  std::string name_;
  std::string role_;
  std::string code_;
  uint32_t logs_ = 0;
  NodePlacement placement_;
  std::vector<std::string> etcd_hosts_;
  std::string data_dir_;
  std::string listen_;
  std::vector<std::string> peer_paths_;
  bool secure_ = false;
  bool encrypt_ = false;
  KeyOptions keys_;
  std::vector<std::string> settings_;
};

const RegisterVerb<Init> kInit(
    {.name = "init",
     .summary = "Create a cluster's file and certificates",
     .example =
         "harbor init -c dr.toml --role standby --hosts dr{1..50} --disks /mnt/d{1..4} --logs 400\n"
         "harbor init -c primary.toml --role primary --hosts db{1..400} --peer dr.toml"});

}  // namespace
}  // namespace harbor
