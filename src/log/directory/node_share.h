#pragma once

#include <functional>

#include "cluster/members/site/joint_commits.h"
#include "core/base/demand_shares.h"
#include "core/runtime/credit.h"
#include "log/directory/flush_pace.h"
#include "log/directory/shortage.h"

namespace harbor {

class CensusTree;
class NewcomerDesk;
class StreamSender;
class WarmTails;

// What the logs of one node share, so that its memory does not grow with their number.
struct NodeShare {
  // So many that what each does by itself would be much of the node's work. See
  // journal/many-logs.md.
  bool HasManyLogs() const { return logs >= 4; }

  size_t logs = 1;
  std::function<uint64_t()> disk_reserve = [] { return UINT64_MAX; };
  CensusTree* census = nullptr;
  NewcomerDesk* newcomers = nullptr;
  StreamSender* sender = nullptr;
  WarmTails* warm_tails = nullptr;
  std::function<uint64_t()> disk_free = [] { return UINT64_MAX; };
  DemandShares tails;
  JointCommits marks;
  FlushPace quiet_flushes;
  Shortage holders_short;
  Credit large_commits{2, 4};  // See LargeTurn.
  Credit large_batches{8};     // From peers, while they wait for those turns.
  Credit past_reads{2};        // Each holds an extent of entries, or a checkpoint's engine.
};

}  // namespace harbor
