#pragma once

#include <functional>

#include "core/runtime/scope.h"
#include "core/runtime/signal.h"

namespace harbor {

// The longest of the times that were noted in the last 5 to 10 seconds.
class RecentPeak {
 public:
  void Note(Duration time);
  Duration Get() const;

 private:
  Instant began_{};  // When `latest_` did.
  Duration latest_{};
  Duration earlier_{};
};

// How late this node's loop runs its timers.
class Pulse {
 public:
  struct Delays {
    Duration late{};
    Duration starved{};  // What the node's own work does not explain.
    Duration busy{};     // What it does.
  };

  // `cpu_time` yields how much CPU the process has used.
  explicit Pulse(std::function<Duration()> cpu_time);

  // The longest since the last call.
  Delays Take() { return std::exchange(longest_, {}); }
  Duration peak() const;

 private:
  Task<> Run();

  std::function<Duration()> cpu_time_;
  Instant due_{};
  Delays longest_;
  RecentPeak peak_;
  Scope scope_;
};

}  // namespace harbor
