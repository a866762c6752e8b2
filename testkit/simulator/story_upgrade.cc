// The story of a rolling upgrade.

#include <spdlog/spdlog.h>

#include "core/runtime/promise.h"
#include "testkit/simulator/settle.h"
#include "testkit/simulator/story.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

Task<> TryToPush(Site& site, LogId log) { std::ignore = co_await Try(PushToList(site, log)); }

Task<> KeepPushing(Deployment& deployment, Site& primary) {
  while (true) {
    co_await Sleep(deployment.rng().Between(0ms, 200ms));
    co_await FirstOf(TryToPush(primary, deployment.rng().Pick(deployment.logs())), Pause(1s));
  }
}

// In no order, often by force, and some runs are killed.
Task<> KeepFinalizing(Deployment& deployment) {
  sim::Rng& rng = deployment.rng();
  while (true) {
    co_await Sleep(rng.Between(0ms, 600ms));
    Site& site = rng.Pick(deployment.sites());
    const bool force = rng.Chance(0.4);
    const Duration life = rng.Chance(0.3) ? rng.Between(0ms, 200ms) : Duration(3s);
    spdlog::info("COMMAND upgrade finalize at {}{}", site.name(), force ? ", by force" : "");
    const Result<> outcome = co_await Try(FirstOf(Finalize(site, force), Pause(life)));
    if (!outcome.ok()) spdlog::info("finalize fails: {}", outcome.error().what());
  }
}

// Restarts a node that runs the earlier release, or now and then any.
Task<> KeepRolling(Deployment& deployment, Site& site) {
  sim::Rng& rng = deployment.rng();
  const Duration longest_gap = rng.OneOf<Duration>({2s, 5s, 15s}) / site.nodes().size();
  while (true) {
    co_await Sleep(rng.Between(0ms, longest_gap));
    const auto old = std::ranges::find_if(site.nodes(), [](const Node& node) {
      return node.machine.running() && node.ceiling == kLevelBelow;
    });
    if (old == site.nodes().end() && !rng.Chance(0.1)) continue;
    Node& node = old == site.nodes().end() ? rng.Pick(site.nodes()) : *old;
    if (!node.machine.running()) continue;
    site.Boot(node);
    spdlog::info("restarts {} with ceiling {}", node.name(), Raw(node.ceiling));
  }
}

void InstallEither(Site& site, sim::Rng& rng, double chance_of_old) {
  site.installed = [&rng, chance_of_old](const Node&) {
    return rng.Chance(chance_of_old) ? kLevelBelow : FormatLevel::kNewest;
  };
}

void RestartOldNodes(Site& site) {
  for (Node& node : site.nodes()) {
    if (!node.gone && node.ceiling == kLevelBelow) site.Boot(node);
  }
}

// Some order of the sites must work without force.
Task<> FinalizeEach(Deployment& deployment) {
  Result<> all = Done{};
  for (Site& site : deployment.sites()) {
    if (Result<> one = co_await Try(Finalize(site)); !one.ok()) all = std::move(one);
  }
  *all;
}

Task<> PushToEachLog(Deployment& deployment, Site& primary) {
  for (const LogId log : deployment.logs()) {
    co_await PushToList(primary, log);
  }
}

}  // namespace

void Story::TellWithUpgrade() {
  // The node that creates a cluster gives it its level.
  deployment_.Await("the sites' creation", [this] {
    return std::ranges::all_of(deployment_.sites(),
                               [](Site& site) { return site.view().settings.version > 0; });
  });
  for (Site& site : deployment_.sites()) {
    InstallEither(site, rng_, 0.4);
  }
  Tell();
  Upgrade();
}

void Story::Upgrade() {
  spdlog::info("EPISODE: upgrade");
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  Scope operators;
  operators.Spawn(KeepPushing(deployment_, *primary_));
  operators.Spawn(KeepFinalizing(deployment_));
  for (Site& site : deployment_.sites()) {
    InstallEither(site, rng_, 0.15);
    operators.Spawn(KeepRolling(deployment_, site));
  }
  deployment_.RunFor(rng_.Between(3s, 10s));
  operators.Cancel();

  for (Site& site : deployment_.sites()) {
    Install(site, FormatLevel::kNewest);
  }
  faults.Heal();
  for (Site& site : deployment_.sites()) {
    RestartOldNodes(site);
  }
  operator_.Complete("upgrade finalize", [this] { return FinalizeEach(deployment_); });
  AwaitSuccess(deployment_, "a push to a list",
               [this] { return PushToEachLog(deployment_, *primary_); });
  Settle(deployment_, *primary_);
}

}  // namespace harbor::simulate
