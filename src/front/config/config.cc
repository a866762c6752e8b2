#include "front/config/config.h"

namespace harbor {

Address JoinAddress(std::string_view host, uint16_t port) {
  const bool ipv6 = host.find(':') != std::string_view::npos;
  return ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

std::vector<Address> Config::EtcdAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(etcd.size());
  for (const EtcdMember& member : etcd) {
    addresses.push_back(member.address());
  }
  return addresses;
}

Peer Config::AsPeer() const {
  // The first node of each failure domain, then the second, and so on. But each machine's first
  // comes before any machine's second.
  std::map<std::string, size_t> on_machine;
  std::map<std::string, size_t> in_domain;
  std::multimap<std::pair<size_t, size_t>, Address> by_turn;
  for (const NodeConfig& node : nodes) {
    const size_t beside = node.machine.empty() ? 0 : on_machine[node.machine]++;
    by_turn.emplace(std::pair(beside, in_domain[node.domain]++), node.link_address);
  }
  // More than the code may lose, so that one answers whenever the cluster can.
  const size_t count = 2 * core.initial.code.m + 4;
  Peer peer{.name = name()};
  for (const auto& [turn, address] : by_turn) {
    if (peer.addresses.size() < count) peer.addresses.push_back(address);
  }
  return peer;
}

const NodeConfig& Config::Node(std::string_view node_name) const {
  for (const NodeConfig& node : nodes) {
    if (node.name == node_name) return node;
  }
  Fail(Fault::kInvalid, "{} has no node named '{}'", path.string(), node_name);
}

const EtcdMember& Config::Etcd(std::string_view member_name) const {
  for (const EtcdMember& member : etcd) {
    if (member.name == member_name) return member;
  }
  Fail(Fault::kInvalid, "{} has no etcd member named '{}'", path.string(), member_name);
}

}  // namespace harbor
