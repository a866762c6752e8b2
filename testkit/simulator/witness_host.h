#pragma once

#include "node/fencing/witness_server.h"
#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// A running witness, at a site of its own which is named like it.
class WitnessHost {
 public:
  static constexpr const char* kName = "witness";

  explicit WitnessHost(Deployment& deployment)
      : machine_(deployment.world().AddMachine(kName, kName)) {
    Restart();
  }
  ~WitnessHost() { machine_.Crash(); }

  sim::Machine& machine() { return machine_; }
  void Restart() {
    machine_.Start();
    const auto entered = machine_.Enter();
    machine_.Own(std::make_unique<WitnessServer>(machine_.network()));
  }

 private:
  sim::Machine& machine_;
};

}  // namespace harbor::simulate
