#include "testkit/simulator/site.h"

#include <spdlog/spdlog.h>

#include "cli/operate/recover.h"
#include "cli/operate/unattended.h"
#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/promise.h"
#include "testkit/simulator/deployment.h"
#include "testkit/simulator/site_keys.h"
#include "testkit/simulator/watched_engines.h"

namespace harbor::simulate {
namespace {

template <class T>
void ChangeRecord(sim::Etcd& etcd, const std::string& key, const std::function<void(T&)>& change) {
  const MetaStore::Record record = etcd.Get(key);
  if (record.revision == 0) return;
  auto value = UnpackMeta<T>(record.value);
  change(value);
  etcd.Apply({.put = {{key, PackMeta(value)}}});
}

bool Serves(const View& view, const Node& node) {
  const Member* member = view.Find(node.id());
  return !node.gone && (member == nullptr || member->duty == Duty::kServing);
}

}  // namespace

std::shared_ptr<ServedLog> Node::Find(LogId log) const {
  if (core == nullptr || !machine.running()) return nullptr;
  const auto entered = machine.Enter();
  return core->logs().Find(log);
}

Site::Site(Deployment& deployment, SitePlan plan)
    : deployment_(deployment),
      plan_(std::move(plan)),
      admin_(deployment.world().AddMachine(name() + "-admin", name())),
      keys_(std::make_shared<SiteKeys>(name())) {
  if (deployment.plan().encrypted) keys_->Add();
  for (const LogId log : deployment.logs()) {
    const auto timeline = deployment.sites().empty()
                              ? std::make_shared<Timeline>()
                              : deployment.sites().front().ledger(log).timeline();
    ledgers_.emplace_back(deployment.verdict(), fmt::format("{} log {}", name(), Raw(log)),
                          plan_.filter, timeline);
  }
  for (const auto& [log, child] : deployment.plan().splits.children()) {
    etcd().Apply({.put = {{ChildKey(log), PackMeta(child)}}});
  }
}

void Site::AddBranchLedger(LogId log, Position fork) {
  if (branch_ledgers_.contains(log)) return;
  const std::string label =
      fmt::format("{} branch {} log {}", name(), BranchNumberOf(log), Raw(ParentOf(log)));
  branch_ledgers_.try_emplace(log, deployment_.verdict(), label, plan_.filter,
                              ledger(ParentOf(log)).timeline()->Through(fork));
  ledger(log).Promise(fork);
}

Node& Site::node(NodeId id) { return *std::ranges::find(nodes_, id, &Node::id); }

sim::Etcd& Site::etcd() { return deployment_.world().etcd(name()); }

View Site::view() {
  View view;
  for (const auto& [key, record] : etcd().records()) {
    view.Merge(record);
  }
  return view;
}

Node* Site::Owner(LogId log) {
  const MetaStore::Record record = etcd().Get(OwnerKey(log));
  if (record.revision == 0) return nullptr;
  const auto owner =
      std::ranges::find(nodes_, UnpackMeta<harbor::Owner>(record.value).node, &Node::id);
  if (owner == nodes_.end() || owner->core == nullptr) return nullptr;
  if (!IsLandingStream(log)) return owner->Find(log) ? &*owner : nullptr;
  const auto entered = owner->machine.Enter();
  const auto is_open = [log](const LogStatus& stream) { return stream.id == log && stream.open; };
  return std::ranges::any_of(owner->core->Status().streams, is_open) ? &*owner : nullptr;
}

std::optional<LogStatus> Site::Status(LogId log) {
  const Node* owner = Owner(log);
  if (owner == nullptr) return std::nullopt;
  const auto entered = owner->machine.Enter();
  for (LogStatus& status : owner->core->Status().logs) {
    if (status.id == log && status.open) return std::move(status);
  }
  return std::nullopt;
}

const std::string& Site::DomainOf(const Node& node) const {
  const auto domain = plan_.domains.find(node.name());
  return domain == plan_.domains.end() ? node.name() : domain->second;
}

std::vector<Node*> Site::NodesIn(const std::string& domain) {
  std::vector<Node*> inside;
  for (Node& node : nodes_) {
    if (!node.gone && DomainOf(node) == domain) inside.push_back(&node);
  }
  return inside;
}

std::string Site::MachineOf(const Node& node) const {
  const auto machine = plan_.machines.find(node.name());
  return machine == plan_.machines.end() ? "" : machine->second;
}

std::vector<Node*> Site::NodesBeside(const Node& node) {
  const std::string machine = MachineOf(node);
  std::vector<Node*> beside;
  for (Node& other : nodes_) {
    const bool shares = !machine.empty() && !other.gone && MachineOf(other) == machine;
    if (shares || &other == &node) beside.push_back(&other);
  }
  return beside;
}

size_t Site::RoomOn(const std::function<bool(const Node&)>& counts) const {
  std::multiset<std::string> domains;
  std::set<std::string> machines;
  for (const Node& node : nodes_) {
    if (!counts(node)) continue;
    const std::string machine = MachineOf(node);
    if (machine.empty() || machines.insert(machine).second) domains.insert(DomainOf(node));
  }
  return RoomIn(domains, plan_.code);
}

bool Site::HoldsAStripe(std::string_view without_domain) {
  const View known = view();
  const auto counts = [&](const Node& node) {
    return Serves(known, node) && DomainOf(node) != without_domain;
  };
  return RoomOn(counts) >= plan_.code.width();
}

Node& Site::AddNode(const std::string& domain) {
  sim::Machine& machine = deployment_.world().AddMachine(plan_.NodeName(nodes_.size()), name());
  if (!domain.empty()) plan_.domains[machine.name()] = domain;
  Boot(nodes_.emplace_back(machine));
  return nodes_.back();
}

void Site::Boot(Node& node) {
  node.machine.Start();
  node.ceiling = installed ? installed(node) : deployment_.plan().ceiling;
  node.machine.Spawn(RunNode(node));
}

Node& Site::BootTwin(const Node& original) {
  const std::string host = fmt::format("{}-twin-{}", name(), twins_.size());
  Node& twin = twins_.emplace_back(deployment_.world().AddMachine(host, name()));
  twin.original = &original;
  twin.machine.drive().Restore(original.machine.drive().SyncedImage());
  Boot(twin);
  return twin;
}

void Site::BootStopped() {
  for (Node& node : nodes_) {
    if (!node.gone && !node.machine.running()) Boot(node);
  }
}

void Site::Destroy(Node& node) {
  node.gone = true;
  node.machine.LosePower();
  node.machine.drive().Wipe();
}

void Site::ReplaceGoneNodes() {
  const View known = view();
  size_t serving = 0;
  for (const Node& node : nodes_) {
    if (node.gone) SetDuty(node, Duty::kEvicted);
    if (Serves(known, node)) ++serving;
  }
  for (; serving < plan_.nodes || !HoldsAStripe(); ++serving) {
    AddNode();
  }
}

void Site::SetDuty(const Node& node, Duty duty) {
  ChangeRecord<Member>(etcd(), MemberKey(node.name()),
                       [=](Member& member) { member.SetDuty(duty); });
}

void Site::ChangeSettings(const std::function<void(Settings&)>& change) {
  ChangeRecord<Settings>(etcd(), SettingsKey(), [&](Settings& settings) {
    change(settings);
    ++settings.version;
  });
}

void Site::PausePeers(bool paused) {
  ChangeSettings([paused](Settings& settings) {
    for (Peer& peer : settings.peers) {
      peer.paused = paused;
    }
  });
}

Peer Site::PeerFor(const std::string& site) const {
  const SitePlan& plan = *std::ranges::find(deployment_.plan().sites, site, &SitePlan::name);
  Peer peer{.name = site,
            .filter = plan.filter,
            .bytes_per_second = deployment_.plan().ship_bytes_per_second};
  for (size_t number = 0; number < plan.nodes; ++number) {
    peer.addresses.push_back(plan.NodeName(number) + ":2");
  }
  return peer;
}

CoreOptions Site::OptionsFor(const Node& node) const {
  const Plan& plan = deployment_.plan();
  CoreOptions options = plan.options;
  options.self = {.name = node.name(),
                  .domain = DomainOf(node),
                  .address = node.machine.address(),
                  .link_address = node.machine.address(2),
                  .client_address = node.machine.address(3)};
  options.self.machine = MachineOf(node);
  options.self.release = kRelease;
  options.self.ceiling = node.ceiling;
  options.boot = std::to_string(node.boots);
  options.moved = node.starts_with_moved;
  for (size_t number = 0; number < plan_.nodes; ++number) {
    if (number < nodes_.size() && nodes_[number].unlisted) continue;
    const std::string listed = plan_.NodeName(number);
    options.listed_nodes.push_back({listed + ":1", {.node = NodeIdOf(listed)}});
  }
  options.initial = {.name = name(), .code = plan_.code, .logs = plan.logs};
  options.initial.role = name() == plan.sites.front().name ? Role::kPrimary : Role::kStandby;
  for (const std::string& site : plan_.ships_to) {
    options.initial.peers.push_back(PeerFor(site));
  }
  return options;
}

Task<> Site::RunNode(Node& node) {
  const Result<> ended = co_await Try(ServeAs(node));
  spdlog::warn("exits: {}", ended.error().what());
  deployment_.world().After(0s, [&machine = node.machine, loop = &node.machine.loop()] {
    if (&machine.loop() == loop) machine.Crash();
  });
}

// Work takes no time here, so it is a row of short sleeps, which a stopped machine stretches.
static Task<int> MeasureSimulatedSpeed() {
  constexpr int kSteps = 40;
  constexpr Duration kStep = 500us;
  const Instant began = Now();
  for (int step = 0; step < kSteps; ++step) {
    co_await Sleep(kStep);
  }
  co_return 100 * kSteps* kStep / (Now() - began);
}

Task<> Site::ServeAs(Node& node) {
  sim::Machine& machine = node.machine;
  EngineFactory& engines = machine.Own(WatchedEngines(*this, node, deployment_));
  const auto cpu_time = [this] {
    return Now().time_since_epoch() * deployment_.plan().cpu_percent / 100;
  };
  const auto recover = [this, &node](std::vector<Member> listed) {
    return RecoverAsDeputy(node.machine.network(), node.machine.meta(), keys_->Load(node.name()),
                           OptionsFor(node).initial, std::move(listed));
  };
  std::function<CpuPower()> measure_power;
  if (deployment_.plan().places_by_load) {
    measure_power = [&node] {
      return CpuPower{.millicores = 1000, .speed = 1000, .stolen_percent = node.stolen_percent};
    };
  }
  std::unique_ptr<Core> core = co_await Core::Start(
      {machine.network(), machine.disk(), machine.meta(), engines, cpu_time,
       [this] { return backlog_bytes; }, MeasureSimulatedSpeed, [this] { return core_wait; },
       [] { return Duration{}; }, [] { return std::nullopt; }, recover,
       [&node] { return node.is_synchronized; }, measure_power, PromoteAsDeputy,
       keys_->Load(node.name())},
      OptionsFor(node));
  node.core = &machine.Own(std::move(core));
  const std::unique_ptr<Node, void (*)(Node*)> forget(&node, [](Node* it) { it->core = nullptr; });
  co_await FirstOf(deployment_.monitor().WatchNode(*this, node), node.core->UntilDismissed());
}

}  // namespace harbor::simulate
