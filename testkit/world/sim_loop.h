#pragma once

#include "testkit/world/scheduler.h"

namespace harbor::sim {

// The loop of one run of one process.
class SimLoop final : public Loop {
 public:
  // Makes a loop current while it exists, for calling into a node from outside.
  class [[nodiscard]] Entered {
   public:
    explicit Entered(Loop& loop) : outer_(std::exchange(Loop::current, &loop)) {}
    Entered(const Entered&) = delete;
    ~Entered() { Loop::current = outer_; }

   private:
    Loop* outer_;
  };

  static constexpr WallMs kWallStart = 1'800'000'000'000;

  SimLoop(Scheduler& scheduler, std::string name) : scheduler_(scheduler), name_(std::move(name)) {}
  static SimLoop& Current() { return static_cast<SimLoop&>(*Loop::current); }

  Instant Now() override { return scheduler_.now(); }
  Instant BootNow() override { return boot_base_ + (Now() - rate_set_at_) * boot_percent_ / 100; }
  WallMs WallNow() override;
  uint64_t Random() override { return scheduler_.rng().Next(); }
  void Post(Callback callback) override { At(Now(), std::move(callback)); }
  void PostFromThread(Callback callback) override { Post(std::move(callback)); }
  void PostNextTurn(Callback callback) override { Post(std::move(callback)); }
  TimerId At(Instant when, Callback callback) override;
  void Cancel(TimerId timer) override { scheduler_.Cancel(timer); }
  // `work` runs in one piece after a random delay, and `then` after another.
  void Offload(Callback work, Callback then, Lane lane) override;

  const std::string& name() const { return name_; }
  void set_wall_skew(Duration skew) { wall_skew_ = skew; }
  // From now on BootNow runs at this percentage of the true rate.
  void SetBootRate(int percent) {
    boot_base_ = BootNow();
    rate_set_at_ = Now();
    boot_percent_ = percent;
  }
  // Says that the offloaded work now running has blocked for this long. The total is capped,
  // since it is charged at once, and a slow disk that recovers must not stay slow.
  void Block(Duration time) { blocked_ = std::min<Duration>(blocked_ + time, 10s); }

  bool paused() const { return paused_; }
  void Pause() { paused_ = true; }
  void Resume();
  bool HoldIfPaused(TimerId event);

  // Nothing more runs on a stopped loop. What was waiting is kept until DropEvents.
  bool stopped() const { return stopped_; }
  void Stop() { stopped_ = true; }
  void DropEvents() { scheduler_.CancelAllOf(*this); }

 private:
  Duration ThreadDelay();

  Scheduler& scheduler_;
  std::string name_;
  Duration wall_skew_{};
  Instant boot_base_{};
  Instant rate_set_at_{};
  int boot_percent_ = 100;
  Duration blocked_{};
  bool paused_ = false;
  bool stopped_ = false;
  std::vector<TimerId> held_;
};

}  // namespace harbor::sim
