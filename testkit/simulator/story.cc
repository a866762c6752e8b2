#include "testkit/simulator/story.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/format/formats.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {

Story::Story(Deployment& deployment)
    : deployment_(deployment),
      rng_(deployment.rng()),
      operator_(deployment),
      primary_(&deployment.sites().front()) {
  historian_.Start();
}

void Story::Tell() {
  std::deque<Site>& sites = deployment_.sites();
  if (sites.size() == 3 && sites[0].plan().ships_to.size() + sites[1].plan().ships_to.size() == 1) {
    return ChangeSourceOfSeed(sites[1], sites[2]);
  }
  if (deployment_.sites().size() == 2 && primary_->plan().ships_to.empty()) {
    Seed(deployment_.sites().back());
    if (!rng_.Chance(0.3)) return;
  }
  do {
    const uint64_t draw = rng_.Below(100);
    Site* peer = draw < 25 ? PickWholePeer() : nullptr;
    if (peer != nullptr && draw < 2 && deployment_.sites().size() == 2) {
      DropAndReseed(*peer);
    } else if (peer != nullptr && draw < 16 && CanPromote()) {
      PromoteAndRejoin(*peer);
    } else if (peer != nullptr) {
      SwitchOver(*peer);
    } else if (draw >= 92) {
      LoseEtcd(rng_.Pick(deployment_.sites()));
    } else if (draw >= 88) {
      LoseEtcdAfterUnseenLosses(rng_.Pick(deployment_.sites()));
    } else {
      RideOutFaults();
    }
    historian_.Audit();
  } while (rng_.Chance(0.2));
  if (primary_->SharesDomains() && rng_.Chance(0.3)) DoWithoutDomain(rng_.Pick(sites));
  if (!rng_.Chance(0.3)) return;
  for (Site& site : deployment_.sites()) {
    AwaitTrimmed(deployment_, site);
  }
}

void Story::LoseTooManyDisks() {
  const auto is_served = [this](const Site& site) {
    const auto ships_there = [&](const Site& source) {
      return std::ranges::count(source.plan().ships_to, site.name()) > 0;
    };
    return &site == primary_ || std::ranges::any_of(deployment_.sites(), ships_there);
  };
  if (rng_.Chance(0.3) && std::ranges::all_of(deployment_.sites(), is_served)) {
    return RestoreBackup(rng_.Pick(deployment_.sites()));
  }
  spdlog::info("EPISODE: more than m disks may be wiped");
  Faults faults(deployment_, Faults::Limits::kAnyNumberOfWipes);
  StartLoadAndFaults(faults);
  deployment_.RunFor(rng_.Between(1s, 8s));
  faults.Heal();
  deployment_.RunFor(3s);
}

void Story::RestoreBackup(Site& site) {
  spdlog::info("EPISODE: most disks of {} go back to a backup", site.name());
  // A directory that goes back gives the loss away, so only a recent backup tries the log's marks.
  if (rng_.Chance(0.7)) Settle(deployment_, *primary_);
  std::map<Node*, sim::Drive::Image> backup;
  for (Node& node : site.nodes()) {
    if (rng_.Chance(0.9)) backup[&node] = node.machine.drive().SyncedImage();
  }
  Settle(deployment_, *primary_);
  deployment_.RunFor(2s);
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  const bool leaves_no_trace =
      deployment_.sites().size() == 1 && backup.size() > site.plan().code.m;
  for (const LogId log : deployment_.logs()) {
    if (leaves_no_trace) site.ledger(log).DoubtLastHeartbeats();
  }
  for (Node& node : site.nodes()) {
    if (!backup.contains(&node)) continue;
    node.machine.drive().Restore(backup[&node]);
    site.Boot(node);
  }
  deployment_.clients().Start(60ms);
  deployment_.RunFor(5s);
  site.BootStopped();
  deployment_.RunFor(5s);
}

void Story::StartLoadAndFaults(Faults& faults) {
  deployment_.clients().Start(rng_.OneOf<Duration>({20ms, 60ms, 60ms, 300ms}));
  if (deployment_.plan().drills) deployment_.drills().Start();
  deployment_.RunFor(rng_.Between(0s, 2s));
  faults.Start();
}

void Story::Struggle(std::string_view name, const Operator::Verb& verb) {
  for (size_t runs = rng_.Between(1, 4); runs > 0; --runs) {
    deployment_.RunFor(rng_.Between(0s, 1s));
    spdlog::info("COMMAND {}", name);
    operator_.Interrupt(verb);
  }
}

