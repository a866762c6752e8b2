#include "testkit/simulator/witness_story.h"

#include <spdlog/spdlog.h>

#include "cli/operate/witness.h"
#include "core/runtime/racers.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/settle.h"
#include "testkit/simulator/story.h"
#include "testkit/simulator/witnessed.h"

namespace harbor::simulate {
namespace {

void LoseSite(Deployment& deployment, Site& site) {
  spdlog::info("{} is lost", site.name());
  sim::Fabric& fabric = deployment.world().fabric();
  fabric.Cut(site.name(), WitnessHost::kName);
  for (Site& other : deployment.sites()) {
    if (&other != &site) fabric.Cut(site.name(), other.name());
  }
}

}  // namespace

Plan DrawPlanForWitness(sim::Rng& rng) {
  while (true) {
    Plan plan = DrawPlan(rng);
    const bool is_pair = plan.sites.size() == 2 && !plan.sites[0].ships_to.empty();
    if (is_pair && plan.sites[1].filter.prefixes.empty()) return plan;
  }
}

void TellStoryBesideWitness(Deployment& deployment) {
  Story story(deployment);
  Witnessed witness(deployment);
  Site& primary = deployment.sites().front();
  AwaitMirrored(deployment, primary);
  Console console(primary);
  const WitnessChange change{WitnessHost::kName, witness.machine().address(), "",
                             FailoverPolicy::Mode::kReport, 30s};
  AwaitSuccess(deployment, "witness add", [&] { return Finish(SetWitness(console, change)); });
  deployment.Await("a pact", [&] { return primary.view().settings.pact.has_value(); });
  story.Tell();
  spdlog::info("fenced promotions: {}", witness.fenced_promotions());
}

void TellFailoverStory(Deployment& deployment) {
  sim::Rng& rng = deployment.rng();
  Crowd crowd(deployment);
  Witnessed witness(deployment, crowd);
  Site& primary = deployment.sites().front();
  *crowd.Run(witness.SetFailover(primary, FailoverPolicy::Mode::kAutomatic, rng.Between(15s, 40s)));
  witness.AwaitFence(primary);

  Faults faults(deployment);
  faults.Start();
  deployment.RunFor(rng.Between(0s, 3s));
  LoseSite(deployment, primary);
  deployment.RunFor(rng.Between(2s, 14s));
  faults.Heal();
  if (rng.Chance(0.7)) {
    LoseSite(deployment, primary);
    deployment.RunFor(rng.Between(5s, 20s));
  }
  spdlog::info("failovers: {}", witness.failovers());
  crowd.Finish();
}

}  // namespace harbor::simulate
