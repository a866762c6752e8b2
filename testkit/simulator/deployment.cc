#include "testkit/simulator/deployment.h"

#include <spdlog/spdlog.h>

namespace harbor::simulate {

Deployment::Deployment(uint64_t seed, Plan plan) : world_(seed), plan_(std::move(plan)) {
  for (uint32_t log = 0; log < plan_.log_map().size(); ++log) {
    logs_.push_back(LogId{log});
  }
  world_.fabric().intercept = [this](const sim::Fabric::Message& message) {
    monitor_.SawMessage(message);
    return intercept ? intercept(message) : sim::Fabric::Fate{};
  };
  for (const SitePlan& site : plan_.sites) {
    sites_.emplace_back(*this, site);
  }
  for (Site& site : sites_) {
    while (site.nodes().size() < site.plan().nodes) {
      site.AddNode();
    }
  }
}

// The nodes' tasks refer to the members, so they end first.
Deployment::~Deployment() {
  drills_.Stop();
  world_.fabric().intercept = nullptr;
  for (Site& site : sites_) {
    site.admin().Crash();
    for (Node& node : site.nodes()) {
      node.machine.Crash();
    }
    for (Node& twin : site.twins()) {
      twin.machine.Crash();
    }
  }
}

Site& Deployment::site(std::string_view name) {
  const auto found = std::ranges::find(sites_, name, &Site::name);
  HARBOR_CHECK(found != sites_.end());
  return *found;
}

void Deployment::RunFor(Duration time) {
  RunUntil([] { return false; }, time);
}

bool Deployment::RunUntil(const std::function<bool()>& done, Duration limit) {
  const bool happened = world_.RunUntil([&] { return verdict_.broken() || done(); }, limit);
  verdict_.ThrowIfBroken();
  return happened;
}

void Deployment::Await(std::string_view what, const std::function<bool()>& done, Duration limit) {
  spdlog::debug("awaiting {}", what);
  const Instant deadline = Now() + limit;
  for (Duration wait = 10ms; !done(); wait = std::min<Duration>(2 * wait, 200ms)) {
    if (Now() >= deadline) throw Violation(fmt::format("no progress: {}\n{}", what, Describe()));
    RunFor(wait);
  }
}

std::string Deployment::Describe() {
  std::string text;
  const auto out = std::back_inserter(text);
  for (Site& site : sites_) {
    const View view = site.view();
    for (Node& node : site.nodes()) {
      const Member* member = view.Find(node.id());
      if (node.core == nullptr || member == nullptr || !member->TakesWork() || member->Full()) {
        fmt::format_to(out, "  {}: gone={} running={} takes_work={} full={}\n", node.name(),
                       node.gone, node.core != nullptr, member && member->TakesWork(),
                       member && member->Full());
      }
      if (node.core == nullptr) continue;
      const auto entered = node.machine.Enter();
      NodeStatus status = node.core->Status();
      std::ranges::move(status.branch_logs, std::back_inserter(status.logs));
      for (const LogStatus& log : status.logs) {
        fmt::format_to(
            out, "  {} log {} epoch {}: open={} writable={} {}..{} applied={} lost={} {}\n",
            node.name(), Raw(log.id), Raw(log.epoch), log.open, log.writable, log.first, log.last,
            log.applied, fmt::join(log.health.stripes_by_lost, "/"), log.problem);
        for (const auto& [name, peer] : log.peers) {
          fmt::format_to(out, "    to {}: watermark {} {}\n", name,
                         peer.watermark ? std::to_string(*peer.watermark) : "unknown",
                         peer.problem);
        }
      }
    }
  }
  return text;
}

}  // namespace harbor::simulate
