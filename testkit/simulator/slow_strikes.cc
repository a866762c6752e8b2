// The kinds of fault that make a node slow, and leave it up.

#include "testkit/simulator/faults.h"

namespace harbor::simulate {

Task<> Faults::TakeTurns(Node& node, Duration shortest, Duration longest) {
  const auto over = std::make_shared<bool>(false);
  UndoLater([over, &node] {
    *over = true;
    node.machine.Resume();
  });
  for (bool stopped = true; !*over; stopped = !stopped) {
    stopped ? node.machine.Pause() : node.machine.Resume();
    co_await Sleep(rng_.Between(shortest, longest));
  }
}

void Faults::Stutter(Site& /*site*/, Node& node) { scope_.Spawn(TakeTurns(node, 20ms, 150ms)); }

// Work takes no time here, so a short CPU is one that runs in slices.
void Faults::CapCpu(Site& /*site*/, Node& node) { scope_.Spawn(TakeTurns(node, 2ms, 8ms)); }

// To one other node, to a whole site, or to everyone.
void Faults::SlowPath(Site& site, Node& node) {
  const std::string other = rng_.OneOf<std::string>(
      {rng_.Pick(site.nodes()).name(), rng_.Pick(deployment_.sites()).name(), ""});
  slow_paths_[node.name()] = {other, rng_.OneOf<Duration>({5ms, 30ms, 300ms})};
  UndoLater([this, &node] { slow_paths_.erase(node.name()); });
}

Duration Faults::PathDelay(const sim::Host& one, const sim::Host& other) const {
  const auto found = slow_paths_.find(one.name);
  if (found == slow_paths_.end() || &one == &other) return 0s;
  const auto& [far_end, delay] = found->second;
  return far_end.empty() || far_end == other.name || far_end == other.site ? delay : 0s;
}

}  // namespace harbor::simulate
