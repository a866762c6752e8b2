// harbor_sim: runs seeds, each in a process of its own, so that a crash ends only that seed.

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "core/base/error.h"
#include "testkit/simulator/run.h"

namespace harbor::simulate {
namespace {

// Ends a loop in which no simulated time passes. The sanitizers run ten times more slowly.
// A seed never sleeps, and the wait for a busy machine's cores is not its fault.
constexpr rlim_t kCpuSecondsPerSeed = __has_feature(address_sanitizer) ? 600 : 120;

struct Options {
  uint64_t first = 1;
  uint64_t count = 1;
  size_t jobs = 1;
  uint64_t max_failures = 20;
  std::string log = "off";
};

int RunAndReport(uint64_t seed, bool report_success) {
  try {
    const RunSummary summary = RunSeed(seed);
    if (report_success) {
      fmt::print("seed {} passed: trace {:016x}, {} events, {} answers, {} ms simulated\n", seed,
                 summary.trace_hash, summary.events, summary.answers, summary.simulated / 1ms);
    }
    return 0;
  } catch (const std::exception& error) {
    fmt::print("seed {} FAILED: {}\n", seed, error.what());
    return 1;
  }
}

pid_t StartSeed(uint64_t seed) {
  std::fflush(stdout);
  const pid_t child = fork();
  HARBOR_CHECK(child >= 0);
  if (child > 0) return child;
  const rlimit cpu{kCpuSecondsPerSeed, kCpuSecondsPerSeed + 1};
  HARBOR_CHECK(setrlimit(RLIMIT_CPU, &cpu) == 0);
  alarm(10 * kCpuSecondsPerSeed);  // In case it blocks.
  std::exit(RunAndReport(seed, false));
}

int RunMany(const Options& options) {
  const auto start = std::chrono::steady_clock::now();
  std::map<pid_t, uint64_t> running;
  uint64_t started = 0;
  uint64_t failures = 0;
  while (true) {
    const bool more = started < options.count && failures < options.max_failures;
    if (more && running.size() < options.jobs) {
      const uint64_t seed = options.first + started++;
      running[StartSeed(seed)] = seed;
      continue;
    }
    if (running.empty()) break;
    int status = 0;
    const uint64_t seed = running.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {} FAILED: {}\n", seed, strsignal(WTERMSIG(status)));
    if (status != 0) ++failures;
  }
  fmt::print("{} seeds from {}, {} failed, in {} s\n", started, options.first, failures,
             (std::chrono::steady_clock::now() - start) / 1s);
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace harbor::simulate

int main(int argc, char** argv) {
  harbor::simulate::Options options;
  CLI::App app("Runs whole Harbor clusters under faults, in simulated time.");
  app.footer("Examples:\n  harbor_sim --count 10000 --jobs 8\n  harbor_sim --seed 42 --log debug");
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--count", options.count, "How many seeds to run")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.jobs, "How many to run at once")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failures, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--log", options.log, "info: faults; debug: requests too; trace: blocks too")
      ->check(CLI::IsMember({"off", "info", "debug", "trace"}));
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  harbor::simulate::ShowLog(options.log);
  if (options.count == 1) return harbor::simulate::RunAndReport(options.first, true);
  return harbor::simulate::RunMany(options);
}
