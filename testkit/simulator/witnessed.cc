#include "testkit/simulator/witnessed.h"

#include <spdlog/spdlog.h>

#include "cli/operate/witness.h"
#include "core/runtime/racers.h"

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

FenceStatus VerdictOf(Site& site) {
  for (Node& node : site.nodes()) {
    if (node.core == nullptr) continue;
    const auto entered = node.machine.Enter();
    const Added<FenceStatus> fence = node.core->Status().fence;
    if (fence && fence->obstacle) return *fence;
  }
  return {};
}

}  // namespace

Witnessed::Witnessed(Deployment& deployment, Crowd* crowd)
    : WitnessHost(deployment), deployment_(deployment), crowd_(crowd) {
  for (Site& site : deployment.sites()) {
    earlier_watchers_[site.name()] = site.etcd().on_commit;
    site.etcd().on_commit = [this, &site](const MetaStore::Transaction& transaction) {
      if (const auto& earlier = earlier_watchers_.at(site.name())) earlier(transaction);
      const auto is_settings = [](const auto& put) { return put.first == SettingsKey(); };
      if (std::ranges::any_of(transaction.put, is_settings)) SawCommit(site);
    };
    scope_.Spawn(KeepProbing(site));
  }
}

Witnessed::~Witnessed() {
  for (Site& site : deployment_.sites()) {
    site.etcd().on_commit = earlier_watchers_.at(site.name());
  }
}

Crowd::Verb Witnessed::Set(Site& primary, const std::string& heir) {
  return [&primary, change = WitnessChange{kName, machine().address(), heir}](Command& command) {
    spdlog::info("COMMAND witness set on {}, heir {}", primary.name(), change.heir);
    return Finish(SetWitness(command.Open(primary), change));
  };
}

Crowd::Verb Witnessed::SetFailover(Site& primary, FailoverPolicy::Mode mode, Duration max_loss) {
  return [=, this, &primary](Command& command) {
    spdlog::info("COMMAND witness set on {}, mode {}", primary.name(), static_cast<int>(mode));
    return Record(command.Open(primary), mode, max_loss);
  };
}

// A command that fails may have recorded its policy, or left the one before.
Task<> Witnessed::Record(harbor::Site& primary, FailoverPolicy::Mode mode, Duration max_loss) {
  const std::optional<Duration> allowed =
      mode == FailoverPolicy::Mode::kAutomatic ? std::optional(max_loss) : std::nullopt;
  if (allowed) crowd_->AllowPromotions();
  allowed_loss_ = std::max(allowed_loss_, allowed);
  co_await SetWitness(primary, {kName, machine().address(), "", mode, max_loss});
  // A primary that has been replaced unheard no longer sets the policy.
  const Site* leader = crowd_->Leader();
  if (leader != nullptr && leader->name() == primary.name()) allowed_loss_ = allowed;
}

Crowd::Verb Witnessed::Remove(Site& primary, bool force) {
  return [&primary, force](Command& command) {
    spdlog::info("COMMAND witness remove on {}, force {}", primary.name(), force);
    return Finish(RemoveWitness(command.Open(primary), force));
  };
}

std::optional<std::string> Witnessed::Obstacle(Site& site) { return VerdictOf(site).obstacle; }

std::optional<std::string> Witnessed::FailoverObstacle(Site& site) {
  return VerdictOf(site).failover_obstacle;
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
  const auto* promoting = before.role.As<roles::Promoting>();
  const bool is_failover =
      is_promoted && promoting != nullptr && promoting->by == roles::Promoting::By::kFailover;
  if (is_failover) JudgeFailover(site, before.followed);
  const bool must_fence = crowd_ != nullptr ? before.witness && !crowd_->HasTriedUnfenced(site)
                                            : promoting != nullptr && promoting->by;
  if (is_failover || (is_promoted && must_fence)) fenced_.insert(before.followed.Rank());
}

void Witnessed::JudgeFailover(Site& site, const Reign& ended) {
  ++failovers_;
  Verdict& verdict = deployment_.verdict();
  verdict.Require(allowed_loss_.has_value(), "{} promoted itself unasked", site.name());
  for (const LogId log : deployment_.logs()) {
    const std::optional<LogStatus> held = site.Status(log);
    const std::map<Position, Instant>& shown = shown_[{ended.Rank(), log}];
    const auto lost = held && held->open ? shown.upper_bound(held->last) : shown.end();
    if (lost == shown.end() || !allowed_loss_) continue;
    const Duration loss = last_write_.at(ended.Rank()) - lost->second;
    verdict.Require(loss <= *allowed_loss_, "a failover lost {} ms of log {}", loss / 1ms,
                    Raw(log));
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
  const Instant sent_at = Now();
  Result<Position> answer = co_await Try(node.machine.Call(Send(node, log, writes)));
  const bool is_accepted = answer.ok();
  if (is_accepted && writes) {
    shown_[{reign.Rank(), log}].try_emplace(*answer, Now());
    last_write_[reign.Rank()] = std::max(last_write_[reign.Rank()], sent_at);
  }
  ++(is_accepted ? tallies_[site.name()].accepted : tallies_[site.name()].refused);
  // A paused node may run it once its cluster is a standby, or the primary again.
  const Settings& after = served->settings();
  const bool is_of_that_reign = !after.TakesEntries() && after.era == reign.era;
  deployment_.verdict().Require(!is_fenced || !is_accepted || !is_of_that_reign,
                                "{} accepted a {} after a fenced promotion", node.name(),
                                writes ? "write" : "read");
}

}  // namespace harbor::simulate
