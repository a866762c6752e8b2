#pragma once

#include "testkit/simulator/clients.h"
#include "testkit/simulator/drills.h"
#include "testkit/simulator/monitor.h"
#include "testkit/simulator/site.h"

namespace harbor::simulate {

// Whole clusters of real nodes in one simulated world, with the promises checked as they run.
// Whatever runs the world throws Violation as soon as one is broken.
class Deployment {
 public:
  // The nodes are starting when this returns.
  Deployment(uint64_t seed, Plan plan);
  ~Deployment();

  sim::World& world() { return world_; }
  sim::Rng& rng() { return world_.rng(); }
  const Plan& plan() const { return plan_; }
  // For nodes that start from now on.
  CoreOptions& options() { return plan_.options; }
  const std::vector<LogId>& logs() const { return logs_; }
  std::deque<Site>& sites() { return sites_; }
  Site& site(std::string_view name);
  Verdict& verdict() { return verdict_; }
  Monitor& monitor() { return monitor_; }
  Clients& clients() { return clients_; }
  Drills& drills() { return drills_; }

  // Decides the fate of each message.
  std::function<sim::Fabric::Fate(const sim::Fabric::Message&)> intercept;

  void RunFor(Duration time);
  // Asks `done` after every event.
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  // Asks `done` every few milliseconds. It is a violation if it is still false after `limit`.
  void Await(std::string_view what, const std::function<bool()>& done, Duration limit = kPatience);
  template <class T>
  Result<ValueOf<T>> Attempt(Task<T> task);

  // One line for each log and node that is not well.
  std::string Describe();

  // Longer than the longest that a node waits for one lost message.
  static constexpr Duration kPatience = 120s;

 private:
  template <class T>
  static Task<> Deliver(Task<T> task, Future<ValueOf<T>> future) {
    future.Set(co_await Try(std::move(task)));
  }

  sim::World world_;
  Plan plan_;
  std::vector<LogId> logs_;
  Verdict verdict_;
  std::deque<Site> sites_;
  Monitor monitor_{*this};
  Clients clients_{*this};
  Drills drills_{*this};
};

template <class T>
Result<ValueOf<T>> Deployment::Attempt(Task<T> task) {
  const Future<ValueOf<T>> future;
  Scope scope;
  scope.Spawn(Deliver(std::move(task), future));
  if (!RunUntil([&] { return future.ready(); }, kPatience)) {
    throw Violation("no progress: a request hangs\n" + Describe());
  }
  return world_.Attempt(future.Get());
}

}  // namespace harbor::simulate
