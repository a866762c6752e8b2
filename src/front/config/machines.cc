#include "front/config/machines.h"

#include <algorithm>
#include <map>
#include <set>

#include "front/config/units.h"

namespace harbor {
namespace {

constexpr uint32_t kNodePortOffset = 10;
constexpr size_t kEtcdMembers = 3;

class FreePorts {
 public:
  explicit FreePorts(const Config& config) {
    for (const EtcdMember& member : config.etcd) {
      taken_.insert({member.address(), member.peer_address()});
    }
    for (const NodeConfig& node : config.nodes) {
      taken_.insert(
          {node.address(), node.client_address(), node.http_address(), node.link_address});
    }
  }

  uint16_t Take(const std::string& host, uint32_t from) {
    for (uint32_t port = from; port <= UINT16_MAX; ++port) {
      if (taken_.insert(JoinAddress(host, port)).second) return port;
    }
    Fail(Fault::kInvalid, "{} runs out of ports; choose a lower base port", host);
  }

 private:
  std::set<Address> taken_;
};

std::string NextNodeName(const Config& config, const WasUsed& was_used) {
  for (size_t number = config.nodes.size();; ++number) {
    std::string name = fmt::format("{}-{}", config.name(), number);
    if (std::ranges::count(config.nodes, name, &NodeConfig::name) == 0 && !was_used(name))
      return name;
  }
}

NodeConfig& AddNode(Config& config, const Machine& machine, FreePorts& ports, uint16_t base_port,
                    const WasUsed& was_used) {
  NodeConfig node{.name = NextNodeName(config, was_used), .host = machine.host};
  node.domain = machine.domain.empty() ? node.name : machine.domain;
  const auto named_there = [&](const NodeConfig& other) {
    return other.host == node.host && !other.machine.empty();
  };
  // Or the loss of that machine could take two blocks of a stripe.
  if (const auto beside = std::ranges::find_if(config.nodes, named_there);
      beside != config.nodes.end()) {
    node.machine = beside->machine;
    if (machine.domain.empty() || machine.domain == machine.host) node.domain = beside->domain;
  }
  node.client_port = ports.Take(node.host, base_port + kNodePortOffset);
  node.http_port = ports.Take(node.host, node.client_port);
  node.port = ports.Take(node.host, node.http_port);
  node.link_address = node.address();
  node.data_dir = config.data_dir / node.name;
  return config.nodes.emplace_back(std::move(node));
}

// Whether a stripe fits with one block on each host, even while any one host is down.
bool HasHostToSpare(const std::vector<NodeConfig>& nodes, Code code) {
  std::map<std::string, std::string> domain_of;
  for (const NodeConfig& node : nodes) {
    domain_of.emplace(node.host, node.domain);
  }
  std::map<std::string, size_t> hosts_in;
  for (const auto& [host, domain] : domain_of) {
    ++hosts_in[domain];
  }
  size_t room = 0;
  size_t lost = 0;
  for (const auto& [domain, hosts] : hosts_in) {
    room += std::min<size_t>(hosts, code.m);
    if (hosts <= code.m) lost = 1;
  }
  return room >= code.width() + lost;
}

}  // namespace

Machine ParseMachine(std::string_view text) {
  const size_t slash = text.find('/');
  const std::string host = ParseHost(text.substr(0, slash));
  if (slash != std::string_view::npos) return {host, ParseName(text.substr(slash + 1))};
  return {host, NamesLoopback(host) ? "" : host};
}

bool NamesLoopback(std::string_view host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.");
}

uint16_t BasePortOf(const Config& config) {
  if (config.nodes.empty()) return kDefaultBasePort;
  const uint32_t lowest = std::ranges::min(config.nodes, {}, &NodeConfig::client_port).client_port;
  return std::max(lowest, kNodePortOffset) - kNodePortOffset;
}

void AddNodes(Config& config, std::span<const Machine> machines, size_t count, uint16_t base_port,
              const WasUsed& was_used) {
  FreePorts ports(config);
  for (size_t i = 0; i < count; ++i) {
    AddNode(config, machines[i % machines.size()], ports, base_port, was_used);
  }
}

void AddNodesOnDisks(Config& config, std::span<const Machine> machines,
                     std::span<const std::filesystem::path> disks, uint16_t base_port,
                     const WasUsed& was_used) {
  FreePorts ports(config);
  const size_t before = config.nodes.size();
  std::map<std::pair<std::string, std::filesystem::path>, std::string> users;
  for (const NodeConfig& node : config.nodes) {
    users.emplace(std::pair(node.host, node.data_dir.parent_path()), node.name);
  }
  for (const std::filesystem::path& disk : disks) {
    if (!disk.is_absolute()) {
      Fail(Fault::kInvalid, "the disk '{}' is not an absolute path", disk.string());
    }
    for (const Machine& machine : machines) {
      NodeConfig& node = AddNode(config, machine, ports, base_port, was_used);
      node.data_dir = (disk / node.name).lexically_normal();
      const auto [user, is_free] =
          users.emplace(std::pair(node.host, node.data_dir.parent_path()), node.name);
      if (is_free) continue;
      Fail(Fault::kInvalid, "the disk {} on {} would have two nodes, {} and {}", disk.string(),
           node.host, user->second, node.name);
    }
  }
  if (!HasHostToSpare(config.nodes, config.core.initial.code)) return;
  for (NodeConfig& node : std::span(config.nodes).subspan(before)) {
    if (!node.machine.empty()) continue;
    node.machine = node.host;
    if (node.domain == node.name) node.domain = node.host;  // On loopback.
  }
}

void AddEtcdMembers(Config& config, std::span<const std::string> hosts, uint16_t base_port) {
  FreePorts ports(config);
  for (const std::string& host : hosts) {
    EtcdMember member{.name = fmt::format("{}-etcd-{}", config.name(), config.etcd.size()),
                      .host = ParseHost(host)};
    member.port = ports.Take(host, base_port);
    member.peer_port = ports.Take(host, base_port);
    member.data_dir = config.data_dir / member.name;
    config.etcd.push_back(std::move(member));
  }
}

std::vector<std::string> ChooseEtcdHosts(std::span<const Machine> machines) {
  std::vector<std::string> hosts;
  std::set<std::string> domains;
  for (const Machine& machine : machines) {
    const bool new_domain =
        domains.insert(machine.domain.empty() ? machine.host : machine.domain).second;
    if (new_domain) hosts.push_back(machine.host);
    if (hosts.size() == kEtcdMembers) return hosts;
  }
  return {machines.front().host};
}

}  // namespace harbor
