#include "testkit/simulator/witnessed.h"

#include <spdlog/spdlog.h>

#include "cli/operate/witness.h"
#include "core/runtime/racers.h"
#include "node/fencing/witness_server.h"

namespace harbor::simulate {
namespace {

constexpr Duration kLongestGap = 200ms;

// It leaves the ledgers alone.
class EmptyJob final : public Job {
 public:
  void Run(Transaction& /*transaction*/) override {}
};

Task<Position> Send(Node& node, LogId log, bool writes) {
  const std::shared_ptr<ServedLog> served = node.Find(log);
  if (!served) Fail(Fault::kNotOwner, "the log has moved");
  const auto job = std::make_shared<EmptyJob>();
  co_return co_await (writes ? served->Submit(job) : served->Read(job)).Get();
}

}  // namespace

Witnessed::Witnessed(Deployment& deployment, const Crowd& crowd)
    : deployment_(deployment),
      crowd_(crowd),
      machine_(deployment.world().AddMachine(kName, kName)) {
  Restart();
  for (Site& site : deployment.sites()) {
    HARBOR_CHECK(!site.etcd().on_commit);
    site.etcd().on_commit = [this, &site](const MetaStore::Transaction& transaction) {
      const auto is_settings = [](const auto& put) { return put.first == SettingsKey(); };
      if (std::ranges::any_of(transaction.put, is_settings)) SawCommit(site);
    };
    scope_.Spawn(KeepProbing(site));
  }
}

Witnessed::~Witnessed() {
  for (Site& site : deployment_.sites()) {
    site.etcd().on_commit = nullptr;
  }
  machine_.Crash();
}

void Witnessed::Restart() {
  machine_.Start();
  const auto entered = machine_.Enter();
  machine_.Own(std::make_unique<WitnessServer>(machine_.network()));
}

Crowd::Verb Witnessed::Set(Site& primary, const std::string& heir) {
  return [&primary, change = WitnessChange{kName, machine_.address(), heir}](Command& command) {
    spdlog::info("COMMAND witness set on {}, heir {}", primary.name(), change.heir);
    return Finish(SetWitness(command.Open(primary), change));
  };
}

Crowd::Verb Witnessed::Remove(Site& primary, bool force) {
  return [&primary, force](Command& command) {
    spdlog::info("COMMAND witness remove on {}, force {}", primary.name(), force);
    return Finish(RemoveWitness(command.Open(primary), force));
  };
}

std::optional<std::string> Witnessed::Obstacle(Site& site) {
  for (Node& node : site.nodes()) {
    if (node.core == nullptr) continue;
    const auto entered = node.machine.Enter();
    const Added<FenceStatus> fence = node.core->Status().fence;
    if (fence && fence->obstacle) return fence->obstacle;
  }
  return std::nullopt;
}

void Witnessed::AwaitFence(Site& primary) {
  deployment_.Await("an armed pact",
                    [&] { return primary.view().settings.pact && Obstacle(primary) == ""; });
}

// A switchover crowns a standby, and a promotion a cluster that it has frozen.
void Witnessed::SawCommit(Site& site) {
  const Settings now = site.view().settings;
  const Settings before = std::exchange(settings_[site.name()], now);
  const bool is_promoted = before.IsFrozen() && now.TakesWrites() && now.era > before.era;
  if (is_promoted && before.witness && !crowd_.HasTriedUnfenced(site)) {
    fenced_.insert(before.followed.Rank());
  }
}

Task<> Witnessed::KeepProbing(Site& site) {
  while (true) {
    co_await Sleep(deployment_.rng().Between(0us, kLongestGap));
    for (Node& node : site.nodes()) {
      for (const LogId log : deployment_.logs()) {
        scope_.Spawn(Probe(site, node, log, /*writes=*/deployment_.rng().Chance(0.5)));
      }
    }
  }
}

Task<> Witnessed::Probe(Site& site, Node& node, LogId log, bool writes) {
  const std::shared_ptr<ServedLog> served = node.Find(log);
  if (!served || !served->settings().TakesWrites()) co_return;
  const Settings& bound = served->settings();
  const Reign reign{bound.founder(), bound.era, bound.followed.stamp};
  const bool is_fenced = fenced_.contains(reign.Rank());
  const bool is_accepted = (co_await Try(node.machine.Call(Send(node, log, writes)))).ok();
  ++(is_accepted ? tallies_[site.name()].accepted : tallies_[site.name()].refused);
  // A paused node may run it once its cluster is a standby, or the primary again.
  const Settings& after = served->settings();
  const bool is_of_that_reign = !after.TakesEntries() && after.era == reign.era;
  deployment_.verdict().Require(!is_fenced || !is_accepted || !is_of_that_reign,
                                "{} accepted a {} after a fenced promotion", node.name(),
                                writes ? "write" : "read");
}

}  // namespace harbor::simulate
