#pragma once

// An heir whose nodes have all just started may have been put back to a snapshot, and so have
// forgotten that it ended a pact. testkit/model/witness.pml checks these rules.
//
// The invariant: an heir uses a pact only if some node of it has run at every moment since before
// that pact was made, and its etcd has not been put back since then.
//
// 1. Each node draws a run, which is a random number. Runs are kept only in memory.
// 2. A node learns runs only from other nodes of its site. It forgets all if the settings go back,
//    or come from `recover`.
// 3. A pact names a run that the heir gave before it was made.
// 4. A promotion is fenced only if a node remembers that run, both before and after the closing.
// 5. That node may have been away while the others ended the pact and were put back. So its memory
//    counts only if most of etcd's members have run on since the run was drawn, or last counted.

#include <deque>

#include "cluster/members/site/cluster.h"
#include "node/fencing/messages.h"

namespace harbor {

struct HeirRun {
  uint64_t id = 0;
  EtcdRuns::Runs etcd;  // While most members are in these, etcd has lost nothing since the draw.

  bool operator==(const HeirRun&) const = default;
  HARBOR_FIELDS(id, etcd);
};

class HeirRuns {
 public:
  HeirRuns(Cluster& cluster, RpcServer& server);

  // For the next pact. The other nodes are the likeliest to know this one.
  uint64_t Latest();
  // Whether any live node has a memory of it that counts. Throws if etcd is silent, or if none has
  // and some nodes are.
  Task<bool> Recall(uint64_t run);

 private:
  std::deque<HeirRun>& Known();
  void Note(HeirRun run);
  void Draw();
  Task<bool> AnyCounts(uint64_t id, std::vector<HeirRun> runs, std::vector<HeirRun>& tried);
  Task<> KeepLatestUsable();
  Task<> KeepLearning();

  Cluster& cluster_;
  std::deque<HeirRun> runs_;  // The latest first.
  uint32_t generation_ = 0;   // These two are of the settings that were last seen.
  uint64_t version_ = 0;
  Scope scope_;
};

// Why the heir cannot use a pact, given what Recall yields for its run, or nothing.
std::string WhyInDoubt(const Settings& heir, Result<bool> recalls);

}  // namespace harbor
