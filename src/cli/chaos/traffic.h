#pragma once

#include <future>

#include "cli/chaos/user.h"
#include "cli/load/bench.h"

namespace harbor::load {

// The load of one round: recorded users, inspectors of positions and replies, and a bench.
class Traffic {
 public:
  // A bench with a rate of 0 does not run.
  Traffic(Recorder& recorder, uint64_t seed, uint32_t users, const BenchOptions& bench);
  ~Traffic() { bench_control_.stop = true; }

  // Positions, waits and scans obey other rules once the roles change.
  void StopInspecting();
  // Returns the bench's record.
  std::optional<Record> Stop();

 private:
  std::vector<std::jthread> users_;
  std::vector<std::jthread> inspectors_;
  Control bench_control_;
  std::future<Record> bench_;
};

// Runs `visit` for every log, several at once. Rethrows the first Error.
void ForEachLog(Recorder& recorder, const std::function<void(User&, uint32_t log)>& visit);

}  // namespace harbor::load
