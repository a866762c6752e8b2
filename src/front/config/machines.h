#pragma once

// Lays processes out on machines. Each machine uses ports from one base: two for each etcd member,
// and from base+10, three for each node (client, HTTP, node).

#include <functional>
#include <span>

#include "front/config/config.h"

namespace harbor {

constexpr uint16_t kDefaultBasePort = 7400;

struct Machine {
  std::string host;
  std::string domain;  // Empty makes each of its nodes a failure domain.
};

// "host" or "host/domain". A machine is its own domain by default, unless it is the loopback.
Machine ParseMachine(std::string_view text);

// Whether a host is written as a loopback address. Looks nothing up.
bool NamesLoopback(std::string_view host);

// The base that the file's nodes were laid out from, or the default if it has none.
uint16_t BasePortOf(const Config& config);

// Whether a node that has left the file had this name. The cluster remembers its machine for good.
using WasUsed = std::function<bool(const std::string& name)>;
inline bool NeverUsed(const std::string& /*name*/) { return false; }

// Deals `count` more nodes out to the machines in turn, on ports that `config` does not use yet.
void AddNodes(Config& config, std::span<const Machine> machines, size_t count, uint16_t base_port,
              const WasUsed& was_used = NeverUsed);

// Adds a node for each of `disks` on each machine. They name their machine if it is named already,
// or if the cluster then has enough machines to write without any one of them.
void AddNodesOnDisks(Config& config, std::span<const Machine> machines,
                     std::span<const std::filesystem::path> disks, uint16_t base_port,
                     const WasUsed& was_used = NeverUsed);

// One member on each of `hosts`.
void AddEtcdMembers(Config& config, std::span<const std::string> hosts, uint16_t base_port);

// Three machines in different domains, or just the first machine if there are not three.
std::vector<std::string> ChooseEtcdHosts(std::span<const Machine> machines);

}  // namespace harbor
