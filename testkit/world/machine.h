#pragma once

#include "testkit/world/drive.h"
#include "testkit/world/etcd.h"
#include "testkit/world/sim_network.h"

namespace harbor::sim {

class World;

// A machine with one drive, running one process at a time.
class Machine {
 public:
  Machine(World& world, Host& host);

  const std::string& name() const { return host_.name; }
  const std::string& site() const { return host_.site; }
  // Any other port reaches it too.
  Address address(int port = 1) const { return fmt::format("{}:{}", host_.ip, port); }
  Drive& drive() { return drive_; }

  // The latest process's. They stay valid after it ends, but do nothing.
  SimLoop& loop() { return process().loop; }
  Network& network() { return process().network; }
  std::shared_ptr<Disk> disk() { return process().disk; }
  MetaStore& meta() { return *process().meta; }

  // Makes this machine's loop current until the result is destroyed.
  SimLoop::Entered Enter() { return SimLoop::Entered(loop()); }
  // Runs a task in the process until either ends. An Error that escapes it stops the test.
  void Spawn(Task<> task);
  // Runs a task in the process, for a caller on another loop. kUnreachable if the process ends.
  template <class T>
  Task<ValueOf<T>> Call(Task<T> task);
  // Keeps an object until the process ends. Objects go in reverse order, after tasks and handlers.
  template <class T>
  T& Own(std::unique_ptr<T> object) {
    T& owned = *object;
    process().owned.emplace_back(std::move(object));
    return owned;
  }

  bool running() const { return !processes_.back()->loop.stopped(); }
  // Starts a new, empty process, with the power on. Crashes the one that is running, if any.
  void Start();
  // Kills the process. Callers get kUnreachable, and unsynced writes stay as they are.
  void Crash();
  // Callers get kTimeout, and unsynced writes are lost, kept or torn.
  void LosePower(Drive::Unsynced unsynced = Drive::Unsynced::kRandom);
  // The same, in the middle of disk work: once the drive has taken `changes` more changes.
  void CrashAfter(size_t changes);
  void LosePowerAfter(size_t changes, Drive::Unsynced unsynced = Drive::Unsynced::kRandom);

  // A paused process is silent, and finds its timers overdue and its messages waiting afterwards.
  void Pause() { loop().Pause(); }
  void Resume() { loop().Resume(); }
  // Cuts it off from all other machines and from etcd.
  void Isolate(bool isolated = true) { host_.isolated = isolated; }
  bool isolated() const { return host_.isolated; }
  void SetWallSkew(Duration skew);

 private:
  struct Process {
    Process(World& world, Host& host, Drive& drive);

    SimLoop loop;
    SimNetwork network;
    std::shared_ptr<Disk> disk;
    std::unique_ptr<MetaStore> meta;
    std::vector<std::shared_ptr<void>> owned;
    Scope tasks;
  };

  // Hands a task's outcome to a caller on another loop, even if the task is cancelled.
  template <class T>
  struct Answer {
    ~Answer() {
      caller.Post([future = future, result = result] { future.Set(std::move(*result)); });
    }

    Loop& caller;
    Future<T> future;
    std::shared_ptr<Result<T>> result =
        std::make_shared<Result<T>>(Error(Fault::kUnreachable, "the process ended"));
  };

  template <class T>
  static Task<> RunAndAnswer(Task<T> task, SimLoop& loop, Loop& caller, Future<ValueOf<T>> future) {
    const Answer<ValueOf<T>> answer{caller, future};
    if (loop.stopped()) co_return;
    if (loop.paused()) co_await Sleep(0s);
    auto result = co_await Try(std::move(task));
    if (!loop.stopped()) *answer.result = std::move(result);
  }

  Process& process() { return *processes_.back(); }
  static void End(Process& process);
  void EndSoon();

  World& world_;
  Host& host_;
  Drive drive_;
  Duration wall_skew_{};
  std::vector<std::unique_ptr<Process>> processes_;
};

template <class T>
Task<ValueOf<T>> Machine::Call(Task<T> task) {
  const Future<ValueOf<T>> future;
  Spawn(RunAndAnswer(std::move(task), loop(), *Loop::current, future));
  co_return co_await future.Get();
}

}  // namespace harbor::sim
