#pragma once

#include <filesystem>

#include "front/resp/protocol/options.h"
#include "node/messages/core_options.h"

namespace harbor {

Address JoinAddress(std::string_view host, uint16_t port);

struct EtcdMember {
  std::string name;
  std::string host;
  uint16_t port = 0;       // For nodes and operators.
  uint16_t peer_port = 0;  // For the other members.
  std::filesystem::path data_dir;

  Address address() const { return JoinAddress(host, port); }
  Address peer_address() const { return JoinAddress(host, peer_port); }
};

struct NodeConfig {
  std::string name;
  std::string host;
  std::string domain;  // Its failure domain.
  uint16_t port = 0;   // For nodes of its own and other clusters, and for operators.
  uint16_t client_port = 0;
  uint16_t http_port = 0;
  Address link_address;  // Where other clusters reach `port`.
  std::filesystem::path data_dir;
  std::string machine;  // As in Member.

  Address address() const { return JoinAddress(host, port); }
  Address client_address() const { return JoinAddress(host, client_port); }
  Address http_address() const { return JoinAddress(host, http_port); }
  Member AsMember() const {
    Member member{name, domain, address(), link_address, client_address(), http_address()};
    member.machine = machine;
    return member;
  }
};

// Where a secret key comes from. At most one of these is set.
struct SecretSource {
  std::filesystem::path file;
  std::string command;  // For /bin/sh, in the folder of the cluster's file. It prints the key.

  bool empty() const { return file.empty() && command.empty(); }
};

struct KeysConfig {
  std::filesystem::path ring;
  SecretSource master;   // Opens the ring.
  SecretSource archive;  // Encrypts backups, exports and an import's notes. Nodes never read it.
};

// One cluster's TOML file, checked, with defaults filled in and absolute paths.
struct Config {
  std::filesystem::path path;  // Of the file.

  // `initial` has the cluster's name, code, logs, role and peers. `self` is empty.
  CoreOptions core;
  RespOptions clients;               // With the users.
  uint64_t memory_bytes = 1 * kGiB;  // For each node.
  uint64_t flush_bytes = 64 * kMiB;
  uint64_t compaction_threads = 2;

  std::filesystem::path data_dir;  // Holds the data folders that name no other place.
  std::string listen_host;         // What processes bind, if not their own host.
  std::filesystem::path tls_dir;
  bool client_tls = false;  // Whether the client and HTTP ports speak TLS.
  std::optional<KeysConfig> keys;

  std::vector<EtcdMember> etcd;
  std::vector<NodeConfig> nodes;

  const std::string& name() const { return core.initial.name; }
  std::vector<Address> EtcdAddresses() const;
  // This cluster as another would list it: its name, and link addresses spread over its nodes.
  Peer AsPeer() const;
  // These throw kInvalid for a name that the file does not have.
  const NodeConfig& Node(std::string_view node_name) const;
  const EtcdMember& Etcd(std::string_view member_name) const;
};

// Throws kInvalid, naming the file, the line and the cause.
Config LoadConfig(const std::filesystem::path& path);
// The same for the text of a file at `path`.
Config ParseConfig(std::string_view text, const std::filesystem::path& path);

}  // namespace harbor
