#pragma once

#include <span>

#include "cluster/members/site/cluster.h"

namespace harbor {

// Has the node work for a moment, and yields the share of that time in which it ran, in percent.
struct MeasureSpeed {
  static constexpr std::string_view kMethod = "node.speed";
  using Reply = int;
  HARBOR_FIELDS();
};

// What a node and a few fellows measured at one moment. A fellow that did not answer has 0.
struct SpeedRound {
  int own = 0;
  std::vector<int> fellows;

  // Whether the node was far slower than the median fellow.
  bool IsSlow() const;
};

enum class SpeedVerdict : uint8_t { kUndecided, kSlow, kNotSlow };

// A node is slow if it is in most of several rounds. Where fellows lose time too, chance gives one
// of many nodes such a run, so it takes three times as many.
SpeedVerdict JudgeSpeed(std::span<const SpeedRound> rounds);

// Finds a CPU that is often taken away for a few milliseconds. No delay then stands out, until the
// node inherits a log and cannot carry it.
class SpeedCheck {
 public:
  using Measure = std::function<Task<int>()>;

  SpeedCheck(Cluster& cluster, RpcServer& server, Measure measure);

  // Against a few of `fellows`.
  Task<SpeedRound> MeasureRound(std::vector<NodeId> fellows);
  // To be called in each period in which the node is at work and its timers are a little late.
  // Yields whether JudgeSpeed finds it slow. It seldom measures a quick node.
  Task<bool> KeepsBeingSlow(std::function<std::vector<NodeId>()> fellows);

 private:
  Cluster& cluster_;
  const Measure measure_;
  Instant next_check_{};
};

}  // namespace harbor
