#include "testkit/world/machine.h"

#include "testkit/world/world.h"

namespace harbor::sim {

Machine::Process::Process(World& world, Host& host, Drive& drive)
    : loop(world.scheduler(), host.name),
      network(world.fabric(), host, loop),
      disk(drive.Mount(loop)),
      meta(world.etcd(host.site).Connect(host, loop)) {}

Machine::Machine(World& world, Host& host) : world_(world), host_(host), drive_(world.rng()) {
  Start();
}

void Machine::Spawn(Task<> task) {
  const auto entered = Enter();
  process().tasks.Spawn(std::move(task));
}

void Machine::Start() {
  if (!processes_.empty()) Crash();
  processes_.push_back(std::make_unique<Process>(world_, host_, drive_));
  loop().set_wall_skew(wall_skew_);
  host_.powered = true;
  host_.network = &process().network;
}

void Machine::End(Process& process) {
  const SimLoop::Entered entered(process.loop);
  process.loop.Stop();
  process.network.Serve(nullptr);
  process.tasks.Cancel();
  while (!process.owned.empty()) {
    const std::shared_ptr<void> last = std::move(process.owned.back());
    process.owned.pop_back();
  }
  process.loop.DropEvents();
}

void Machine::Crash() {
  drive_.SetTripwire(0, nullptr);
  End(process());
}

void Machine::LosePower(Drive::Unsynced unsynced) {
  host_.powered = false;
  Crash();
  drive_.LosePower(unsynced);
}

// The process's own code is on the stack, so it is silenced now and taken apart afterwards.
void Machine::EndSoon() {
  loop().Stop();
  world_.After(0s, [&ending = process()] { End(ending); });
}

void Machine::CrashAfter(size_t changes) {
  drive_.SetTripwire(changes, [this] { EndSoon(); });
}

void Machine::LosePowerAfter(size_t changes, Drive::Unsynced unsynced) {
  drive_.SetTripwire(changes, [this, unsynced] {
    host_.powered = false;
    EndSoon();
    drive_.LosePower(unsynced);
  });
}

void Machine::SetWallSkew(Duration skew) {
  wall_skew_ = skew;
  loop().set_wall_skew(skew);
}

}  // namespace harbor::sim
