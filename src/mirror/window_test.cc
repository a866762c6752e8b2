#include "mirror/window.h"

#include <gtest/gtest.h>

#include <vector>

namespace harbor {
namespace {

constexpr Duration kRoundTrip = 40ms;

// Runs logs with endless backlogs over one link, a round trip at a time. Yields the last one.
Duration ShareLink(std::vector<Window>& windows, double bytes_per_second, int rounds) {
  Duration round_trip{};
  for (int round = 0; round < rounds; ++round) {
    double in_flight = 0;
    for (const Window& window : windows) {
      in_flight += static_cast<double>(window.bytes());
    }
    const Duration queued(static_cast<int64_t>(in_flight / bytes_per_second * 1e6));
    round_trip = std::max(kRoundTrip, queued);
    for (Window& window : windows) {
      window.OnReceipt(window.bytes(), round_trip);
    }
  }
  return round_trip;
}

TEST(Window, OpensFullyOnAFreeLink) {
  std::vector<Window> windows(1, Window(8 * kMiB));
  ShareLink(windows, 1e9, 5);
  EXPECT_EQ(windows[0].bytes(), 8 * kMiB);
}

TEST(Window, ManyLogsFillALinkEvenlyWithAShortQueue) {
  std::vector<Window> windows(400, Window(8 * kMiB));
  for (Window& window : windows) {
    window.OnReceipt(1, kRoundTrip);
  }
  // One starts far ahead of the others.
  for (int i = 0; i < 5; ++i) {
    windows[0].OnReceipt(windows[0].bytes(), kRoundTrip);
  }
  const Duration round_trip = ShareLink(windows, 870e6, 50);
  EXPECT_GT(round_trip, kRoundTrip);
  EXPECT_LT(round_trip, 200ms);
  EXPECT_LT(windows[0].bytes(), windows[1].bytes() * 11 / 10);
}

}  // namespace
}  // namespace harbor
