#include <set>

#include "cluster/members/placement/domains.h"
#include "cluster/members/records/callee.h"
#include "core/base/slots.h"
#include "core/system/posix_disk.h"
#include "front/config/config.h"
#include "front/config/key_depth.h"
#include "front/config/table_reader.h"
#include "front/config/tunables.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFileVersion = 1;

bool ParseFlag(std::string_view text) {
  if (text != "true" && text != "false") Fail(Fault::kInvalid, "'{}' is not true or false", text);
  return text == "true";
}

uint32_t ParseLogs(std::string_view text) {
  const uint64_t logs = ParseCount(text);
  if (logs < 1 || logs > kSlots) Fail(Fault::kInvalid, "{} is not from 1 to {}", logs, kSlots);
  return logs;
}

// The error leaves the text out, since someone may have put a password there.
std::string ParsePasswordHash(std::string_view text) {
  try {
    CheckPasswordHash(text);
  } catch (const Error&) {
    Fail(Fault::kInvalid, "this is not a hash made by 'harbor user add'");
  }
  return std::string(text);
}

class Parser {
 public:
  explicit Parser(const fs::path& path) { config_.path = fs::absolute(path).lexically_normal(); }

  Config Parse(const toml::table& document) {
    // A later format may have other keys, so its version is the error to report.
    if (const toml::node* version = document.get("version");
        version != nullptr && version->value<uint64_t>() != kFileVersion) {
      RefuseAt(version->source(),
               fmt::format("this build reads only 'version = {}'", kFileVersion));
    }

    std::map<std::string, std::vector<std::string>> tunable_keys;
    for (const Tunable& tunable : TunablesOf(config_)) {
      tunable_keys[std::string(tunable.table)].emplace_back(tunable.key);
    }
    std::vector<std::string> keys = {"version", "cluster", "tls",   "peers",
                                     "users",   "etcd",    "nodes", "keys"};
    for (const auto& [table, unused] : tunable_keys) {
      keys.push_back(table);
    }
    const TableReader root(document, "the file", keys);

    const TableReader cluster =
        root.Table("cluster", {"name", "code", "logs", "role", "data_dir", "listen"});
    ReadCluster(cluster);
    ReadTls(root.Table("tls", {"dir", "clients"}));
    for (const Tunable& tunable : TunablesOf(config_)) {
      const std::string table(tunable.table);
      root.Table(table, tunable_keys[table]).With(tunable.key, tunable.set);
    }
    if (document.contains("keys")) {
      ReadKeys(root.Table(
          "keys", {"ring", "master_file", "master_command", "archive_file", "archive_command"}));
    }
    ReadLists(root);

    if (config_.etcd.empty()) root.Refuse("etcd", "the file lists no [[etcd]] member");
    CheckWidth(cluster);
    for (const NodeConfig& node : config_.nodes) {
      config_.core.listed_nodes.push_back(CalleeFor(ClusterId{}, node.AsMember()));
    }
    CheckLimits(root.Table("detector", tunable_keys["detector"]),
                root.Table("storage", tunable_keys["storage"]));
    return std::move(config_);
  }

 private:
  void ReadCluster(const TableReader& table) {
    Settings& initial = config_.core.initial;
    initial.name = table.Required("name", ParseName);
    initial.code = table.Required("code", ParseCode);
    initial.logs = table.Required("logs", ParseLogs);
    initial.role = table.Required("role", ParseRole);
    config_.data_dir = Path(table, "data_dir", config_.path.parent_path());
    config_.listen_host = table.Optional("listen", ParseListenHost).value_or("");
  }

  void ReadTls(const TableReader& table) {
    config_.tls_dir = Path(table, "dir", config_.path.parent_path() / (config_.name() + "-tls"));
    config_.client_tls = table.Optional("clients", ParseFlag).value_or(false);
  }

  void ReadKeys(const TableReader& table) {
    const KeysConfig keys{Path(table, "ring", {}), ReadSource(table, "master"),
                          ReadSource(table, "archive")};
    if (keys.ring.empty()) table.Refuse("ring", "[keys] needs the key 'ring'");
    if (keys.master.empty())
      table.Refuse("master_file", "[keys] needs 'master_file' or 'master_command'");
    config_.keys = keys;
  }

  SecretSource ReadSource(const TableReader& table, const std::string& key) const {
    SecretSource source{.file = Path(table, key + "_file", {})};
    table.With(key + "_command", [&](std::string_view text) {
      if (!source.file.empty()) Fail(Fault::kInvalid, "the {} key has a file already", key);
      source.command = text;
    });
    return source;
  }

  void ReadLists(const TableReader& root) {
    for (const auto& table : root.Tables("peers", {"name", "addresses", "prefixes", "rate"})) {
      ReadPeer(table);
    }
    for (const auto& table :
         root.Tables("users", {"name", "access", "password_hash", "confirm", "follow"})) {
      ReadUser(table);
    }
    for (const auto& table :
         root.Tables("etcd", {"name", "host", "port", "peer_port", "data_dir"})) {
      ReadEtcd(table);
    }
    for (const auto& table :
         root.Tables("nodes", {"name", "host", "domain", "machine", "port", "client_port",
                               "http_port", "link_address", "data_dir"})) {
      ReadNode(table);
    }
  }

  void ReadPeer(const TableReader& table) {
    Peer peer{.name = table.Required("name", ParseName)};
    if (peer.name == config_.name()) table.Refuse("name", "a cluster cannot be its own peer");
    Claim(table, "name", "the peer " + peer.name);
    table.WithEach("addresses", [&](auto text) { peer.addresses.push_back(ParseAddress(text)); });
    if (peer.addresses.empty()) table.Refuse("addresses", "a peer needs at least one address");
    table.WithEach("prefixes", [&](auto text) { peer.filter.prefixes.emplace_back(text); });
    peer.bytes_per_second = table.Optional("rate", ParseRate).value_or(0);
    config_.core.initial.peers.push_back(std::move(peer));
  }

