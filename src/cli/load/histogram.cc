#include "cli/load/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace harbor::load {
namespace {

// A bucket is the top seven bits of a value, and how far they were shifted.
constexpr int kKeptBits = 7;
constexpr uint64_t kBucketsPerShift = 1 << (kKeptBits - 1);

size_t BucketOf(uint64_t value) {
  const int shift = std::max(0, int(std::bit_width(value)) - kKeptBits);
  return shift * kBucketsPerShift + (value >> shift);
}

int64_t TopOf(size_t bucket) {
  const int shift = std::max(0, int(bucket / kBucketsPerShift) - 1);
  return ((bucket - shift * kBucketsPerShift + 1) << shift) - 1;
}

}  // namespace

void Histogram::Add(Duration value, uint64_t count) {
  const int64_t microseconds = std::max<int64_t>(value.count(), 0);
  const size_t bucket = BucketOf(microseconds);
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  counts_[bucket] += count;
  max_us_ = std::max(max_us_, microseconds);
}

void Histogram::Merge(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t bucket = 0; bucket < other.counts_.size(); ++bucket) {
    counts_[bucket] += other.counts_[bucket];
  }
  max_us_ = std::max(max_us_, other.max_us_);
}

uint64_t Histogram::count() const { return std::reduce(counts_.begin(), counts_.end()); }

Duration Histogram::Percentile(double percent) const {
  const auto wanted = uint64_t(std::ceil(count() * percent / 100));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen >= wanted) return Duration(std::min(TopOf(bucket), max_us_));
  }
  return max();
}

}  // namespace harbor::load