// A verb that waits for a peer rightly gives up for as long as the load outruns the rate limit,
// or a window of a few hundred bytes on a link that has become long.
void Story::LetPeersCatchUp() {
  const Plan& plan = deployment_.plan();
  const bool limited =
      plan.ship_bytes_per_second != 0 && plan.large_value_bytes > plan.ship_bytes_per_second;
  const Duration round_trip = 2 * deployment_.world().fabric().between_sites.latency;
  const bool narrow = plan.options.mirror.window_bytes * 1s / round_trip < 8 * kKiB;
  if (limited || narrow) deployment_.clients().Stop();
}

// No verb is of any use before every log has reached the peers.
Site* Story::PickWholePeer() {
  AwaitMirrored(deployment_, *primary_);
  const std::vector<Peer> peers = primary_->view().settings.peers;
  if (peers.empty()) return nullptr;
  const Peer& peer = rng_.Pick(peers);
  return peer.filter.prefixes.empty() ? &deployment_.site(peer.name) : nullptr;
}

bool Story::CanPromote() {
  const std::deque<Site>& sites = deployment_.sites();
  const bool heads_a_line =
      primary_ == &sites.front() && primary_->view().settings.peers.size() == 1;
  return sites.size() == 2 || (sites.size() == 3 && heads_a_line);
}

void Story::RideOutFaults() {
  spdlog::info("EPISODE: faults");
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  Site& other = deployment_.sites().back();
  const bool verifies = &other != primary_ && rng_.Chance(0.2);
  const auto verify = [&] { return operator_.Verify(*primary_, other); };
  if (verifies) Struggle("verify", verify);
  deployment_.RunFor(rng_.Between(1s, 7s));
  faults.Heal();
  deployment_.RunFor(rng_.Between(0s, 1s));
  if (verifies) {
    LetPeersCatchUp();
    operator_.Complete("verify", verify);
  }
  Settle(deployment_, *primary_);
}

// If the other domains can hold a stripe, everything must go on, with no eviction.
void Story::DoWithoutDomain(Site& site) {
  const std::string domain = site.DomainOf(rng_.Pick(site.nodes()));
  if (!site.HoldsAStripe(domain)) return;
  spdlog::info("EPISODE: {} does without {}", site.name(), domain);
  deployment_.clients().Start(60ms);
  deployment_.RunFor(rng_.Between(0s, 1s));
  for (Node* node : site.NodesIn(domain)) {
    node->machine.LosePower();
  }
  deployment_.RunFor(rng_.Between(0s, 2s));
  deployment_.clients().Stop();
  AwaitMirrored(deployment_, *primary_);
  site.BootStopped();
  Settle(deployment_, *primary_);
}

void Story::SwitchOver(Site& to) {
  spdlog::info("EPISODE: switchover to {}", to.name());
  Site& from = *std::exchange(primary_, &to);
  const auto switchover = [&] { return operator_.Switchover(from, to); };
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  Struggle("switchover", switchover);
  faults.Heal();
  LetPeersCatchUp();
  operator_.Complete("switchover", switchover);
  for (const LogId log : deployment_.logs()) {
    to.ledger(log).Promise(from.ledger(log).floor());
  }
  Settle(deployment_, to);
}

void Story::PromoteAndRejoin(Site& standby) {
  const bool consistent = deployment_.sites().size() == 2 && rng_.Chance(0.4);
  spdlog::info("EPISODE: promotion of {}{}", standby.name(), consistent ? ", consistent" : "");
  Site& old = *std::exchange(primary_, &standby);
  if (consistent && rng_.Chance(0.5)) CheckpointWithoutSource(standby, old);
  const bool given_up = deployment_.sites().size() == 2 && rng_.Chance(0.25);
  if (given_up) GiveUpOnPeer(old, standby);
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  deployment_.RunFor(rng_.Between(0s, 1s));
  if (rng_.Chance(0.5)) {
    spdlog::info("the link is cut");
    deployment_.world().fabric().Cut(old.name(), standby.name());
  }
  Promote(standby, faults, consistent);

  if (!given_up && rng_.Chance(0.5)) {
    deployment_.world().fabric().Heal();
    deployment_.Await("the old primary's stepping down",
                      [&] { return old.view().settings.IsFrozen(); });
  }
  // Going back below a watermark may go back past all of the old primary's checkpoints.
  Rejoin(old, faults, /*may_need_seed=*/consistent || given_up);
  Settle(deployment_, standby);
  operator_.AuditExports(standby);
}