  void ReadUser(const TableReader& table) {
    User user{.name = table.Required("name", ParseName),
              .password_hash = table.Required("password_hash", ParsePasswordHash),
              .access = table.Required("access", ParseAccess),
              .confirms = table.Optional("confirm", ParseFlag).value_or(false),
              .follows = table.Optional("follow", ParseFlag).value_or(false)};
    Claim(table, "name", "the user " + user.name);
    config_.clients.users.push_back(std::move(user));
  }

  void ReadEtcd(const TableReader& table) {
    EtcdMember member;
    ReadProcess(table, member);
    member.peer_port = Port(table, "peer_port", member.host);
    config_.etcd.push_back(std::move(member));
  }

  void ReadNode(const TableReader& table) {
    NodeConfig node;
    ReadProcess(table, node);
    Claim(table, "name", fmt::format("the name's hash, {:08x},", Raw(NodeIdOf(node.name))));
    node.domain = table.Optional("domain", ParseName).value_or(node.host);
    node.machine = table.Optional("machine", ParseHost).value_or("");
    CheckMachine(table, node);
    node.client_port = Port(table, "client_port", node.host);
    node.http_port = Port(table, "http_port", node.host);
    node.link_address = table.Optional("link_address", ParseAddress).value_or(node.address());
    config_.nodes.push_back(std::move(node));
  }

  void CheckMachine(const TableReader& table, const NodeConfig& node) {
    if (node.machine.empty()) return;
    const std::string& domain = domains_.try_emplace(node.machine, node.domain).first->second;
    if (domain == node.domain) return;
    table.Refuse("machine", fmt::format("the machine {} is in two failure domains, {} and {}",
                                        node.machine, domain, node.domain));
  }

  template <class Process>
  void ReadProcess(const TableReader& table, Process& process) {
    process.name = table.Required("name", ParseName);
    Claim(table, "name", "the name " + process.name);
    process.host = table.Required("host", ParseHost);
    process.port = Port(table, "port", process.host);
    process.data_dir = Path(table, "data_dir", config_.data_dir / process.name);
    Claim(table, "data_dir",
          fmt::format("the folder {} on {}", process.data_dir.string(), process.host));
  }

  uint16_t Port(const TableReader& table, std::string_view key, const std::string& host) {
    const uint16_t port = table.Required(key, ParsePort);
    Claim(table, key, "the address " + JoinAddress(host, port));
    return port;
  }

  fs::path Path(const TableReader& table, std::string_view key, fs::path path) const {
    table.With(key, [&](std::string_view text) {
      if (text.empty() || text.starts_with('~')) {
        Fail(Fault::kInvalid, "'{}' is not an absolute path, or one relative to this file", text);
      }
      path = (config_.path.parent_path() / text).lexically_normal();
    });
    return path.has_filename() ? path : path.parent_path();
  }

  void Claim(const TableReader& table, std::string_view key, const std::string& what) {
    if (!claimed_.insert(what).second) table.Refuse(key, what + " is used twice");
  }

  void CheckWidth(const TableReader& cluster) const {
    const Code code = config_.core.initial.code;
    if (config_.nodes.size() < code.width()) {
      cluster.Refuse("code", fmt::format("{} needs at least {} nodes, and there are {}",
                                         CodeText(code), code.width(), config_.nodes.size()));
    }
    std::set<std::string> domains;
    std::vector<Member> members;
    for (const NodeConfig& node : config_.nodes) {
      domains.insert(node.domain);
      members.push_back(node.AsMember());
    }
    const size_t usable = MostBlocksOn(members, code);
    if (usable < code.width()) {
      cluster.Refuse("code",
                     fmt::format("{} needs {} nodes{} with at most {} in one failure domain, "
                                 "and the {} domain(s) give only {}",
                                 CodeText(code), code.width(),
                                 domains_.empty() ? "" : " on different machines,", code.m,
                                 domains.size(), usable));
    }
  }

  void CheckLimits(const TableReader& detector, const TableReader& storage) const {
    const CoreOptions& core = config_.core;
    if (core.detector.silence_limit < 2 * core.detector.ping_interval) {
      detector.Refuse("silence_limit", "silence_limit must be at least twice ping_interval");
    }
    const uint64_t reserve =
        core.blocks.disk_reserve > 0 ? core.blocks.disk_reserve : kLeastAutomaticReserve;
    if (core.blocks.disk_limit != 0 && core.blocks.disk_limit <= reserve) {
      storage.Refuse("disk_limit", fmt::format("disk_limit must be above disk_reserve, which is {}",
                                               SizeText(reserve)));
    }
  }

  Config config_;
  std::set<std::string> claimed_;
  std::map<std::string, std::string> domains_;  // Of the machines that nodes name.
};

}  // namespace

Config ParseConfig(std::string_view text, const fs::path& path) {
  CheckKeyDepth(text, path);
  try {
    return Parser(path).Parse(toml::parse(text, path.string()));
  } catch (const toml::parse_error& error) {
    RefuseAt(error.source(), error.description());
  }
}

Config LoadConfig(const fs::path& path) {
  Bytes text;
  try {
    text = ReadWholeFile(path);
  } catch (const Error& error) {
    throw Error(Fault::kInvalid, error.what());
  }
  return ParseConfig(text, path);
}

}  // namespace harbor
