#pragma once

#include <algorithm>

#include "core/runtime/loop.h"
#include "core/runtime/pace.h"
#include "storage/blocks/messages.h"

namespace harbor {

// Cuts a table's copy into appends that keep a pace. Commits wait behind an append, on the loop and
// on the holder's disk, so each is as short as the pace allows.
class PacedSteps {
 public:
  // When the next step is due.
  Instant next() const { return pace_.next(); }

  // How many of the bytes that are `left` to append now. A pace of 0 is no limit.
  size_t Begin(uint64_t bytes_per_second, size_t left) {
    began_ = Now();
    const size_t most = std::min(left, kMaxBulkAppendBytes);
    if (bytes_per_second == 0) return most;
    const auto bytes_in = [&](Duration time) {
      return 1 + bytes_per_second * time.count() / kSecond;
    };
    // Slow holders need longer steps to keep the pace.
    const size_t least = bytes_in(std::clamp(last_took_, kShortest, kLongest));
    const size_t size = std::min(most, std::clamp(kWorthASync, least, bytes_in(kLongest)));
    pace_.Charge(began_, size, bytes_per_second);
    return size;
  }

  void End() { last_took_ = Now() - began_; }

 private:
  static constexpr uint64_t kSecond = Duration(1s).count();
  static constexpr Duration kShortest = 10ms;
  static constexpr Duration kLongest = 100ms;
  static constexpr size_t kWorthASync = 160 * kKiB;

  Instant began_{};
  Pace pace_;
  Duration last_took_{};
};

}  // namespace harbor
