#include "bench/streams/noisy_hosts.h"

#include <cmath>

#include "storage/blocks/messages.h"

namespace harbor::simulate {
namespace {

constexpr double kMedianStolen = 0.09;
constexpr double kMostStolen = 0.6;
constexpr Duration kStop = 4ms;
constexpr Duration kWire = 1ms;
constexpr Duration kLatePacket = 6ms;
constexpr Duration kSync = 1500us;
constexpr Duration kLateSync = 20ms;
constexpr size_t kCardBytesPerMicrosecond = 125;

}  // namespace

NoisyHosts::NoisyHosts(Scenario& scenario, double scale, uint64_t seed) : rng_(seed) {
  scenario.world().fabric().within_site = {.latency = kWire, .jitter = 0us};
  for (Site& site : scenario.sites()) {
    double rank = 0.5;
    for (Node& node : site.nodes()) {
      const double quantile = rank++ / static_cast<double>(site.nodes().size());
      const double stolen = scale * kMedianStolen * std::sqrt(quantile / (1 - quantile));
      Host& host = hosts_[node.name()] = {&node, std::min(stolen, kMostStolen)};
      node.stolen_percent = static_cast<uint32_t>(100 * host.stolen);
      if (scale > 0) scope_.Spawn(Steal(host));
    }
  }
}

Scenario::Fate NoisyHosts::FateOf(const Scenario::Message& message) {
  const auto from = hosts_.find(message.from.name);
  const auto to = hosts_.find(message.to.name);
  if (from == hosts_.end() || to == hosts_.end()) return {};
  if (message.method == AppendBlocks::kMethod && message.reply == nullptr) {
    to->second.node->machine.drive().sync_time = kSync + Hiccup(to->second.stolen, kLateSync);
  }
  if (from == to) return {};
  size_t bytes = message.request.size();
  if (message.reply != nullptr) bytes = message.reply->ok() ? (*message.reply)->size() : 0;
  Instant& leaves = from->second.card_free_at;
  leaves = std::max(leaves, Now()) + 1us * (bytes / kCardBytesPerMicrosecond);
  // A connection keeps its order.
  Instant& arrives = last_arrival_[{message.from.number, message.to.number}];
  arrives = std::max(arrives, leaves + Hiccup(from->second.stolen, kLatePacket) +
                                  Hiccup(to->second.stolen, kLatePacket));
  return {.delay = arrives - Now()};
}

Duration NoisyHosts::Exponential(Duration mean) {
  const double uniform = static_cast<double>(rng_.Between(1, 1'000'000)) / 1e6;
  return std::chrono::duration_cast<Duration>(mean * -std::log(uniform));
}

Duration NoisyHosts::Hiccup(double chance, Duration mean) {
  return rng_.Chance(chance) ? Exponential(mean) : 0us;
}

Task<> NoisyHosts::Steal(Host& host) {
  const auto running = std::chrono::duration_cast<Duration>(kStop * (1 / host.stolen - 1));
  while (true) {
    co_await Sleep(Exponential(running));
    host.node->machine.Pause();
    co_await Sleep(Exponential(kStop));
    host.node->machine.Resume();
  }
}

}  // namespace harbor::simulate
