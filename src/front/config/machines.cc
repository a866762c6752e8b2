#include "front/config/machines.h"

#include <algorithm>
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

std::string NextNodeName(const Config& config) {
  for (size_t number = config.nodes.size();; ++number) {
    std::string name = fmt::format("{}-{}", config.name(), number);
    if (std::ranges::count(config.nodes, name, &NodeConfig::name) == 0) return name;
  }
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

void AddNodes(Config& config, std::span<const Machine> machines, size_t count, uint16_t base_port) {
  FreePorts ports(config);
  for (size_t i = 0; i < count; ++i) {
    const Machine& machine = machines[i % machines.size()];
    NodeConfig node{.name = NextNodeName(config), .host = machine.host};
    node.domain = machine.domain.empty() ? node.name : machine.domain;
    node.client_port = ports.Take(node.host, base_port + kNodePortOffset);
    node.http_port = ports.Take(node.host, node.client_port);
    node.port = ports.Take(node.host, node.http_port);
    node.link_address = node.address();
    node.data_dir = config.data_dir / node.name;
    config.nodes.push_back(std::move(node));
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
