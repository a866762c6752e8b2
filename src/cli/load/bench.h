#pragma once

#include <atomic>

#include "cli/load/commit_watcher.h"
#include "cli/load/prober.h"

namespace harbor::load {

// The clients of one run, on any number of machines, divide the logs among them.
struct Share {
  uint32_t index = 0;
  uint32_t count = 1;

  bool Has(size_t item) const { return item % count == index; }
};

struct BenchOptions {
  Plan plan;                    // RunBench fills in the number of lanes.
  std::optional<Record> reads;  // Read this run's writes, and write nothing.
  double rate = 0;              // Over all clients. 0 is unpaced.
  double skew = 1;              // Log 0's rate over that of each other log.
  double read_percent = 0;      // Reads beside the writes, for each hundred of them.
  Duration length = 10s;
  uint64_t requests = UINT64_MAX;  // Over all clients. The load ends early once they are offered.
  Duration drain = 10s;            // How long to wait afterwards for replies and watermarks.
  Duration burst = 1ms;
  Duration timeout = 10s;
  size_t pipeline = 0;   // For each connection. 0 picks one.
  uint32_t threads = 0;  // 0 picks by the rate.
  // Whether the logs of one node share its connections, as in a cluster client.
  bool by_node = false;
  Share share;
  std::optional<Duration> start_at;  // Since the Unix epoch.
  ProbeOptions probe;
  std::optional<Standby> standby;  // Where to measure exposure.
};

// How a caller follows and ends a long operation, from any thread.
struct Control {
  std::atomic<bool> stop = false;
  std::atomic<uint64_t> done = 0;
};

Record RunBench(Router& router, BenchOptions options, Control& control);

}  // namespace harbor::load
