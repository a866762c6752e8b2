#pragma once

#include "cluster/members/cluster.h"

namespace harbor {

// Has the node work for a moment, and yields the share of that time in which it ran, in percent.
struct MeasureSpeed {
  static constexpr std::string_view kMethod = "node.speed";
  using Reply = int;
  HARBOR_FIELDS();
};

// Finds a CPU that is often taken away for a few milliseconds. No delay then stands out, until the
// node inherits a log and cannot carry it.
class SpeedCheck {
 public:
  using Measure = std::function<Task<int>()>;

  SpeedCheck(Cluster& cluster, RpcServer& server, Measure measure);

  // Whether this node is far slower than the median of a few of `fellows`, measured at one moment.
  Task<bool> IsSlowNow(std::vector<NodeId> fellows);
  // To be called in each period in which the node is at work and its timers are a little late.
  // Yields true if it is slow in most of several rounds. It seldom measures a quick node.
  Task<bool> KeepsBeingSlow(std::function<std::vector<NodeId>()> fellows);

 private:
  Cluster& cluster_;
  const Measure measure_;
  Instant next_check_{};
};

}  // namespace harbor
