#include "cli/local/layout.h"

namespace harbor {
namespace {

constexpr const char* kHost = "127.0.0.1";
constexpr size_t kEtcdMembers = 3;

size_t RoundUp(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

size_t BlockSize(size_t nodes) { return RoundUp(2 * (nodes + kEtcdMembers), 100); }

struct Block {
  size_t nodes;
  size_t first_port;
  size_t upper_offset;  // From client to HTTP ports, and from node to link ports.
};

Config LayOutCluster(const std::filesystem::path& folder, Settings initial, const Block& block,
                     size_t domains) {
  Config config{.path = folder / (initial.name + ".toml"),
                .data_dir = folder,
                .tls_dir = folder / (initial.name + "-tls")};
  config.core.initial = std::move(initial);
  const size_t half = BlockSize(block.nodes) / 2;

  for (size_t i = 0; i < kEtcdMembers; ++i) {
    EtcdMember member{.name = fmt::format("{}-etcd-{}", config.name(), i), .host = kHost};
    member.port = block.first_port + half - kEtcdMembers + i;
    member.peer_port = member.port + half;
    member.data_dir = folder / member.name;
    config.etcd.push_back(std::move(member));
  }
  for (size_t i = 0; i < block.nodes; ++i) {
    NodeConfig node{.name = fmt::format("{}-{}", config.name(), i), .host = kHost};
    node.domain = domains == 0 ? node.name : fmt::format("rack-{}", i % domains);
    node.client_port = block.first_port + i;
    node.port = node.client_port + half;
    node.http_port = node.client_port + block.upper_offset;
    node.link_address = JoinAddress(kHost, node.port + block.upper_offset);
    node.data_dir = folder / node.name;
    config.nodes.push_back(std::move(node));
  }
  return config;
}

}  // namespace

PairConfigs LayOutPair(const std::filesystem::path& folder, const PairShape& shape) {
  const size_t primary_ports = BlockSize(shape.primary_nodes);
  const size_t ports = primary_ports + BlockSize(shape.dr_nodes);
  const size_t upper_offset = std::max<size_t>(ports, 1000);
  if (const size_t last = shape.base_port + upper_offset + ports - 1; last > UINT16_MAX) {
    Fail(Fault::kInvalid, "these clusters would need ports up to {}; choose a lower base port",
         last);
  }

  const uint32_t logs = shape.logs == 0 ? shape.primary_nodes : shape.logs;
  PairConfigs pair{
      LayOutCluster(folder,
                    {.name = "primary", .code = {1, 2}, .logs = logs, .role = Role::kPrimary},
                    {shape.primary_nodes, shape.base_port, upper_offset}, shape.domains),
      LayOutCluster(folder, {.name = "dr", .code = {10, 4}, .logs = logs, .role = Role::kStandby},
                    {shape.dr_nodes, shape.base_port + primary_ports, upper_offset},
                    shape.domains)};
  pair.primary.core.initial.peers = {pair.dr.AsPeer()};
  return pair;
}

WitnessPorts WitnessPortsOf(const PairConfigs& pair) {
  const NodeConfig& node = pair.primary.nodes.front();
  const EtcdMember& member = pair.primary.etcd.front();
  const int offset = node.http_port - node.client_port;
  return {static_cast<uint16_t>(member.port + offset),
          static_cast<uint16_t>(member.peer_port + offset)};
}

}  // namespace harbor
