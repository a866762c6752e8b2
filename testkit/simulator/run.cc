#include "testkit/simulator/run.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "testkit/simulator/key_rotations.h"
#include "testkit/simulator/rivalry.h"
#include "testkit/simulator/story.h"
#include "testkit/simulator/stream_story.h"
#include "testkit/simulator/upgrades.h"
#include "testkit/simulator/witness_story.h"

namespace harbor::simulate {
namespace {

class TimeAndNode final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    const std::chrono::duration<double> time = Now() - sim::Scheduler::kStart;
    fmt::format_to(std::back_inserter(out), "{:10.6f} {:10}", time.count(),
                   sim::SimLoop::Current().name());
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeAndNode>();
  }
};

// By a generator of its own, so that all else that the seed draws is the same either way.
Plan EncryptedByHalf(Plan plan, uint64_t seed) {
  plan.encrypted = sim::Rng(Mix(Mix(seed))).Chance(0.5) && plan.ceiling >= FormatLevel::kContinuity;
  return plan;
}

void LogPlan(const Plan& plan) {
  if (plan.encrypted) spdlog::info("the sites are encrypted");
  spdlog::info("a lone batch on 3x {}",
               plan.options.open_log.lands_alone ? "lands" : "does not land");
  for (const SitePlan& site : plan.sites) {
    spdlog::info("{}: {} nodes, rs({},{}), {} logs, ships to [{}], keeps [{}]", site.name,
                 site.nodes, site.code.k, site.code.m, plan.logs, fmt::join(site.ships_to, " "),
                 fmt::join(site.filter.prefixes, " "));
    for (const auto& [node, domain] : site.domains) {
      spdlog::info("{} is in {}", node, domain);
    }
    for (const auto& [node, machine] : site.machines) {
      spdlog::info("{} is on {}", node, machine);
    }
  }
}

RunSummary SummaryOf(Deployment& deployment) {
  sim::World& world = deployment.world();
  return {world.trace_hash(), world.scheduler().events_run(), deployment.clients().answered(),
          world.elapsed()};
}

RunSummary TellStreamStory(uint64_t seed) {
  sim::Rng rng(~seed);
  // A scenario sets the log's level for directed tests.
  const spdlog::level::level_enum level = spdlog::get_level();
  Scenario scenario(EncryptedByHalf(StreamStory::DrawPlan(rng), seed), seed);
  spdlog::set_level(level);
  LogPlan(scenario.plan());
  StreamStory(scenario).Tell();
  return SummaryOf(scenario);
}

RunSummary TellWitnessStory(uint64_t seed) {
  sim::Rng rng(Mix(seed));
  Deployment deployment(seed, EncryptedByHalf(DrawPlanForWitness(rng), seed));
  LogPlan(deployment.plan());
  rng.Chance(0.5) ? TellStoryBesideWitness(deployment) : TellFailoverStory(deployment);
  return SummaryOf(deployment);
}

RunSummary TellMainStory(uint64_t seed) {
  sim::Rng rng(~seed);
  Plan plan = DrawPlan(rng);
  if (seed % 4 == 0) plan.first_compaction_delay = 5s;
  plan.drills = seed % 5 == 1;

  const bool loses_too_many = rng.Chance(0.05);
  std::optional<Rivalry::Kind> rivalry;
  if (!loses_too_many && rng.Chance(0.06)) {
    using enum Rivalry::Kind;
    rivalry = rng.OneOf({kSecondPrimary, kPromotedBack, kTwoPromoted, kDeposedOneShips});
    plan = Rivalry::PlanFor(*rivalry, std::move(plan));
  }
  if (rng.Chance(0.3)) {
    for (SitePlan& site : plan.sites) {
      DrawDomains(rng, site);
    }
  }
  if (seed >= kFirstSeedWithMachines) {
    for (SitePlan& site : plan.sites) {
      DrawMachines(rng, site);
    }
  }
  const bool upgrades = seed % 7 == 3 && !rivalry && !loses_too_many;
  // By a generator of its own, so that all else that the seed draws is the same either way.
  plan.options.open_log.lands_alone = sim::Rng(Mix(seed)).Chance(0.5);
  if (upgrades) plan.ceiling = kLevelBelow;
  Deployment deployment(seed, EncryptedByHalf(std::move(plan), seed));
  LogPlan(deployment.plan());
  if (rivalry) {
    Rivalry(deployment, /*with_faults=*/true).Tell(*rivalry);
  } else if (loses_too_many) {
    Story(deployment).LoseTooManyDisks();
  } else {
    std::optional<KeyRotations> rotations;
    if (seed % 3 == 2) rotations.emplace(deployment);
    if (upgrades) {
      Story(deployment).TellWithUpgrade();
    } else {
      Story(deployment).Tell();
    }
    deployment.drills().Finish();
  }
  return SummaryOf(deployment);
}

}  // namespace

RunSummary RunSeed(uint64_t seed) {
  const RunSummary first = TellMainStory(seed);
  if (seed % 9 != 4 && seed % 9 != 7) return first;
  const RunSummary second = seed % 9 == 4 ? TellStreamStory(seed) : TellWitnessStory(seed);
  return {first.trace_hash ^ second.trace_hash, first.events + second.events,
          first.answers + second.answers, first.simulated + second.simulated};
}

void ShowLog(const std::string& level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeAndNode>('*').set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::from_str(level));
}

}  // namespace harbor::simulate
