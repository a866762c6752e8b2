#pragma once

// Boost 1.74's Asio uses std::exchange without including its header.
// clang-format off
#include <utility>
#include <boost/asio/io_context.hpp>
// clang-format on

#include <boost/asio/steady_timer.hpp>
#include <random>

#include "core/runtime/loop.h"
#include "core/runtime/scope.h"
#include "core/system/thread_pool.h"
#include "core/system/timer_heap.h"

namespace harbor {

// The real loop. It is its thread's Loop::current while it exists. Create it before, and so destroy
// it after, everything that uses it.
class AsioLoop final : public Loop {
 public:
  AsioLoop();
  // Runs on until offloaded work has ended, since that work may be waiting for the loop.
  ~AsioLoop() override;

  // For sockets and signals. Their handlers run on the loop.
  boost::asio::io_context& context() { return context_; }

  // Runs the loop until `task` is done, and returns its value or throws its error. It may be called
  // again afterwards, but not from within the loop.
  template <class T>
  T Run(Task<T> task) {
    std::optional<Result<ValueOf<T>>> result;
    RunToEnd(Store(std::move(task), result));
    auto& value = **result;
    if constexpr (!std::is_void_v<T>) return std::move(value);
  }

  // Runs `callback` after what has been posted, and what that posts in turn, but before the loop
  // next waits. Lets a socket send all that one turn produced in one write.
  void AtEndOfTurn(Callback callback);

  // Makes the machine's clock seem wrong to this process, for fault tests.
  void set_wall_skew(Duration skew) { wall_skew_ = skew; }

  Instant Now() override;
  Instant BootNow() override;
  WallMs WallNow() override;
  uint64_t Random() override { return random_(); }
  void Post(Callback callback) override;
  void PostFromThread(Callback callback) override;
  void PostNextTurn(Callback callback) override;
  Instant EndOfSleep(Duration time) override;
  TimerId At(Instant when, Callback callback) override;
  void Cancel(TimerId timer) override { timers_.Remove(timer); }
  void Offload(Callback work, Callback then, Lane lane) override;

 private:
  template <class T>
  static Task<> Store(Task<T> task, std::optional<Result<ValueOf<T>>>& result) {
    result.emplace(co_await Try(std::move(task)));
  }

  void RunToEnd(Task<> task);
  void RunWhile(const std::function<bool()>& condition);
  void ScheduleTurn();
  void Turn();
  void RunAll(std::vector<Callback>& callbacks);
  void SetAlarm(Instant when);
  void FireTimers();

  Loop* const outer_loop_ = current;
  std::mt19937_64 random_;
  Duration wall_skew_{};
  std::vector<Callback> posted_;
  std::vector<Callback> at_end_of_turn_;
  std::vector<Callback> running_;
  bool turn_scheduled_ = false;
  TimerHeap timers_;
  Instant alarm_time_ = kNever;
  size_t offloaded_ = 0;
  boost::asio::io_context context_{1};
  boost::asio::steady_timer alarm_{context_};
  std::array<ThreadPool, 3> pools_{ThreadPool(256), ThreadPool(512), ThreadPool(256)};  // By lane.
};

}  // namespace harbor
