#pragma once

// A node's latest delays, and whether another node would do its work better.

#include <span>

#include "cluster/members/records/view.h"

namespace harbor {

// A time for each of the latest periods.
struct Samples {
  // For a period in which nothing was timed. It keeps all nodes' samples in step.
  static constexpr Duration kNone = -1us;

  std::vector<int64_t> newest_first_us;

  void Add(Duration time);
  // The time that `count` of the `latest` have reached. 0 if there are too few.
  Duration Reached(size_t count, size_t latest) const;
  HARBOR_FIELDS(newest_first_us);
};

// What a node did in each period, as far as that can delay it.
struct Work {
  Samples cpu;     // The time that the process used.
  Samples turns;   // The longest that the loop kept a timer waiting while the process was at work.
  Samples writes;  // The time that a sound disk needs for the bytes that were appended.
  Samples queued;  // How long the loop waited for a core, or for its quota to be renewed.
  HARBOR_FIELDS(cpu, turns, writes, queued);
};

struct Delays {
  std::map<Symptom, Samples> longest;
  Samples core_waits;     // The loop's mean wait for a core.
  uint64_t backlogs = 0;  // A bit for each period in which work was piled up for its logs.
  Work work;
  int64_t cpu_quota_us = 0;  // For each period. 0 if there is no limit.
  bool opens_logs = false;   // It owns a log that it does not serve yet.

  void Add(Symptom symptom, Duration delay) { longest[symptom].Add(delay); }
  void AddBacklog(bool had_one) { backlogs = backlogs << 1 | (had_one ? 1 : 0); }
  // Whether `count` of the `latest` periods had one.
  bool Saturated(size_t count, size_t latest) const;
  Duration Reached(Symptom symptom, size_t count, size_t latest) const;
  HARBOR_FIELDS(longest, core_waits, backlogs, work, cpu_quota_us, opens_logs);
};

// A fellow's delays. Empty if it did not answer, which counts as slow.
using FellowDelays = std::optional<Delays>;

// The delay that a node keeps having.
Duration LevelOf(Symptom symptom, const Delays& own);

// Whether a node keeps having this delay, of at least `floor`, and the median fellow would have far
// less with the same work.
// With no fellows, whether it is worth asking them.
bool StandsOut(Symptom symptom, Duration floor, const Delays& own,
               std::span<const FellowDelays> fellows = {});

// Far less than StandsOut, so that a node near the line stays on one side of it.
bool Lingers(Symptom symptom, Duration floor, const Delays& own,
             std::span<const FellowDelays> fellows = {});

}  // namespace harbor
