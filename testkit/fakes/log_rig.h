#pragma once

// For tests and measurements: one log on simulated nodes, owned by the test itself.

#include "log/owner/open_log.h"
#include "log/takeover/census_answers.h"
#include "log/takeover/census_tree.h"
#include "log/takeover/newcomers.h"
#include "testkit/fakes/memory_engine.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {

class LogRig : public StoreRig {
 public:
  LogRig(Code code, size_t count, Role role = Role::kStandby) : StoreRig(code, count) {
    on_start = [](Node& node) { ServeCensusAnswers(*node.server, *node.store, NoMemory); };
    for (auto& [id, node] : nodes) {
      on_start(node);
    }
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
    auto context = std::make_unique<LogContext>(
        cluster, options, world.Run(Claim::Win(cluster, kLog)), std::make_shared<NodeShare>());
    context->node->census = &census_;
    context->node->newcomers = &newcomers_;
    return context;
  }

  std::unique_ptr<OpenLog> Open(LogContext& context) {
    engines_ = MemoryEngineFactory(engine);
    return std::make_unique<OpenLog>(context, world.Run(TakeOver(context)), engines_, *repairer_);
  }

  LogOptions options;
  MemoryEngineOptions engine;

 private:
  static EtcdMemory NoMemory() { return {}; }

  MemoryEngineFactory engines_;
  RpcServer unserved_;
  CensusTree census_{cluster, unserved_, /*fanout=*/nodes.size(), NoMemory};
  NewcomerDesk newcomers_{cluster, unserved_};
  std::unique_ptr<Repairer> repairer_ = Repairer::Create(
      cluster, unserved_, *nodes.begin()->second.store, [] { return Duration{}; }, {});
};

}  // namespace harbor
