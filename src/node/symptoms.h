#pragma once

// A node's latest delays, and whether they stand out among its fellows'.

#include <span>

#include "cluster/members/view.h"

namespace harbor {

// A time for each of the latest periods.
struct Samples {
  std::vector<int64_t> newest_first_us;

  void Add(Duration time);
  // The time that `count` of the `latest` have reached. 0 if there are too few.
  Duration Reached(size_t count, size_t latest) const;
  HARBOR_FIELDS(newest_first_us);
};

struct Delays {
  std::map<Symptom, Samples> longest;
  Samples core_waits;     // The loop's mean wait for a core.
  uint64_t backlogs = 0;  // A bit for each period in which work was piled up for its logs.

  void Add(Symptom symptom, Duration delay) { longest[symptom].Add(delay); }
  void AddBacklog(bool had_one) { backlogs = backlogs << 1 | (had_one ? 1 : 0); }
  // Whether `count` of the `latest` periods had one.
  bool Saturated(size_t count, size_t latest) const;
  Duration Reached(Symptom symptom, size_t count, size_t latest) const;
  HARBOR_FIELDS(longest, core_waits, backlogs);
};

// A fellow's delays. Empty if it did not answer, which counts as slow.
using FellowDelays = std::optional<Delays>;

// Whether a node keeps having this delay, of at least `floor`, and the median fellow has far less.
// With no fellows, whether it is worth asking them.
bool StandsOut(Symptom symptom, Duration floor, const Delays& own,
               std::span<const FellowDelays> fellows = {});

// Far less than StandsOut, so that a node near the line stays on one side of it.
bool Lingers(Symptom symptom, Duration floor, const Delays& own,
             std::span<const FellowDelays> fellows = {});

}  // namespace harbor
