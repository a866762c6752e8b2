#pragma once

// A node that saw etcd hold something that it has forgotten is a witness to a restore, whether or
// not it has any blocks. Whoever finds that out marks etcd, for all to see until `recover`.

#include "cluster/members/records/callee.h"
#include "core/runtime/future.h"

namespace harbor {

struct EtcdMemory {
  ClusterId cluster{};
  uint32_t generation = 0;
  MetaStore::Revision through = 0;
  // The newest that it saw. Revisions catch up after a restore, but etcd's past lacks these.
  std::vector<MetaStore::Record> records;

  bool IsOf(const Settings& settings) const {
    return cluster == settings.id && generation == settings.generation;
  }
  // It has seen a `recover` that these settings are from before.
  bool IsLaterThan(const Settings& settings) const {
    return cluster == settings.id && generation > settings.generation;
  }
  HARBOR_FIELDS(cluster, generation, through, records);
};

// The memories of many nodes, with each record once.
struct PooledMemories {
  std::vector<EtcdMemory> memories;  // One for each cluster and generation.
  // Condense leaves out records that etcd held. Any etcd that has held these has held those.
  std::vector<EtcdMemory> proxies;

  void Add(PooledMemories more);
  // If there are many records, leaves only those that still have to be looked up, and a proxy.
  Task<> Condense(MetaStore& meta);
  HARBOR_FIELDS(memories, proxies);
};

// Answered even by a node that cannot join.
struct GetEtcdMemory {
  static constexpr std::string_view kMethod = "cluster.etcd_memory";
  using Reply = EtcdMemory;
  HARBOR_FIELDS();
};

// Asks any process of each member. The answers are tagged with the nodes' ids.
void AskForMemories(Network& network, const View& view, Duration timeout,
                    Gather<EtcdMemory>& answers);

// False if etcd holds another cluster, or a later generation.
Task<bool> HasForgotten(MetaStore& meta, EtcdMemory memory);

std::string RestoredKey(const Settings& settings);
bool IsMarkedAsRestored(const View& view);
// Yields the mark. If etcd holds an earlier generation than these settings, that one gets it.
Task<MetaStore::Record> MarkAsRestored(MetaStore& meta, Settings settings);

// Marks an etcd that has forgotten any of these, and yields any mark. What `view` bears out is
// not looked up, unless it is in `own`, the memory of the node whose view that is.
Task<std::optional<MetaStore::Record>> MarkIfForgotten(MetaStore& meta, const View& view,
                                                       const PooledMemories& pool,
                                                       const EtcdMemory& own = {});

}  // namespace harbor
