// The kinds of fault.

#include <spdlog/spdlog.h>

#include "node/messages/log_messages.h"
#include "testkit/simulator/faults.h"

namespace harbor::simulate {
namespace {

constexpr size_t kMostExtraNodes = 4;

Task<> LeaveAndExit(sim::World& world, Node& node) {
  co_await node.core->Leave();
  world.After(0s, [&machine = node.machine, loop = &node.machine.loop()] {
    if (&machine.loop() == loop) machine.Crash();
  });
}

Task<> AskForCheckpoint(Site& site, LogId log) {
  (void)co_await Try(site.CallOwner(log, CheckpointLog{log}));
}

}  // namespace

void Faults::Crash(Site& site, Node& node) {
  node.machine.Crash();
  BootLater(site, node);
}

void Faults::LosePower(Site& site, Node& node) {
  node.machine.LosePower();
  BootLater(site, node);
}

void Faults::DieInDiskWork(Site& site, Node& node) {
  if (rng_.Chance(0.3)) site.Boot(node);
  if (rng_.Chance(0.7)) {
    node.machine.LosePowerAfter(rng_.Below(20));
  } else {
    node.machine.CrashAfter(rng_.Below(20));
  }
  BootLater(site, node);
}

void Faults::BlackOutSite(Site& site, Node& /*node*/) {
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
    if (rng_.Chance(0.3)) BootLater(site, node);
  }
  UndoLater([&site] { site.BootStopped(); });
}

void Faults::StopCleanly(Site& site, Node& node) {
  if (node.core == nullptr || !node.machine.running() || node.machine.loop().paused()) return;
  node.machine.Spawn(LeaveAndExit(deployment_.world(), node));
  UndoLater([&site, &node] {
    if (!node.gone) site.Boot(node);
  });
}

void Faults::Pause(Site& /*site*/, Node& node) {
  node.machine.Pause();
  UndoLater([&node] { node.machine.Resume(); });
}

void Faults::JumpClock(Site& site, Node& node) {
  const Duration reach = rng_.OneOf<Duration>({100ms, 3s, 1h, 24h});
  const Duration skew = rng_.Between(0s, 2 * reach) - reach;
  const bool whole_site = rng_.Chance(0.3);
  const bool for_good = rng_.Chance(0.3);
  const auto set = [&site, &node, whole_site](Duration to) {
    for (Node& one : site.nodes()) {
      if (whole_site || &one == &node) one.machine.SetWallSkew(to);
    }
  };
  set(skew);
  if (!for_good) UndoLater([set] { set(0s); });
}

void Faults::Isolate(Site& /*site*/, Node& node) {
  node.machine.Isolate();
  UndoLater([&node] { node.machine.Isolate(false); });
}

void Faults::SplitSite(Site& site, Node& node) {
  const bool outward = rng_.Chance(0.7);
  const bool inward = !outward || rng_.Chance(0.6);
  std::set<std::string> side = {node.name()};
  for (size_t more = rng_.Below(site.nodes().size()); more > 0; --more) {
    side.insert(rng_.Pick(site.nodes()).name());
  }
  Split(site, side, outward, inward);
}

void Faults::Split(Site& site, const std::set<std::string>& side, bool outward, bool inward) {
  sim::Fabric& fabric = deployment_.world().fabric();
  for (const std::string& inside : side) {
    for (const Node& other : site.nodes()) {
      if (side.contains(other.name())) continue;
      if (outward) fabric.CutOneWay(inside, other.name());
      if (inward) fabric.CutOneWay(other.name(), inside);
    }
  }
  if (rng_.Chance(0.5)) site.etcd().cut_off = side;
  UndoLater([&fabric, &site] {
    fabric.Heal();
    site.etcd().cut_off.clear();
  });
}

