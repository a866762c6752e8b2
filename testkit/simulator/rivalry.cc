#include "testkit/simulator/rivalry.h"

#include <spdlog/spdlog.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {
namespace {

using Processes = std::set<const sim::SimLoop*>;

Processes ProcessesOf(Deployment& deployment) {
  Processes processes;
  for (Site& site : deployment.sites()) {
    for (Node& node : site.nodes()) {
      processes.insert(&node.machine.loop());
    }
  }
  return processes;
}

// It takes a majority of new processes to begin a site's clock anew.
bool MayHaveBooted(Site& site, const Processes& earlier) {
  const auto is_new = [&](Node& node) { return !earlier.contains(&node.machine.loop()); };
  return 2 * static_cast<size_t>(std::ranges::count_if(site.nodes(), is_new)) > site.plan().nodes;
}

}  // namespace

Plan Rivalry::PlanFor(Kind kind, Plan plan) {
  plan.sites = MakePlan(kind == Kind::kPromotedBack ? Topology::kPair : Topology::kFanOut).sites;
  plan.ship_bytes_per_second = 0;
  if (kind == Kind::kSecondPrimary) {
    plan.sites.front().ships_to.clear();
    plan.logs = 4;
  }
  return plan;
}

Rivalry::Rivalry(Deployment& deployment, bool with_faults)
    : deployment_(deployment),
      with_faults_(with_faults),
      operator_(deployment),
      primary_(deployment.site("primary")),
      dr_(deployment.site("dr")),
      faults_(deployment) {
  operator_.SetFarApart();
}

void Rivalry::Tell(Kind kind) {
  switch (kind) {
    case Kind::kSecondPrimary:
      return RaceForStandby();
    case Kind::kPromotedBack:
      return PromoteBack();
    case Kind::kTwoPromoted:
      return PromoteTwo();
    case Kind::kDeposedOneShips:
      return RejoinBesideDeposed();
  }
}

void Rivalry::RaceForStandby() {
  spdlog::info("EPISODE: a second primary");
  Site& second = deployment_.site("far");
  deployment_.Await("a second cluster", [&] { return second.view().settings.version > 0; });
  for (const LogId log : deployment_.logs()) {
    second.ledger(log).Follow(Epoch{}, std::make_shared<Timeline>());
  }
  second.ChangeSettings([](Settings& settings) {
    settings.role = Role::kPrimary;
    settings.era = 1;
  });
  Churn();
  deployment_.clients().Stop();

  // Every entry that the standby ever applies must be of the primary that it first says it follows.
  Site* winner = nullptr;
  for (Site* site : {&primary_, &second}) {
    AwaitAnswer(deployment_, *site, deployment_.logs().front(), Clients::Request::kBlindWrite);
  }
  const ClusterId second_id = second.view().settings.id;
  const auto watch_operator = dr_.etcd().on_commit;
  dr_.etcd().on_commit = [&](const MetaStore::Transaction& transaction) {
    for (const auto& [key, value] : transaction.put) {
      if (winner != nullptr || key != SettingsKey()) continue;
      const Reign followed = UnpackMeta<Settings>(value).followed;
      if (followed.empty()) continue;
      winner = followed.founder == second_id ? &second : &primary_;
      for (const LogId log : deployment_.logs()) {
        dr_.ledger(log).Follow(Epoch{}, winner->ledger(log).timeline());
      }
    }
  };
  for (Site* site : {&primary_, &second}) {
    site->ChangeSettings([site](Settings& settings) { settings.peers = {site->PeerFor("dr")}; });
  }
  Churn();
  deployment_.Await("the standby's choice", [&] { return winner != nullptr; });
  dr_.etcd().on_commit = watch_operator;

  Site& loser = winner == &second ? primary_ : second;
  operator_.Complete("peer remove", [&] { return operator_.RemovePeer(loser, "dr"); });
  Settle(deployment_, *winner);
  for (const LogId log : deployment_.logs()) {
    AwaitAnswer(deployment_, loser, log, Clients::Request::kReadThenWrite);
  }
}

void Rivalry::PromoteBack() {
  spdlog::info("EPISODE: a deposed primary is promoted back");
  AwaitMirrored(deployment_, primary_);
  Churn();
  Cut(primary_, dr_);
  Promote(dr_);
  AwaitDeposed(primary_);
  Churn();
  Cut(primary_, dr_);
  Promote(primary_);
  deployment_.verdict().Require(primary_.view().settings.era > dr_.view().settings.era,
                                "a promotion took an era that its cluster had heard of");
  AwaitDeposed(dr_);
  Rejoin(dr_, primary_);
  SettleOn(primary_);
}

