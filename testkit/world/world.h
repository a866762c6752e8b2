#pragma once

// Machines, a network and etcd on one thread, in simulated time. A seed replays exactly.
//
//   sim::World world(seed);  // Declare it first, so that it goes last.
//   sim::Machine& node = world.AddMachine("n1");
//   RpcServer& server = node.Own(std::make_unique<RpcServer>());
//   node.Own(world.Run(node.Call(BlockStore::Open(node.disk(), server, ...))));
//   node.network().Serve(&server);
//   Bytes bytes = world.Run(world.network().Call(AnyoneAt(node.address()), ReadBlocks{...}));
//   node.LosePower();
//   node.Start();
//
// The test's own code runs on a machine of its own, whose loop is current while the world exists.

#include <deque>

#include "testkit/world/machine.h"

namespace harbor::sim {

class World {
 public:
  static constexpr Duration kPatience = 30min;

  explicit World(uint64_t seed = 1);
  World(const World&) = delete;
  ~World();

  // Comes with an empty process running. Machines of one site form a cluster and share an etcd.
  Machine& AddMachine(std::string name, std::string site = "main");
  Fabric& fabric() { return fabric_; }
  Etcd& etcd(const std::string& site = "main");
  Scheduler& scheduler() { return scheduler_; }
  Rng& rng() { return scheduler_.rng(); }
  uint64_t trace_hash() const { return scheduler_.trace_hash(); }
  Duration elapsed() const { return scheduler_.now() - Scheduler::kStart; }

  // The test's own machine, in the site "main".
  Machine& tester() { return machines_.front(); }
  Network& network() { return tester().network(); }
  MetaStore& meta() { return tester().meta(); }

  // Runs the world until the task ends, and gives its value or throws its Error. Throws
  // std::logic_error if it has not ended within `limit`.
  template <class T>
  ValueOf<T> Run(Task<T> task, Duration limit = kPatience) {
    return std::move(*Attempt(std::move(task), limit));
  }
  // The same, but gives the Error as a result.
  template <class T>
  Result<ValueOf<T>> Attempt(Task<T> task, Duration limit = kPatience);

  void RunFor(Duration time);
  // Asks `done` after every event. Returns false if it is still false after `limit`.
  bool RunUntil(const std::function<bool()>& done, Duration limit = kPatience);
  // Runs `action` later, outside every machine.
  void After(Duration delay, Loop::Callback action);

 private:
  template <class T>
  static Task<> Keep(Task<T> task, std::optional<Result<ValueOf<T>>>& result) {
    result.emplace(co_await Try(std::move(task)));
  }

  Scheduler scheduler_;
  SimLoop outside_{scheduler_, "world"};
  Fabric fabric_{scheduler_, outside_};
  std::map<std::string, Etcd> etcds_;
  std::deque<Machine> machines_;
  Loop* outer_loop_ = Loop::current;
};

template <class T>
Result<ValueOf<T>> World::Attempt(Task<T> task, Duration limit) {
  std::optional<Result<ValueOf<T>>> result;
  Scope scope;
  scope.Spawn(Keep(std::move(task), result));
  if (!RunUntil([&] { return result.has_value(); }, limit)) {
    throw std::logic_error("a task did not end within its limit of simulated time");
  }
  return std::move(*result);
}

}  // namespace harbor::sim