void Faults::CutLink(Site& site, Node& node) {
  sim::Fabric& fabric = deployment_.world().fabric();
  Site& other = rng_.Pick(deployment_.sites());
  if (&other == &site) return;
  if (rng_.Chance(0.5)) return CutPartOfLink(site, node, other);
  fabric.CutOneWay(site.name(), other.name());
  if (rng_.Chance(0.6)) fabric.CutOneWay(other.name(), site.name());
  UndoLater([&fabric] { fabric.Heal(); });
}

// Some nodes lose their path to the other site, or to some of its nodes, in one direction or both.
void Faults::CutPartOfLink(Site& site, Node& node, Site& other) {
  sim::Fabric& fabric = deployment_.world().fabric();
  std::string near = node.name();
  for (size_t cuts = rng_.OneOf({1, 1, 2, 6}); cuts > 0; --cuts) {
    const std::string far = rng_.Chance(0.7) ? other.name() : rng_.Pick(other.nodes()).name();
    const bool outward = rng_.Chance(0.6);
    spdlog::info("{} loses its path to or from {}", near, far);
    if (outward) fabric.CutOneWay(near, far);
    if (!outward || rng_.Chance(0.5)) fabric.CutOneWay(far, near);
    near = rng_.Pick(site.nodes()).name();
  }
  // A detour takes a second or two to begin, and other faults should meet it.
  UndoLater([this, &fabric] { UndoLater([&fabric] { fabric.Heal(); }); });
}

void Faults::DegradeNetwork(Site& /*site*/, Node& /*node*/) {
  sim::Fabric& fabric = deployment_.world().fabric();
  const bool between = rng_.Chance(0.6);
  sim::LinkConditions& link = between ? fabric.between_sites : fabric.within_site;
  link.loss = rng_.OneOf({0.0, 0.005, 0.05});
  link.duplication = rng_.OneOf({0.0, 0.05, 0.5});
  link.reordering = rng_.OneOf({0.0, 0.05, 0.5});
  link.reordering_delay = rng_.OneOf<Duration>({5ms, 100ms, 3s});
  if (between) link.bytes_per_second = rng_.OneOf<uint64_t>({0, 10 * kKiB});
  UndoLater([&link] { link = {.latency = link.latency, .jitter = link.jitter}; });
}

// For good: healing does not undo it.
void Faults::RerouteLink(Site& /*site*/, Node& /*node*/) {
  deployment_.world().fabric().between_sites.latency =
      rng_.OneOf<Duration>({2ms, 20ms, 95ms, 250ms});
}

void Faults::Straggle(Site& /*site*/, Node& node) {
  stragglers_.insert(node.name());
  UndoLater([this, &node] { stragglers_.erase(node.name()); });
}

void Faults::StopEtcd(Site& site, Node& node) {
  sim::Etcd& etcd = site.etcd();
  if (rng_.Chance(0.5)) {
    etcd.down = true;
  } else {
    etcd.cut_off.insert(node.name());
  }
  UndoLater([&etcd] {
    etcd.down = false;
    etcd.cut_off.clear();
  });
}

void Faults::DegradeEtcd(Site& site, Node& /*node*/) {
  sim::Etcd& etcd = site.etcd();
  etcd.latency = rng_.OneOf<Duration>({1ms, 50ms, 800ms});
  etcd.lost_reply_chance = rng_.OneOf({0.0, 0.3});
  etcd.late_commit_chance = rng_.OneOf({0.0, 0.3});
  UndoLater([&etcd] {
    etcd.latency = 1ms;
    etcd.lost_reply_chance = 0;
    etcd.late_commit_chance = 0;
  });
}

void Faults::WipeEtcd(Site& site) {
  spdlog::info("etcd is wiped");
  site.etcd().Wipe();
  etcd_lost_ = true;
}

void Faults::SlowDisk(Site& /*site*/, Node& node) {
  sim::Drive& drive = node.machine.drive();
  drive.sync_time = rng_.OneOf<Duration>({20ms, 200ms, 2s});
  UndoLater([&drive] { drive.sync_time = sim::Drive::kSyncTime; });
}

