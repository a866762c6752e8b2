#include "front/config/print.h"

#include <toml++/toml.h>

#include <sstream>

#include "core/system/folder_lock.h"
#include "core/system/posix_disk.h"
#include "front/config/machines.h"
#include "front/config/tunables.h"
#include "front/config/units.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

std::string Quoted(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string QuotedList(const std::vector<std::string>& items) {
  std::vector<std::string> quoted;
  std::ranges::transform(items, std::back_inserter(quoted), Quoted);
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

// Relative if it is beside or below the file, so that the folder can move.
std::string QuotedPath(const Config& config, const fs::path& path) {
  const fs::path relative = path.lexically_relative(config.path.parent_path());
  return Quoted(relative.empty() || *relative.begin() == ".." ? path : relative);
}

// Other machines keep their copy of the file in another folder, which their data must not follow.
std::string QuotedDataDir(const Config& config, const fs::path& path) {
  const bool is_local = std::ranges::all_of(config.nodes, NamesLoopback, &NodeConfig::host);
  return is_local ? QuotedPath(config, path) : Quoted(path);
}

std::string ClusterText(const Config& config) {
  const Settings& initial = config.core.initial;
  const std::string listen = config.listen_host.empty() ? R"(# listen = "0.0.0.0")"
                                                        : "listen = " + Quoted(config.listen_host);
  return fmt::format(
      R"toml(# One Harbor cluster. Its nodes, etcd members and operators all read this file.
# Relative paths start at this file's folder. A node reads the file when it starts, and
# follows changes to [[users]] while it runs.
version = 1

[cluster]
name = "{}"
# "3x" keeps three copies. "rs(10,4)" takes 1.4x the space and survives any 4 lost nodes.
code = "{}"
# How many logs share the keys. Peers need the same number, and it cannot change.
logs = {}
# "primary" or "standby", at creation. Later, use `harbor promote` and `harbor switchover`.
role = "{}"
# Each node and etcd member keeps its data in a folder of its name, under this one.
data_dir = {}
# The address that processes bind, if not their own host.
{}

[tls]
# Certificates and keys. Processes pick up new ones without a restart.
dir = {}
# TLS on the client and HTTP ports. Beyond loopback, a node requires this and [[users]].
clients = {}
)toml",
      initial.name, CodeText(initial.code), initial.logs,
      initial.role == Role::kPrimary ? "primary" : "standby",
      QuotedDataDir(config, config.data_dir), listen, QuotedPath(config, config.tls_dir),
      config.client_tls);
}

std::string TunablesText(Config config) {
  Config defaults;
  const std::vector<Tunable> default_rows = TunablesOf(defaults);
  const std::vector<Tunable> rows = TunablesOf(config);
  std::string text;
  for (size_t i = 0; i < rows.size(); ++i) {
    const Tunable& row = rows[i];
    if (i == 0 || row.table != rows[i - 1].table) text += fmt::format("\n[{}]\n", row.table);
    const bool is_default = row.get() == default_rows[i].get();
    text +=
        fmt::format("# {}\n{}{} = {}\n", row.comment, is_default ? "# " : "", row.key, row.get());
  }
  return text;
}

std::string PeerText(const Peer& peer) {
  std::string text = fmt::format(R"(
# A cluster to ship to, from creation. Later, use `harbor peer`.
[[peers]]
name = "{}"
addresses = {}
)",
                                 peer.name, QuotedList(peer.addresses));
  if (!peer.filter.prefixes.empty()) {
    text += fmt::format("prefixes = {}\n", QuotedList(peer.filter.prefixes));
  }
  if (peer.bytes_per_second != 0) {
    text += fmt::format("rate = \"{}/s\"\n", SizeText(peer.bytes_per_second));
  }
  return text;
}

template <class Process>
std::string ProcessText(const Config& config, std::string_view table, const Process& process) {
  std::string text =
      fmt::format("\n[[{}]]\nname = \"{}\"\nhost = \"{}\"\n", table, process.name, process.host);
  if (process.data_dir != config.data_dir / process.name) {
    text += fmt::format("data_dir = {}\n", QuotedDataDir(config, process.data_dir));
  }
  return text + fmt::format("port = {}\n", process.port);
}

std::string SourceText(const Config& config, std::string_view key, const SecretSource& source) {
  if (source.empty()) return "";
  return source.file.empty() ? fmt::format("{}_command = {}\n", key, Quoted(source.command))
                             : fmt::format("{}_file = {}\n", key, QuotedPath(config, source.file));
}