void Story::Promote(Site& standby, Faults& faults, bool consistent) {
  const auto promote = [&] { return operator_.Promote(standby, consistent); };
  Struggle("promote", promote);
  faults.Heal();
  operator_.Complete("promote", [&] {
    // It may be unable to go back, but must find that out before it has dropped anything.
    consistent = standby.view().settings.role.cut_ms() != 0 || (consistent && rng_.Chance(0.8));
    return promote();
  });
}

void Story::Rejoin(Site& old, Faults& faults, bool may_need_seed) {
  bool reseed = rng_.Chance(0.2);
  const auto rejoin = [&] { return operator_.Rejoin(old, *primary_, reseed); };
  faults.Start();
  deployment_.RunFor(rng_.Between(0s, 2s));
  deployment_.world().fabric().Heal();
  Struggle("rejoin", rejoin);
  faults.Heal();
  operator_.Complete("rejoin", [&] {
    if (may_need_seed && rng_.Chance(0.2)) reseed = true;
    return rejoin();
  });
}

void Story::DropAndReseed(Site& standby) {
  spdlog::info("EPISODE: {} is dropped, and comes back", standby.name());
  const auto remove = [&] { return operator_.RemovePeer(*primary_, standby.name()); };
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  Struggle("peer remove", remove);
  faults.Heal();
  operator_.Complete("peer remove", remove);
  AwaitTrimmed(deployment_, *primary_);
  Rejoin(standby, faults, /*may_need_seed=*/true);
  Settle(deployment_, *primary_);
  operator_.AuditExports(*primary_);
}

void Story::LoseEtcd(Site& site) {
  spdlog::info("EPISODE: {} loses etcd", site.name());
  AwaitMirrored(deployment_, *primary_);
  const auto recover = [&, nodes = ListedNodes(site)] { return operator_.Recover(site, nodes); };
  Faults faults(deployment_, Faults::Limits::kLostEtcd);
  StartLoadAndFaults(faults);
  deployment_.RunFor(rng_.Between(0s, 3s));
  faults.WipeEtcd(site);
  if (rng_.Chance(0.5)) faults.Disaster(site, site.nodes().front());
  Struggle("recover", recover);
  faults.Heal();
  CompleteRecovery(site, recover);
}

// Up to m disks may have rotted or gone back in time, so every node that is left must answer.
void Story::LoseEtcdAfterUnseenLosses(Site& site) {
  spdlog::info("EPISODE: {} loses etcd after unseen losses", site.name());
  AwaitMirrored(deployment_, *primary_);
  const auto recover = [&, nodes = ListedNodes(site)] { return operator_.Recover(site, nodes); };
  Faults faults(deployment_, Faults::Limits::kNoNewMachines);
  StartLoadAndFaults(faults);
  deployment_.RunFor(rng_.Between(0s, 3s));
  faults.WipeEtcd(site);
  deployment_.RunFor(rng_.Between(0s, 3s));
  faults.Heal();
  deployment_.RunFor(5s);
  CompleteRecovery(site, recover);
}

void Story::CompleteRecovery(Site& site, const Operator::Verb& recover) {
  // An empty node exits if another, of a later release, has founded a cluster in the lost etcd.
  const auto start_refused_nodes = [&] {
    if (deployment_.plan().ceiling < FormatLevel::kNewest) site.BootStopped();
  };
  operator_.Complete("recover", [&] {
    start_refused_nodes();
    return recover();
  });
  start_refused_nodes();

  // What was said to the empty etcd has to be said again.
  site.PausePeers(false);
  for (Site& each : deployment_.sites()) {
    each.ReplaceGoneNodes();
  }
  Settle(deployment_, *primary_);
}

void Story::Seed(Site& empty) {
  spdlog::info("EPISODE: seeding");
  deployment_.clients().Start(20ms);
  deployment_.RunFor(rng_.Between(1s, 3s));
  if (rng_.Chance(0.9)) AwaitTrimmed(deployment_, *primary_);
  const auto add_peer = [&] {
    return operator_.AddPeer(*primary_, primary_->PeerFor(empty.name()));
  };
  Faults faults(deployment_);
  StartLoadAndFaults(faults);
  Struggle("peer add", add_peer);
  deployment_.RunFor(rng_.Between(0s, 3s));
  faults.Heal();
  operator_.Complete("peer add", add_peer);
  Settle(deployment_, *primary_);
  operator_.Complete("verify", [&] { return operator_.Verify(*primary_, empty); });
}

}  // namespace harbor::simulate
