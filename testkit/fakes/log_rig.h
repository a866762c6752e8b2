#pragma once

// For tests and measurements: one log on simulated nodes, owned by the test itself.

#include "log/owner/open_log.h"
#include "testkit/fakes/memory_engine.h"
#include "testkit/fakes/store_rig.h"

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
  std::unique_ptr<LogContext> Win() {
    return std::make_unique<LogContext>(cluster, options, world.Run(Claim::Win(cluster, kLog)));
  }

  std::unique_ptr<OpenLog> Open(LogContext& context) {
    engines_ = MemoryEngineFactory(engine);
    return std::make_unique<OpenLog>(context, world.Run(TakeOver(context)), engines_, *repairer_);
  }

  LogOptions options;
  MemoryEngineOptions engine;

 private:
  MemoryEngineFactory engines_;
  RpcServer unserved_;
  std::unique_ptr<Repairer> repairer_ = Repairer::Create(
      cluster, unserved_, *nodes.begin()->second.store, [] { return Duration{}; }, {});
};

}  // namespace harbor