void Rivalry::PromoteTwo() {
  spdlog::info("EPISODE: two standbys are promoted");
  Site& far = deployment_.site("far");
  AwaitMirrored(deployment_, primary_);
  const Processes at_first = ProcessesOf(deployment_);
  Churn();
  for (Site* standby : {&dr_, &far}) {
    Cut(primary_, *standby);
  }
  Promote(dr_);
  Promote(far);
  // Clocks may disagree on which was later. Once links heal, both may follow the winner.
  const bool far_leads = far.view().settings.followed.Supersedes(dr_.view().settings.followed);
  const auto measured_from = [](Site& site) {
    const Settings own = site.view().settings;
    return own.reign_starts ? own.reign_starts->front().then.measured_from : own.followed.stamp;
  };
  const bool is_guessed = measured_from(dr_) != measured_from(far);
  deployment_.verdict().Require(
      !is_guessed || MayHaveBooted(dr_, at_first) || MayHaveBooted(far, at_first),
      "a site that has not booted guessed its promotion's stamp");
  Churn();
  Site& leader = far_leads ? far : dr_;
  Site& other = far_leads ? dr_ : far;
  AwaitDeposed(primary_);
  AwaitDeposed(other);
  // Only a guess may stop the winner too. The operator then chooses.
  const auto has_stopped = [&leader] { return !leader.view().settings.TakesWrites(); };
  if (is_guessed && deployment_.RunUntil(has_stopped, 30s)) Promote(leader);
  Rejoin(other, leader);
  Rejoin(primary_, leader);
  SettleOn(leader);
}

void Rivalry::RejoinBesideDeposed() {
  spdlog::info("EPISODE: a deposed primary goes on shipping");
  Site& far = deployment_.site("far");
  AwaitMirrored(deployment_, primary_);
  Churn();
  Cut(primary_, dr_);
  deployment_.RunFor(1s);
  Promote(dr_);
  // The old primary alone can reach the third cluster, and may or may not know that it is deposed.
  if (deployment_.rng().Chance(0.5)) AwaitDeposed(primary_);
  // A reseed is refused unless the new primary can find the cluster. Nothing else gets through.
  const auto faults = deployment_.intercept;
  deployment_.intercept = [this, &far, faults](const sim::Fabric::Message& message) {
    const auto goes = [&message](const Site& from, const Site& to) {
      return message.from.site == from.name() && message.to.site == to.name();
    };
    const bool between = goes(dr_, far) || goes(far, dr_);
    const bool lost = between && message.method != Locate::kMethod;
    return lost ? sim::Fabric::Fate{.lost = true} : faults(message);
  };
  Rejoin(far, dr_);
  deployment_.intercept = faults;
  Cut(dr_, far);
  deployment_.RunFor(7s);
  Churn();
  Rejoin(primary_, dr_);
  SettleOn(dr_);
}

void Rivalry::Churn() {
  deployment_.clients().Stop();
  deployment_.clients().Start(60ms);
  if (with_faults_) faults_.Start();
  deployment_.RunFor(deployment_.rng().Between(500ms, 2s));
  if (with_faults_) faults_.Heal();
}

void Rivalry::Cut(Site& one, Site& other) {
  deployment_.world().fabric().Cut(one.name(), other.name());
}

void Rivalry::Promote(Site& site) {
  operator_.Complete("promote", [&] { return operator_.Promote(site, /*consistent=*/false); });
}

void Rivalry::AwaitDeposed(Site& site) {
  deployment_.world().fabric().Heal();
  deployment_.Await(site.name() + "'s stepping down",
                    [&] { return site.view().settings.IsFrozen(); });
}

// With three clusters, a fork may be older than what either of two has kept for the other.
void Rivalry::Rejoin(Site& site, Site& primary) {
  int tries = 0;
  operator_.Complete("rejoin", [&] { return operator_.Rejoin(site, primary, ++tries > 2); });
}

void Rivalry::SettleOn(Site& primary) {
  deployment_.world().fabric().Heal();
  Settle(deployment_, primary);
  operator_.AuditExports(primary);
}

}  // namespace harbor::simulate