// Down to the reserve, or to the last bytes.
void Faults::FillDisks(Site& site, Node& node) {
  const bool all = rng_.Chance(0.5);
  const uint64_t left = rng_.Chance(0.7) ? deployment_.plan().options.blocks.disk_reserve : 0;
  for (Node& other : site.nodes()) {
    if (!all && &other != &node) continue;
    sim::Drive& drive = other.machine.drive();
    drive.capacity = drive.UsedBytes() + left + rng_.Below(4 * kKiB);
  }
  UndoLater([&site] {
    for (Node& other : site.nodes()) {
      other.machine.drive().capacity = sim::Drive::kCapacity;
    }
    site.BootStopped();
  });
}

// A block store refuses all writes after an error, so the cure includes a restart.
void Faults::FailDisk(Site& site, Node& node) {
  node.machine.drive().error_chance = rng_.OneOf({0.02, 0.2, 1.0});
  UndoLater([&site, &node] {
    node.machine.drive().error_chance = 0;
    if (!node.gone) site.Boot(node);
  });
}

void Faults::FreezeDisk(Site& site, Node& node) {
  node.machine.drive().read_only = true;
  UndoLater([&site, &node] {
    node.machine.drive().read_only = false;
    if (!node.gone) site.Boot(node);
  });
}

void Faults::Rot(Site& site, Node& node) {
  if (!MayLoseData(site, node)) return;
  bool in_journal = false;
  for (size_t flips = rng_.OneOf({1, 5, 40}); flips > 0; --flips) {
    const std::string path = node.machine.drive().Rot();
    spdlog::debug("rot in {}", path);
    in_journal |= path.starts_with("blocks/journal");
  }
  // That loses nothing until the power fails. If it fails later, a scrub must have made it
  // harmless.
  if (in_journal && rng_.Chance(0.5)) UndoLater([this, &site, &node] { LosePower(site, node); });
}

// So that a rebuild meets damage that nobody knows of.
void Faults::RotBesideLoss(Site& site, Node& node) {
  Rot(site, node);
  Wipe(site, rng_.Pick(site.nodes()));
}

void Faults::Wipe(Site& site, Node& node) {
  if (!MayLoseData(site, node)) return;
  LosePower(site, node);
  node.machine.drive().Wipe();
}

void Faults::Disaster(Site& site, Node& node) {
  BlackOutSite(site, node);
  for (size_t tries = 0; tries < 2U * site.plan().code.m; ++tries) {
    Wipe(site, rng_.Pick(site.nodes()));
  }
}

void Faults::RollBack(Site& site, Node& node) {
  if (foreign_.contains(node.name())) return;
  auto roll_back = [this, &site, &node, image = node.machine.drive().SyncedImage()] {
    if (node.gone || !MayLoseData(site, node)) return;
    LosePower(site, node);
    node.machine.drive().Restore(image);
  };
  scope_.Spawn(After(DrawOutage(), std::move(roll_back)));
}

void Faults::ReplaceMachine(Site& site, Node& node) {
  if (site.nodes().size() >= site.plan().nodes + kMostExtraNodes) return;
  if (!MayLoseData(site, node)) return;
  site.Destroy(node);
  UndoLater([&site, &node] { site.SetDuty(node, Duty::kEvicted); });
  if (MayAddMachines()) UndoLater([this, &site, &node] { AddStandIn(site, node); });
}

void Faults::Drain(Site& site, Node& node) {
  if (!MayAddMachines()) return;
  if (site.nodes().size() >= site.plan().nodes + kMostExtraNodes) return;
  AddStandIn(site, node);
  if (rng_.Chance(0.7)) site.SetDuty(node, Duty::kDraining);
}

void Faults::Checkpoint(Site& site, Node& /*node*/) {
  scope_.Spawn(AskForCheckpoint(site, rng_.Pick(deployment_.logs())));
}

void Faults::PausePeer(Site& site, Node& /*node*/) {
  site.PausePeers(true);
  UndoLater([&site] { site.PausePeers(false); });
}

}  // namespace harbor::simulate
