#pragma once

#include <vector>

#include "core/base/pack.h"

namespace harbor::load {

// Durations, to within 1.6%. Percentiles round up.
class Histogram {
 public:
  void Add(Duration value, uint64_t count = 1);
  void Merge(const Histogram& other);

  uint64_t count() const;
  Duration max() const { return Duration(max_us_); }
  Duration Percentile(double percent) const;

  HARBOR_FIELDS(counts_, max_us_);

 private:
  std::vector<uint64_t> counts_;
  int64_t max_us_ = 0;
};

}  // namespace harbor::load
