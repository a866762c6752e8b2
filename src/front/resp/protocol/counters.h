#pragma once

#include <array>

#include "core/base/types.h"

namespace harbor {

// What a client port has done since it opened. Read it on the loop.
struct RespCounters {
  static constexpr std::array<Duration, 14> kLatencyBounds = {
      250us, 500us, 1ms, 2ms, 3ms, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms, 1s, 3s, 10s};

  uint64_t commands = 0;
  uint64_t writes = 0;     // Write commands and transactions that a log answered.
  uint64_t errors = 0;     // Error replies, redirects included.
  uint64_t redirects = 0;  // MOVED replies.
  uint64_t failed_logins = 0;
  uint64_t unknown_outcomes = 0;  // Connections closed on a write that may or may not be done.
  uint64_t unconfirmed = 0;       // UNCONFIRMED replies.
  uint64_t connections_accepted = 0;
  uint64_t connections_refused = 0;    // Past max_clients.
  uint64_t connections_timed_out = 0;  // Login, idle or stalled.
  uint64_t bytes_in = 0;
  uint64_t bytes_out = 0;

  // Gauges.
  uint64_t connections = 0;
  uint64_t blocked = 0;  // Connections that wait for a key.
  uint64_t buffered_bytes = 0;

  // From parsing a write to its commit. Bucket i counts those above bound i-1 and up to bound i;
  // the last has no upper bound.
  std::array<uint64_t, kLatencyBounds.size() + 1> write_latency{};
  Duration write_latency_sum{};
};

}  // namespace harbor
