#pragma once

#include "core/base/checksum.h"
#include "front/status/link_reading.h"
#include "front/status/meter.h"

namespace harbor {

// Two views have the same one if they take the same processes to be running.
inline uint64_t DigestOfProcesses(const View& view) {
  uint64_t digest = 0;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) digest += Mix(Mix(Raw(id)) ^ Raw(member.incarnation));
  }
  return digest;
}

// All that one node says about itself.
struct NodeReading {
  NodeStatus status;
  WallMs time_ms = 0;
  std::optional<Rates> rates;
  std::optional<double> fill_rate;
  RebuildSpell rebuild;
  std::optional<WallMs> certificate_expiry_ms;
  // The machine's clock, and those of another site's machines, less the cluster's date.
  std::optional<int64_t> clock_ahead_ms;
  std::optional<int64_t> peer_ahead_ms;
  std::optional<uint64_t> processes;  // DigestOfProcesses of its view.
  Added<std::vector<LinkReading>> links;
  HARBOR_FIELDS(status, time_ms, rates, fill_rate, rebuild, certificate_expiry_ms, clock_ahead_ms,
                peer_ahead_ms, processes, links);
};

struct GetNodeReading {
  static constexpr std::string_view kMethod = "status.reading";
  using Reply = NodeReading;
  HARBOR_FIELDS();
};

// The node's copy of the view, for when etcd is down.
struct GetNodeView {
  static constexpr std::string_view kMethod = "status.view";
  using Reply = std::vector<MetaStore::Record>;
  HARBOR_FIELDS();
};

}  // namespace harbor
