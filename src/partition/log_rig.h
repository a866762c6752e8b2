#pragma once

// For tests and measurements: one log on simulated nodes, owned by the test itself.

#include "partition/partition.h"
#include "state/memory_engine.h"
#include "stream/store_rig.h"

namespace harbor {

class LogRig : public StoreRig {
 public:
  LogRig(Code code, size_t count, Role role = Role::kStandby) : StoreRig(code, count) {
    Settings settings = cluster.settings();
    settings.role = role;
    // Until etcd's revision passes that of the dictated view.
    const MetaStore::Revision dictated = cluster.view().RevisionOf(SettingsKey());
    while (cluster.view().RevisionOf(SettingsKey()) == dictated) {
      world.Run(
          cluster.Commit({.put = {{SettingsKey(), PackMeta(settings)}}, .get = {SettingsKey()}}));
    }
  }

  // Wins the log's next epoch.
  std::unique_ptr<Tenure> Win() {
    return std::make_unique<Tenure>(cluster, options, world.Run(Claim::Win(cluster, kLog)));
  }

  std::unique_ptr<Partition> Open(Tenure& tenure) {
    engines_ = MemoryEngineFactory(engine);
    return std::make_unique<Partition>(tenure, world.Run(TakeOver(tenure)), engines_, *repairer_);
  }

  PartitionOptions options;
  MemoryEngineOptions engine;

 private:
  MemoryEngineFactory engines_;
  RpcServer unserved_;
  std::unique_ptr<Repairer> repairer_ = Repairer::Create(
      cluster, unserved_, *nodes.begin()->second.store, [] { return Duration{}; }, {});
};

}  // namespace harbor
