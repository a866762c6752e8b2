#include "cluster/detector.h"

#include <spdlog/spdlog.h>

#include "runtime/promise.h"

namespace harbor {
namespace {

// Silence is counted in missed pings, not in time, so that a node that was itself paused does not
// wake up and accuse others.
constexpr int kMisses = 3;
// Among reads, an answer could wait behind many megabytes.
constexpr Priority kPingPriority = Priority::kCommit;
constexpr size_t kWitnesses = 3;
constexpr Duration kLongestDispute = 16s;

}  // namespace

Task<uint32_t> AnswerPing(const Cluster& cluster, Ping ping) {
  if (ping.hold_ms > 0) co_await Sleep(1ms * ping.hold_ms);
  co_return cluster.settings().generation;
}

Task<> Detector::Run() {
  // When a whole site starts, the others are only a moment behind.
  co_await Sleep(options_.silence_limit / 2);
  co_await FirstOf(WatchSuccessor(0), WatchSuccessor(1), WatchSuccessor(2), DisputeBeingDown());
}

std::optional<NodeId> Detector::Successor(size_t place) const {
  const auto& members = cluster_.view().members;
  auto next = members.find(cluster_.self());
  while (true) {
    if (++next == members.end()) next = members.begin();
    if (next->first == cluster_.self()) return std::nullopt;
    if (next->second.up && place-- == 0) return next->first;
  }
}

Task<> Detector::WatchSuccessor(size_t place) {
  while (true) {
    const std::optional<NodeId> node = Self().up ? Successor(place) : std::nullopt;
    const Instant next_round = Now() + options_.ping_interval;
    int misses = 0;
    if (node) {
      const Member member = *cluster_.view().Find(*node);
      const auto revision = cluster_.view().RevisionOf(MemberKey(member.name));
      for (; misses < kMisses; ++misses) {
        const Duration hold = misses == 0 ? options_.ping_interval : 0s;
        const Ping ping{static_cast<uint32_t>(hold / 1ms)};
        const CallOptions options{kPingPriority, hold + options_.silence_limit / kMisses};
        auto generation = co_await Try(cluster_.Call(*node, ping, options));
        if (!generation.ok()) continue;
        if (*generation > cluster_.settings().generation) co_return;
        break;
      }
      if (misses == kMisses) {
        cluster_.Suspect(*node);
        const auto marked = co_await Try(MarkDown(member, revision));
        // Its neighbours may have died with it, so look at the next one at once.
        if (marked.ok() && !cluster_.view().Find(*node)->up) continue;
      }
    }
    co_await SleepUntil(next_round);
  }
}

Task<> Detector::MarkDown(Member member, MetaStore::Revision revision) {
  if (!Self().up) co_return;
  const std::string key = MemberKey(member.name);
  const std::string own_key = MemberKey(Self().name);
  member.up = false;
  member.since_ms = cluster_.clock().Civil();
  // A node that is itself marked down has no say.
  const auto outcome = co_await cluster_.Commit(
      {.expect = {{key, revision}, {own_key, cluster_.view().RevisionOf(own_key)}},
       .put = {{key, PackMeta(member)}},
       .get = {key, own_key}});
  if (outcome.applied) spdlog::info("marked {} down", member.name);
}

Task<> Detector::DisputeBeingDown() {
  const Incarnation incarnation = Self().incarnation;
  Duration wait = options_.ping_interval;
  Instant last_dispute = Now();
  while (true) {
    while (Self().up || Self().duty == Duty::kEvicted || Self().incarnation != incarnation) {
      co_await cluster_.changed().Wait();
    }
    // A node that only some others can reach would otherwise flap at full speed.
    if (Now() - last_dispute > kLongestDispute) wait = options_.ping_interval;
    co_await Sleep(wait);
    if (!co_await ReachesOthers()) continue;
    Member self = Self();
    if (self.up || self.duty == Duty::kEvicted || self.incarnation != incarnation) continue;
    self.up = true;
    self.since_ms = cluster_.clock().Civil();
    const std::string key = MemberKey(self.name);
    auto outcome = co_await Try(cluster_.Commit({.expect = {{key, cluster_.view().RevisionOf(key)}},
                                                 .put = {{key, PackMeta(self)}},
                                                 .get = {key}}));
    if (outcome.ok() && outcome->applied) {
      wait = std::min(2 * wait, kLongestDispute / 2);
      last_dispute = Now();
    }
  }
}

Task<bool> Detector::ReachesOthers() {
  std::vector<NodeId> others;
  for (const auto& [id, member] : cluster_.view().members) {
    if (id != cluster_.self() && member.duty != Duty::kEvicted) others.push_back(id);
  }
  if (others.empty()) co_return true;
  Gather<uint32_t> pings;
  for (size_t i = 0; i < kWitnesses; ++i) {
    const CallOptions options{kPingPriority, options_.silence_limit / kMisses};
    pings.Add(i, cluster_.Call(others[Random() % others.size()], Ping{}, options));
  }
  size_t reached = 0;
  while (auto ping = co_await pings.Next()) {
    if (ping->result.ok() && ++reached > kWitnesses / 2) co_return true;
  }
  co_return false;
}

}  // namespace harbor
