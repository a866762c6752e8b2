#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Decides whether a node writes enough for a landing stream of its own. Each change makes all of
// its logs change their grants, so a node is slow to become busy, and slower to stop.
class BusyJudge {
 public:
  static constexpr Duration kInterval = 1s;

  explicit BusyJudge(uint64_t bytes_per_second) : threshold_(bytes_per_second) {}

  // Given the bytes of the last interval, yields whether the node is busy.
  bool Note(uint64_t bytes);

 private:
  const uint64_t threshold_;
  bool busy_ = false;
  int contrary_ = 0;  // Intervals in a row.
};

// Keeps `Member::busy` of this node true to `bytes_so_far`. Never ends.
Task<> KeepBusyFlag(Cluster& cluster, uint64_t bytes_per_second,
                    std::function<uint64_t()> bytes_so_far);

}  // namespace harbor
