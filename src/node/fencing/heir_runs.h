#pragma once

// An heir whose nodes have all just started may have been put back to a snapshot, and so have
// forgotten that it ended a pact. testkit/model/witness.pml checks these rules.
//
// The invariant: an heir uses a pact only if some node of it has run at every moment since before
// that pact was made.
//
// 1. Each node draws a run, which is a random number. Runs are kept only in memory.
// 2. A node learns runs only from other nodes of its site. It forgets all if the settings go back,
//    or come from `recover`.
// 3. A pact names a run that the heir gave before it was made.
// 4. A promotion is fenced only if a node remembers that run, both before and after the closing.

#include <deque>

#include "cluster/members/site/cluster.h"
#include "node/fencing/messages.h"

namespace harbor {

class HeirRuns {
 public:
  HeirRuns(Cluster& cluster, RpcServer& server);

  // For the next pact. The other nodes are the likeliest to know this one.
  uint64_t Latest();
  // Whether any live node remembers it. Throws kUnavailable if none does, and some are silent.
  Task<bool> Recall(uint64_t run);

 private:
  std::deque<uint64_t>& Known();
  void Note(uint64_t run);
  Task<> KeepLearning();

  Cluster& cluster_;
  std::deque<uint64_t> runs_;  // The latest first.
  uint32_t generation_ = 0;    // These two are of the settings that were last seen.
  uint64_t version_ = 0;
  Scope scope_;
};

// Why the heir cannot use a pact, given what Recall yields for its run, or nothing.
std::string WhyInDoubt(const Settings& heir, Result<bool> recalls);

}  // namespace harbor
