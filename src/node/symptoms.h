#pragma once

// A node's latest delays, and whether they stand out among its fellows'.

#include <span>

#include "cluster/members/view.h"

namespace harbor {

// For each symptom, the longest delay in each of the latest periods, in µs and newest first.
struct Delays {
  std::map<Symptom, std::vector<int64_t>> samples;
  uint64_t backlogs = 0;  // A bit for each period in which work was piled up for its logs.

  void Add(Symptom symptom, Duration delay);
  void AddBacklog(bool had_one) { backlogs = backlogs << 1 | (had_one ? 1 : 0); }
  // Whether `count` of the `latest` periods had one.
  bool Saturated(size_t count, size_t latest) const;
  // The delay that `count` of the `latest` samples have reached. 0 if there are too few.
  Duration Reached(Symptom symptom, size_t count, size_t latest) const;
  HARBOR_FIELDS(samples, backlogs);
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
