#include "load/chaos/traffic.h"

namespace harbor::load {
namespace {

constexpr Duration kThinkTime = 4ms;
constexpr Duration kHauntGap = 30ms;
constexpr uint32_t kHaunters = 6;
constexpr uint32_t kParallelLogs = 16;

}  // namespace

Traffic::Traffic(Recorder& recorder, uint64_t seed, uint32_t users, const BenchOptions& bench) {
  for (uint32_t i = 0; i < users + kHaunters; ++i) {
    users_.emplace_back([&recorder, seed, i, haunter = i >= users](std::stop_token stop) {
      User user(recorder, Dice(seed, i + 1), !haunter);
      while (!stop.stop_requested()) {
        haunter ? user.Haunt() : user.Act();
        std::this_thread::sleep_for(haunter ? kHauntGap : kThinkTime);
      }
    });
  }
  inspector_ = std::jthread([&recorder, seed](std::stop_token stop) {
    User user(recorder, Dice(seed, 0), true);
    for (uint32_t turn = 0; !stop.stop_requested(); ++turn) {
      user.Inspect(turn % recorder.source().logs());
      std::this_thread::sleep_for(kThinkTime);
    }
  });
  if (bench.rate == 0) return;
  bench_ = std::async(std::launch::async, [this, &recorder, bench] {
    return RunBench(recorder.source().router(), bench, bench_control_);
  });
}

std::optional<Record> Traffic::Stop() {
  bench_control_.stop = true;
  for (std::jthread& user : users_) {
    user.request_stop();
  }
  StopInspecting();
  users_.clear();
  if (!bench_.valid()) return std::nullopt;
  return bench_.get();
}

void ForEachLog(Recorder& recorder, const std::function<void(User&, uint32_t log)>& visit) {
  std::vector<std::future<void>> running;
  for (uint32_t first = 0; first < kParallelLogs; ++first) {
    running.push_back(std::async(std::launch::async, [&, first] {
      User user(recorder, Dice(0, first), false);
      for (uint32_t log = first; log < recorder.source().logs(); log += kParallelLogs) {
        visit(user, log);
      }
    }));
  }
  for (std::future<void>& visits : running) {
    visits.get();
  }
}

}  // namespace harbor::load
