#include "testkit/simulator/plan.h"

namespace harbor::simulate {
namespace {

using Shipping = std::vector<std::vector<std::string>>;

Shipping ShippingOf(Topology topology) {
  switch (topology) {
    case Topology::kAlone:
      return {{}};
    case Topology::kPair:
      return {{"dr"}, {"primary"}};
    case Topology::kFanOut:
      return {{"dr", "far"}, {}, {}};
    case Topology::kChain:
      return {{"dr"}, {"far"}, {}};
    case Topology::kRing:
      return {{"dr"}, {"far"}, {"primary"}};
    case Topology::kDiamond:
      return {{"dr", "far"}, {"last"}, {"last"}, {}};
  }
  return {};
}

void ShrinkLimits(sim::Rng& rng, Plan& plan) {
  LogOptions& open_log = plan.options.open_log;
  open_log.retention = rng.OneOf<Duration>({0s, 0s, 500ms, 3s});
  open_log.heartbeat_interval = rng.OneOf<Duration>({300ms, 1s, 1s});
  open_log.flush_interval = rng.OneOf<Duration>({1s, 5s, 10min});
  open_log.slow_holder = rng.OneOf<Duration>({10ms, 50ms, 300ms});
  open_log.commit_bytes = rng.OneOf<size_t>({1, 500, 2 * kMiB});
  open_log.extent_bytes = rng.OneOf<size_t>({500, 4 * kKiB, 4 * kKiB, 64 * kKiB});
  open_log.directory_bytes = rng.OneOf<size_t>({2 * kKiB, 8 * kKiB, kMiB});
  open_log.tail_bytes = rng.OneOf<size_t>({1, 4 * kKiB, kMiB});
  // So that even a small site's census has relays.
  if (open_log.retention == 0s) open_log.census_fanout = 2;

  MirrorOptions& mirror = plan.options.mirror;
  mirror.batch_interval = rng.OneOf<Duration>({1ms, 5ms, 50ms});
  mirror.batch_bytes = rng.OneOf<size_t>({200, 2 * kKiB, 512 * kKiB});
  mirror.window_bytes = mirror.batch_bytes * rng.OneOf<size_t>({4, 16});

  plan.options.repair.delay = rng.OneOf<Duration>({500ms, 3s, 10min});
  plan.options.repair.scrub_period = rng.OneOf<Duration>({10s, 168h, 168h});
  plan.options.blocks.journal_bytes = rng.OneOf<size_t>({8 * kKiB, 32 * kKiB});
  plan.options.blocks.slow_disk = rng.OneOf<Duration>({1ms, 10ms, 40ms});
  plan.engine.buffer_bytes = rng.OneOf<size_t>({2 * kKiB, 8 * kKiB, 64 * kKiB});
  plan.engine.part_bytes = rng.OneOf<size_t>({4 * kKiB, 64 * kKiB});
  plan.engine.max_tables = rng.Between(2, 5);
  plan.cold_share = rng.OneOf({0.0, 0.02, 0.3});
  plan.longest_cold_read = rng.OneOf<Duration>({1ms, 10ms, 50ms});
}

}  // namespace

Plan MakePlan(Topology topology, Code code) {
  constexpr std::array kNames = {"primary", "dr", "far", "last"};
  Plan plan;
  for (const auto& peers : ShippingOf(topology)) {
    const Code site_code = plan.sites.empty() ? Code{1, 2} : code;
    plan.sites.push_back({kNames[plan.sites.size()], site_code, site_code.width() + 2, peers});
  }
  plan.options.blocks.journal_bytes = 32 * kKiB;
  plan.options.blocks.disk_reserve = 4 * kMiB;
  plan.options.blocks.rest_after = 5s;
  plan.options.open_log.retention = 0s;
  plan.options.open_log.extent_bytes = 16 * kKiB;
  plan.options.open_log.lands_alone = true;
  // With 0, every batch of a primary goes the way of a large one.
  if (const char* bytes = std::getenv("HARBOR_SIM_LANDING_BYTES")) {
    plan.options.open_log.landing_bytes = std::stoul(bytes);
  }
  return plan;
}

Plan DrawPlan(sim::Rng& rng) {
  using enum Topology;
  const bool several_peers = rng.Chance(0.15);
  Plan plan = MakePlan(several_peers     ? rng.OneOf({kFanOut, kChain, kRing, kDiamond})
                       : rng.Chance(0.2) ? kAlone
                                         : kPair);
  for (SitePlan& site : plan.sites) {
    site.code = rng.OneOf<Code>({{1, 2}, {1, 2}, {2, 1}, {2, 2}, {2, 2}, {3, 2}});
    site.nodes = site.code.width() + rng.Between(0, 2);
  }
  SitePlan& last = plan.sites.back();
  // The narrowest code whose landing streams have one of their own.
  if (last.code == Code{2, 2} && last.nodes == 5) last.code = {3, 1};
  if (!several_peers && rng.Chance(0.03)) {
    last.code = {10, 4};
    last.nodes = rng.Between(14, 18);
  }
  // Enough nodes that some learn the view from relays.
  if (!several_peers && rng.Chance(0.005)) last.nodes = 30;
  if (several_peers && last.ships_to.empty() && rng.Chance(0.5)) last.filter = {{"a"}};
  if (plan.sites.size() == 2 && rng.Chance(0.5)) {
    last.ships_to.clear();
    if (rng.Chance(0.25)) plan.sites.front().ships_to.clear();
    if (rng.Chance(0.3)) last.filter = {{"a"}};
  }
  // The last of a fan-out is left for a seed whose source changes.
  if (plan.sites.size() == 3 && plan.sites[0].ships_to.size() == 2 && rng.Chance(0.5)) {
    plan.sites[0].ships_to.pop_back();
  }
  plan.logs = rng.OneOf({1, 1, 1, 2, 3});
  if (rng.Chance(0.1)) plan.ship_bytes_per_second = 64 * kKiB;
  ShrinkLimits(rng, plan);
  if (plan.options.open_log.slow_holder == 50ms) plan.options.open_log.hand_over_after = 0s;
  // Most nodes then reach etcd through relays, some through two or three.
  if (plan.options.open_log.flush_interval == 1s) plan.options.relays = {.roots = 1, .fanout = 2};
  // Enough nodes for whole copies to commit on five.
  for (SitePlan& site : plan.sites) {
    if (site.code.k == 1 && plan.options.mirror.batch_interval == 5ms) site.nodes += 3;
  }
  // So many that the nodes store, collect and check in more rarely.
  if (plan.logs == 3 && plan.options.mirror.batch_interval == 50ms && plan.cold_share == 0 &&
      last.nodes <= 5) {
    plan.logs = 4 * last.nodes;
  }
  plan.options.open_log.landing = rng.Chance(0.85);
  // Batches then go now to a stream, and now to the log's own stripes.
  if (size_t& most = plan.options.open_log.landing_bytes; !plan.options.open_log.landing) {
    most = std::min<size_t>(most, 200);
  }
  plan.options.open_log.store_interval = rng.OneOf<Duration>({20ms, 500ms, 500ms, 3s});
  if (plan.options.open_log.store_interval != 3s) plan.options.open_log.warm_from_entries = 1;
  // Commits then outlast the tick, so logs send batches ahead.
  if (plan.options.open_log.store_interval == 20ms) plan.options.open_log.commit_interval = 20us;
  // Nodes then get streams of their own, and lose them, as their logs come and go.
  if (plan.options.blocks.journal_bytes == 8 * kKiB) plan.options.busy_bytes_per_second = 200;
  if (rng.Chance(0.02)) {
    plan.large_value_bytes = 600 * kKiB;
    plan.engine.part_bytes = 2 * kMiB;
    plan.options.blocks.disk_reserve = 64 * kMiB;
  }
  return plan;
}

void DrawDomains(sim::Rng& rng, SitePlan& site) {
  site.nodes += rng.Between(0, 3);
  std::multiset<std::string> drawn;
  while (RoomIn(drawn, site.code) < site.code.width()) {
    drawn.clear();
    const size_t domains = rng.Between(2, site.nodes);
    const bool even = rng.Chance(0.3);
    for (size_t number = 0; number < site.nodes; ++number) {
      const size_t rack = even ? number % domains : rng.Below(domains);
      site.domains[site.NodeName(number)] = *drawn.insert(fmt::format("rack-{}", rack));
    }
  }
}

void DrawMachines(sim::Rng& rng, SitePlan& site) {
  const size_t machines = site.nodes;
  const size_t most_disks = machines > 10 ? 2 : 3;
  for (size_t number = 0; number < machines; ++number) {
    // As a node from before the cluster had machines.
    if (rng.Chance(0.15)) continue;
    const std::string machine = fmt::format("machine-{}", number);
    const std::string first = site.NodeName(number);
    const std::string domain = site.domains.try_emplace(first, machine).first->second;
    site.machines[first] = machine;
    for (size_t more = rng.Below(most_disks); more > 0; --more) {
      const std::string node = site.NodeName(site.nodes++);
      site.machines[node] = machine;
      site.domains[node] = domain;
    }
  }
}

size_t RoomIn(const std::multiset<std::string>& domains, Code code) {
  size_t blocks = 0;
  for (auto domain = domains.begin(); domain != domains.end();
       domain = domains.upper_bound(*domain)) {
    blocks += std::min(domains.count(*domain), std::max<size_t>(code.m, 1));
  }
  return blocks;
}

}  // namespace harbor::simulate
