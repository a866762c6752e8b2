#include "cli/chaos/traffic.h"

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
  using Inspection = void (*)(User&, uint32_t log, const std::stop_token&);
  constexpr Inspection kInspections[] = {
      [](User& user, uint32_t log, const std::stop_token&) { user.Inspect(log); },
      [](User& user, uint32_t log, const std::stop_token&) { user.WatchSlowly(log); },
      [](User& user, uint32_t log, const std::stop_token&) { user.WaitWithoutWriting(log); },
      [](User& user, uint32_t, const std::stop_token& stop) { user.Scan(stop); }};
  for (const Inspection inspect : kInspections) {
    const uint32_t stream = inspectors_.empty() ? 0 : users_.size() + inspectors_.size();
    inspectors_.emplace_back([&recorder, seed, stream, inspect](std::stop_token stop) {
      User user(recorder, Dice(seed, stream), true);
      for (uint32_t turn = 0; !stop.stop_requested(); ++turn) {
        inspect(user, turn % recorder.source().logs(), stop);
        std::this_thread::sleep_for(kThinkTime);
      }
    });
  }
  if (bench.rate == 0) return;
  bench_ = std::async(std::launch::async, [this, &recorder, bench] {
    return RunBench(recorder.source().router(), bench, bench_control_);
  });
}

void Traffic::StopInspecting() {
  for (std::jthread& inspector : inspectors_) {
    inspector.request_stop();
  }
  inspectors_.clear();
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
