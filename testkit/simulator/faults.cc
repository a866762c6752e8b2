#include "testkit/simulator/faults.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/site/founders.h"
#include "testkit/simulator/witness_host.h"

namespace harbor::simulate {

Task<> Faults::After(Duration delay, std::function<void()> action) {
  co_await Sleep(delay);
  action();
}

Faults::Faults(Deployment& deployment, Limits limits)
    : deployment_(deployment),
      rng_(deployment.rng()),
      limits_(limits),
      mean_gap_(rng_.OneOf<Duration>({200ms, 500ms, 1s})) {
  kinds_ = {{"crash", &Faults::Crash},
            {"power loss", &Faults::LosePower},
            {"death in disk work", &Faults::DieInDiskWork},
            {"site blackout", &Faults::BlackOutSite},
            {"clean stop", &Faults::StopCleanly},
            {"pause", &Faults::Pause},
            {"clock jump", &Faults::JumpClock},
            {"ambush", &Faults::SetAmbush},
            {"ambush", &Faults::SetAmbush},
            {"ambush", &Faults::SetAmbush},
            {"death of an owner and its stream", &Faults::KillOwnerWithStream},
            {"stranded owner", &Faults::StrandOwnerWithStream},
            {"disturbed landing", &Faults::DisturbLanding},
            {"overlapping stripes", &Faults::TearOverlappingStripes},
            {"ambush in a change of term", &Faults::AmbushChangeOfTerm},
            {"isolation", &Faults::Isolate},
            {"split site", &Faults::SplitSite},
            {"cut link", &Faults::CutLink},
            {"bad network", &Faults::DegradeNetwork},
            {"rerouted link", &Faults::RerouteLink},
            {"straggler", &Faults::Straggle},
            {"stutter", &Faults::Stutter},
            {"capped CPU", &Faults::CapCpu},
            {"slow path", &Faults::SlowPath},
            {"etcd outage", &Faults::StopEtcd},
            {"bad etcd", &Faults::DegradeEtcd},
            {"restart of etcd", &Faults::RestartEtcd},
            {"bit rot in etcd", &Faults::RotEtcd},
            {"stale etcd", &Faults::AnswerFromThePast},
            {"slow disk", &Faults::SlowDisk},
            {"full disks", &Faults::FillDisks},
            {"I/O errors", &Faults::FailDisk},
            {"unwritable disk", &Faults::FreezeDisk},
            {"bit rot", &Faults::Rot},
            {"bit rot beside a loss", &Faults::RotBesideLoss},
            {"wipe", &Faults::Wipe},
            {"disaster", &Faults::Disaster},
            {"rollback", &Faults::RollBack},
            {"dead machine", &Faults::ReplaceMachine},
            {"swapped addresses", &Faults::SwapAddresses},
            {"foreign disk", &Faults::InsertForeignDisk},
            {"twin", &Faults::StartTwin},
            {"drain", &Faults::Drain},
            {"checkpoint", &Faults::Checkpoint},
            {"paused peer", &Faults::PausePeer}};
  rng_.Shuffle(kinds_);
  kinds_.resize(rng_.OneOf<size_t>({3, 6, 12, kinds_.size()}));
  if (std::ranges::any_of(deployment.sites(), &Site::SharesDomains)) {
    const decltype(kinds_) of_domains = {{"domain blackout", &Faults::BlackOutDomain},
                                         {"cut-off domain", &Faults::CutOffDomain},
                                         {"lost domain", &Faults::LoseDomain},
                                         {"changed domain", &Faults::ChangeDomain}};
    for (size_t more = kinds_.size() / 3 + 1; more > 0; --more) {
      kinds_.push_back(rng_.Pick(of_domains));
    }
  }
  if (std::ranges::any_of(deployment.sites(), &Site::SharesMachines)) {
    const decltype(kinds_) of_machines = {{"machine blackout", &Faults::BlackOutMachine},
                                          {"cut-off machine", &Faults::CutOffMachine},
                                          {"lost machine", &Faults::LoseMachine}};
    for (size_t more = kinds_.size() / 3 + 1; more > 0; --more) {
      kinds_.push_back(rng_.Pick(of_machines));
    }
  }
  if (limits == Limits::kAnyNumberOfWipes || limits == Limits::kLostEtcd) {
    // If more than m copies lose their last blocks and keep the rest, they pass for a shorter log.
    std::erase_if(kinds_, [](const auto& kind) {
      return kind.second == &Faults::Rot || kind.second == &Faults::RotBesideLoss ||
             kind.second == &Faults::RollBack;
    });
  }
  if (limits == Limits::kAnyNumberOfWipes) {
    kinds_.insert(kinds_.end(), kinds_.size() / 2 + 1, {"wipe", &Faults::Wipe});
  }
  deployment.intercept = [this](const sim::Fabric::Message& message) { return Intercept(message); };
}

Faults::~Faults() { deployment_.intercept = nullptr; }

void Faults::Start() { scope_.Spawn(Run()); }

Task<> Faults::Run() {
  while (true) {
    co_await Sleep(rng_.Chance(0.25) ? rng_.Between(0ms, 20ms) : rng_.Between(0ms, 2 * mean_gap_));
    Site& site = rng_.Pick(deployment_.sites());
    const std::vector<LogId> logs = LogsAndStreams(site.view());
    Node* node = !logs.empty() && rng_.Chance(0.6) ? site.Owner(rng_.Pick(logs)) : nullptr;
    if (node == nullptr) node = &rng_.Pick(site.nodes());
    if (node->gone) continue;
    const auto [name, strike] = rng_.Pick(kinds_);
    spdlog::info("FAULT {} at {}", name, node->name());
    (this->*strike)(site, *node);
  }
}

// A cluster's founders wait for a node that never joined, until they restart without it.
void Faults::UnlistLostFounders(Site& site) {
  if (limits_ == Limits::kLostEtcd) return;
  const View view = site.view();
  if (HasMadeLogs(view)) return;
  bool is_file_new = false;
  for (Node& node : site.nodes()) {
    if (!node.gone || view.Find(node.id()) != nullptr) continue;
    is_file_new |= !std::exchange(node.unlisted, true);
  }
  for (Node& node : site.nodes()) {
    if (is_file_new && node.machine.running()) site.Boot(node);
  }
}

void Faults::Heal() {
  spdlog::info("HEAL");
  ambush_.reset();
  awaits_revocation_ = false;
  muted_.clear();
  while (!undos_.empty()) {
    undos_.extract(undos_.begin()).mapped()();
  }
  scope_.Cancel();
  for (Site& site : deployment_.sites()) {
    for (Node& node : site.nodes()) {
      node.machine.drive().SetTripwire(0, nullptr);
    }
    UnlistLostFounders(site);
    site.BootStopped();
  }
}

bool Faults::BearsLosses(Site& site, const Node* one_more) const {
  const auto is_lossy = [&](const Node& node) {
    return &node == one_more || lossy_.contains(node.name());
  };
  // One that has moved may have brought a block more than its domain should hold.
  const size_t brought = std::ranges::count_if(
      site.nodes(), [&](const Node& node) { return is_lossy(node) && node.moved; });
  const size_t placed =
      site.RoomOn([&](const Node& node) { return is_lossy(node) && !node.moved; });
  return brought + placed <= site.plan().code.m;
}

bool Faults::MayLoseData(Site& site, const Node& node) {
  if (foreign_.contains(node.name())) return false;
  if (limits_ == Limits::kLostEtcd && !etcd_lost_) return false;
  if (limits_ != Limits::kAnyNumberOfWipes && !BearsLosses(site, &node)) return false;
  spdlog::info("{} loses data", node.name());
  lossy_.insert(node.name());
  return true;
}

Duration Faults::DrawOutage() {
  return rng_.Between(0ms, rng_.OneOf<Duration>({50ms, 1s, 3s, 6s}));
}

void Faults::UndoLater(std::function<void()> undo) {
  const uint64_t number = ++undo_count_;
  undos_[number] = std::move(undo);
  scope_.Spawn(After(DrawOutage(), [this, number] { undos_.extract(number).mapped()(); }));
}

void Faults::BootLater(Site& site, Node& node) {
  UndoLater([&site, &node] {
    if (node.gone || node.machine.running()) return;
    spdlog::info("boots {}", node.name());
    site.Boot(node);
  });
}

sim::Fabric::Fate Faults::Intercept(const sim::Fabric::Message& message) {
  sim::Fabric::Fate fate;
  if (!methods_seen_.contains(message.method)) methods_seen_.emplace(message.method);
  if (muted_.contains(message.from.name)) return {.lost = true};
  if (stragglers_.contains(message.to.name) && rng_.Chance(0.5)) {
    fate.delay = rng_.Between(0s, 8s);
  }
  fate.delay += PathDelay(message.from, message.to) + PathDelay(message.to, message.from);
  InterceptLanding(message, fate);
  InterceptStripes(message, fate);
  if (ambush_ && ambush_->method == message.method &&
      (ambush_->sender.empty() || ambush_->sender == message.from.name) &&
      ambush_->countdown-- == 0) {
    ambush_.reset();
    Spring(rng_.Chance(0.7) == (message.reply == nullptr) ? message.from : message.to, fate);
  }
  return fate;
}

void Faults::Spring(const sim::Host& host, sim::Fabric::Fate& fate) {
  if (host.site == WitnessHost::kName) return;
  Site& site = deployment_.site(host.site);
  const auto node = std::ranges::find(site.nodes(), host.name, &Node::name);
  if (node == site.nodes().end() || node->gone) return;
  const Strike strike = rng_.OneOf({&Faults::Crash, &Faults::LosePower, &Faults::Pause,
                                    &Faults::Isolate, &Faults::Wipe, &Faults::BlackOutSite});
  spdlog::info("the ambush strikes {}", host.name);
  if (rng_.Chance(0.3)) fate.delay = rng_.Between(0s, 5s);
  if (rng_.Chance(0.7)) muted_.insert(host.name);
  const auto entered = deployment_.world().tester().Enter();
  scope_.Spawn(After(0s, [this, strike, &site, &node = *node] {
    muted_.erase(node.name());
    if (!node.gone) (this->*strike)(site, node);
  }));
}

void Faults::SetAmbush(Site& /*site*/, Node& node) {
  if (methods_seen_.empty()) return;
  // Half the time a takeover follows, so that the ambush can fall in it.
  ambush_ = {rng_.Chance(0.4) ? "blocks.append" : rng_.Pick(methods_seen_), rng_.Below(30)};
  spdlog::info("the ambush waits for {}", ambush_->method);
  if (rng_.Chance(0.5)) Crash(deployment_.site(node.machine.site()), node);
}

}  // namespace harbor::simulate
