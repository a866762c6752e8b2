#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// The cluster's report, gathered only when someone asks, and once for all who ask together.
class SharedReport {
 public:
  using Json = std::shared_ptr<const std::string>;
  static constexpr Duration kFreshFor = 900ms;

  explicit SharedReport(Cluster& cluster) : cluster_(cluster) {}

  Task<Json> Get();

 private:
  Task<> Refresh();

  Cluster& cluster_;
  Json json_;
  Instant stale_at_ = Instant::min();
  Signal refreshed_;
  Scope refreshing_;
};

}  // namespace harbor
