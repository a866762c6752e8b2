#pragma once

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

// Makes a simulated site's machines like those of journal/where-the-time-goes.md. Each has a share
// of its time stolen, and is slow to wake, to pass on a packet and to sync in proportion.
class NoisyHosts {
 public:
  // With a `scale` of 1, the median host loses 9% of its time, and a tenth lose over 26%.
  NoisyHosts(Scenario& scenario, double scale, uint64_t seed);

  Scenario::Fate FateOf(const Scenario::Message& message);

 private:
  struct Host {
    Node* node = nullptr;
    double stolen = 0;
    Instant card_free_at;
  };

  Duration Exponential(Duration mean);
  Duration Hiccup(double chance, Duration mean);
  Task<> Steal(Host& host);

  sim::Rng rng_;
  std::map<std::string, Host> hosts_;
  std::map<std::pair<size_t, size_t>, Instant> last_arrival_;
  Scope scope_;
};

}  // namespace harbor::simulate
