#include "testkit/world/world.h"

namespace harbor::sim {

World::World(uint64_t seed) : scheduler_(seed) { Loop::current = &AddMachine("tester").loop(); }

World::~World() {
  fabric_.intercept = nullptr;
  outside_.Stop();
  for (Machine& machine : machines_) {
    machine.Crash();
  }
  outside_.DropEvents();
  Loop::current = outer_loop_;
}

Machine& World::AddMachine(std::string name, std::string site) {
  return machines_.emplace_back(*this, fabric_.AddHost(std::move(name), std::move(site)));
}

Etcd& World::etcd(const std::string& site) {
  return etcds_.try_emplace(site, rng(), outside_).first->second;
}

void World::RunFor(Duration time) {
  RunUntil([] { return false; }, time);
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = scheduler_.now() + limit;
  while (!done()) {
    if (!scheduler_.Step(deadline)) return done();
  }
  return true;
}

void World::After(Duration delay, Loop::Callback action) {
  outside_.At(scheduler_.now() + delay, std::move(action));
}

}  // namespace harbor::sim
