#include "core/system/asio_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "core/runtime/stages.h"

namespace harbor {
namespace {

// Callbacks that keep posting get this long before sockets and timers have their turn.
constexpr Duration kLongestTurn = 250us;
// A node's pulse wakes it this often in any case.
constexpr Duration kSleepTick = 50ms;

std::mt19937_64 SeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

AsioLoop::AsioLoop() : random_(SeededGenerator()) { current = this; }

AsioLoop::~AsioLoop() {
  RunWhile([this] { return offloaded_ > 0; });
  // Callbacks may own sockets, which must go before the context does.
  while (timers_.Earliest() != kNever || !posted_.empty() || !at_end_of_turn_.empty()) {
    if (timers_.Earliest() != kNever) timers_.PopEarliest();
    std::exchange(posted_, {}).clear();
    std::exchange(at_end_of_turn_, {}).clear();
  }
  current = outer_loop_;
}

void AsioLoop::RunToEnd(Task<> task) {
  current = this;
  Scope scope;
  scope.Spawn(std::move(task));
  RunWhile([&scope] { return scope.size() > 0; });
}

void AsioLoop::RunWhile(const std::function<bool()>& condition) {
  context_.restart();
  const auto keep_running = boost::asio::make_work_guard(context_);
  while (condition()) {
    HARBOR_CHECK(context_.run_one() == 1);
  }
}

Instant AsioLoop::Now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

Instant AsioLoop::BootNow() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(1s * time.tv_sec + 1us * (time.tv_nsec / 1000));
}

WallMs AsioLoop::WallNow() {
  return (std::chrono::system_clock::now() + wall_skew_).time_since_epoch() / 1ms;
}

void AsioLoop::Post(Callback callback) {
  posted_.push_back(std::move(callback));
  ScheduleTurn();
}

void AsioLoop::AtEndOfTurn(Callback callback) {
  at_end_of_turn_.push_back(std::move(callback));
  ScheduleTurn();
}

void AsioLoop::PostFromThread(Callback callback) {
  boost::asio::post(context_, std::move(callback));
}

void AsioLoop::PostNextTurn(Callback callback) {
  AtEndOfTurn([this, callback = std::move(callback)]() mutable { Post(std::move(callback)); });
}

// Asio runs the turn after every socket that is ready now, so their work is batched.
void AsioLoop::ScheduleTurn() {
  if (std::exchange(turn_scheduled_, true)) return;
  boost::asio::post(context_, [this] { Turn(); });
}

void AsioLoop::Turn() {
  const Instant end = Now() + kLongestTurn;
  do {
    RunAll(posted_);
  } while (!posted_.empty() && Now() < end);
  RunAll(at_end_of_turn_);
  turn_scheduled_ = false;
  if (!posted_.empty() || !at_end_of_turn_.empty()) ScheduleTurn();
  // If its timer was cancelled, waking for nothing would cost more than setting it again.
  const Instant earliest = timers_.Earliest();
  if (earliest < alarm_time_ || (earliest > alarm_time_ && !turn_scheduled_)) SetAlarm(earliest);
}

void AsioLoop::RunAll(std::vector<Callback>& callbacks) {
  running_.swap(callbacks);
  for (Callback& callback : running_) {
    std::exchange(callback, nullptr)();
  }
  running_.clear();
}

Instant AsioLoop::EndOfSleep(Duration time) {
  const Instant end = Now() + time;
  return time < 10 * kSleepTick ? end : end + kSleepTick - end.time_since_epoch() % kSleepTick;
}

// There is one system timer, so a time-out that is not the earliest costs no system call. A turn
// sets it once, at its end.
Loop::TimerId AsioLoop::At(Instant when, Callback callback) {
  if (when < alarm_time_ && !turn_scheduled_) SetAlarm(when);
  return timers_.Add(when, std::move(callback));
}

void AsioLoop::SetAlarm(Instant when) {
  alarm_time_ = when;
  // Asio counts nanoseconds, which a far deadline would overflow.
  const Instant now = Now();
  const Instant due = std::clamp<Instant>(when, now, now + 1h);
  alarm_.expires_at(due);
  alarm_.async_wait([this, due](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    NoteStageSince("loop_delay", due);
    FireTimers();
  });
}

void AsioLoop::FireTimers() {
  alarm_time_ = Instant::min();  // The callbacks need not set the alarm.
  const Instant now = Now();
  while (timers_.Earliest() <= now) {
    timers_.PopEarliest()();
  }
  alarm_time_ = kNever;
  if (timers_.Earliest() != kNever && !turn_scheduled_) SetAlarm(timers_.Earliest());
}

void AsioLoop::Offload(Callback work, Callback then, Lane lane) {
  struct Job {
    Callback work;
    Callback then;
  };
  // A plain pointer, so that no other thread can hold the last reference.
  Job* job = new Job{std::move(work), std::move(then)};
  ++offloaded_;
  const auto report = [this, job] {
    boost::asio::post(context_, [this, owned = std::unique_ptr<Job>(job)] {
      --offloaded_;
      owned->then();
    });
  };
  pools_[Raw(lane)].Run([job] { job->work(); }, report);
}

}  // namespace harbor