// Lines count from 1.
size_t StartOfLine(std::string_view text, size_t line) {
  size_t start = 0;
  for (; line > 1 && start < text.size(); --line) {
    start = std::min(text.find('\n', start), text.size() - 1) + 1;
  }
  return start;
}

}  // namespace

std::string KeysText(const Config& config) {
  if (!config.keys) return "";
  return fmt::format(R"(
[keys]
# The keys that encrypt the disks. Every machine needs this file.
ring = {}
# The key that opens the ring: a master_file, or a master_command that prints it.
{}# The same for the key of backups and exports, which nodes never read.
{})",
                     QuotedPath(config, config.keys->ring),
                     SourceText(config, "master", config.keys->master),
                     SourceText(config, "archive", config.keys->archive));
}

std::string NodesText(const Config& config, std::span<const NodeConfig> nodes) {
  std::string text;
  for (const NodeConfig& node : nodes) {
    text += ProcessText(config, "nodes", node);
    text += fmt::format("client_port = {}\nhttp_port = {}\n", node.client_port, node.http_port);
    if (node.domain != node.host) text += fmt::format("domain = \"{}\"\n", node.domain);
    if (!node.machine.empty()) text += fmt::format("machine = \"{}\"\n", node.machine);
    if (node.link_address != node.address()) {
      text += fmt::format("link_address = \"{}\"\n", node.link_address);
    }
  }
  return text;
}

// A required key comes last, so that an entry that is cut short is refused, and does not pass for a
// user who needs no confirmation.
std::string UserText(const User& user) {
  return fmt::format("\n[[users]]\nname = \"{}\"\naccess = \"{}\"\n{}{}password_hash = \"{}\"\n",
                     user.name, AccessText(user.access), user.confirms ? "confirm = true\n" : "",
                     user.follows ? "follow = true\n" : "", user.password_hash);
}

std::string ReplaceEntry(std::string_view text, std::string_view list, std::string_view name,
                         std::string_view entry) {
  const toml::table document = toml::parse(text);
  for (const toml::node& node : *document[list].as_array()) {
    const toml::table& table = *node.as_table();
    if (table["name"] != name || table.is_inline()) continue;
    size_t last_line = 0;
    for (const auto& [key, value] : table) {
      last_line = std::max<size_t>(last_line, value.source().end.line);
    }
    std::string_view before = text.substr(0, StartOfLine(text, table.source().begin.line));
    // An entry brings its own blank line.
    if (before.ends_with("\n\n")) before.remove_suffix(1);
    return fmt::format("{}{}{}", before, entry, text.substr(StartOfLine(text, last_line + 1)));
  }
  Fail(Fault::kRefused, "'{}' has no [[{}]] entry of its own; edit the file", name, list);
}

std::string ConfigText(const Config& config) {
  std::string text = ClusterText(config) + KeysText(config) + TunablesText(config);
  for (const Peer& peer : config.core.initial.peers) {
    text += PeerText(peer);
  }
  text += "\n# Add [[users]] with `harbor user add`. With none, every client is an admin.\n";
  for (const User& user : config.clients.users) {
    text += UserText(user);
  }
  text += "\n# etcd members: `port` is for nodes and operators, `peer_port` for each other.\n";
  for (const EtcdMember& member : config.etcd) {
    text += ProcessText(config, "etcd", member) + fmt::format("peer_port = {}\n", member.peer_port);
  }
  text += R"(
# Nodes: `port` is for other nodes, peers and operators. `domain` is what fails together, by
# default the host. `link_address` is where peers reach `port`, by default host:port.
# Nodes that name one `machine` hold one block of a stripe between them. It cannot change.
)";
  return text + NodesText(config, config.nodes);
}

Config SaveConfig(const fs::path& path, std::string_view text) {
  Config config = ParseConfig(text, path);
  // A new file may get hashes of passwords at any time.
  const mode_t mode = fs::exists(path) ? static_cast<mode_t>(fs::status(path).permissions()) : 0640;
  fs::create_directories(config.path.parent_path());
  WriteWholeFile(config.path, text, mode);
  return config;
}

void EditConfig(const fs::path& path, const std::function<std::string(Config, std::string)>& edit) {
  LoadConfig(path);  // It names a missing file better than the lock would.
  const FolderLock lock(fs::canonical(path).parent_path());
  Config config = LoadConfig(path);
  SaveConfig(path, edit(std::move(config), ReadWholeFile(path)));
}

}  // namespace harbor
