#include "mirror/link/window.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace harbor {
namespace {

// Logs with endless backlogs, behind one queue.
class SharedLink {
 public:
  struct Outcome {
    double share_used = 0;  // Of the link's rate.
    Duration longest_trip{};
  };

  SharedLink(size_t logs, double bytes_per_second)
      : windows(logs, Window(8 * kMiB)), in_flight_(logs), rate_(bytes_per_second) {
    // Each has seen the link idle.
    for (Window& window : windows) {
      window.OnReceipt(1, round_trip, {}, 0);
    }
  }

  Outcome RunFor(Duration time) {
    Outcome outcome;
    for (size_t log = 0; log < windows.size(); ++log) {
      Fill(log);
    }
    for (const Instant end = now_ + time; now_ < end;) {
      const Sent sent = sent_.front();
      sent_.pop_front();
      now_ = std::max(now_, sent.receipt_at);
      in_flight_[sent.log] -= sent.bytes;
      windows[sent.log].OnReceipt(sent.bytes, now_ - sent.at, now_, now_.time_since_epoch() / 1ms);
      outcome.share_used += static_cast<double>(sent.bytes) / rate_ / (time / 1.0s);
      outcome.longest_trip = std::max(outcome.longest_trip, now_ - sent.at);
      Fill(sent.log);
    }
    return outcome;
  }

  std::vector<Window> windows;
  Duration round_trip = 40ms;

 private:
  struct Sent {
    size_t log;
    size_t bytes;
    Instant at;
    Instant receipt_at;
  };

  void Fill(size_t log) {
    while (in_flight_[log] < windows[log].bytes()) {
      const size_t bytes = std::min(64 * kKiB, windows[log].bytes() / 2 + 1);
      const Duration wire(static_cast<int64_t>(static_cast<double>(bytes) / rate_ * 1e6));
      free_at_ = std::max(free_at_, now_) + wire;
      sent_.push_back({log, bytes, now_, free_at_ + round_trip});
      in_flight_[log] += bytes;
    }
  }

  std::vector<size_t> in_flight_;
  double rate_;
  Instant now_{};
  Instant free_at_{};
  std::deque<Sent> sent_;
};

TEST(Window, OpensFullyOnAFreeLink) {
  SharedLink link(1, 1e9);
  link.RunFor(5 * link.round_trip);
  EXPECT_EQ(link.windows[0].bytes(), 8 * kMiB);
}

TEST(Window, OpensBeyondEightMegabytesOnlyWhileItIsUsed) {
  SharedLink link(1, 2e9);
  Window& window = link.windows[0] = Window(32 * kMiB);
  link.RunFor(1s);
  EXPECT_EQ(window.bytes(), 32 * kMiB);
  for (Instant now = Instant{} + 2s; now < Instant{} + 3s; now += 5ms) {
    window.OnReceipt(4 * kKiB, link.round_trip, now, 0);
  }
  EXPECT_EQ(window.bytes(), 8 * kMiB);
}

TEST(Window, ManyLogsFillALinkEvenlyWithAShortQueue) {
  SharedLink link(400, 870e6);
  // One starts far ahead of the others.
  for (int i = 0; i < 5; ++i) {
    link.windows[0].OnReceipt(link.windows[0].bytes(), link.round_trip, {}, 0);
  }
  link.RunFor(6s);
  // Long enough to show a queue that is taken for distance, and grows with each drain.
  const SharedLink::Outcome outcome = link.RunFor(120s);
  EXPECT_GT(outcome.share_used, 0.96);
  EXPECT_LT(outcome.longest_trip, 200ms);
  EXPECT_LT(link.windows[0].bytes(), link.windows[1].bytes() * 11 / 10);
}

TEST(Window, ALongQueueIsNotTakenForDistance) {
  SharedLink link(40, 5e6);
  link.RunFor(30s);
  const SharedLink::Outcome outcome = link.RunFor(300s);
  EXPECT_GT(outcome.share_used, 0.95);
  EXPECT_LT(outcome.longest_trip, 2s);
}

// One log that is written at `load` bytes a second, and whose nodes add `lateness` to each trip.
struct Settled {
  double bytes_per_second;
  Duration round_trip;
};
Settled SettleUnder(double load, double link_rate, Duration lateness) {
  Window window(32 * kMiB);
  window.OnReceipt(1, 40ms, {}, 0);
  Duration trip{};
  for (Instant now; now < Instant{} + 20s; now += trip) {
    const Duration wire(static_cast<int64_t>(window.bytes() / link_rate * 1e6));
    trip = std::max<Duration>(40ms + lateness, wire);
    const auto appended = static_cast<uint64_t>(load * (now.time_since_epoch() / 1.0s));
    window.NoteLoad({appended, trip, trip}, now);
    window.OnReceipt(window.bytes(), trip, now, now.time_since_epoch() / 1ms);
  }
  return {static_cast<double>(window.bytes() / (trip / 1.0s)), trip};
}

TEST(Window, StaysAsWideAsItsWritesNeedWhenNodesAreLate) {
  for (const Duration lateness : {60ms, 150ms, 350ms}) {
    EXPECT_GT(SettleUnder(20e6, 1e9, lateness).bytes_per_second, 28e6) << lateness / 1ms;
  }
}

TEST(Window, WritesThatTheLinkCannotCarryMakeNoLongQueue) {
  EXPECT_LT(SettleUnder(100e6, 5e6, 0ms).round_trip, 450ms);
  EXPECT_LT(SettleUnder(2e6, 10e6, 0ms).round_trip, 200ms);
}

TEST(Window, FollowsLastingChangesOfTheDelay) {
  for (const size_t logs : {1, 8, 100}) {
    SharedLink link(logs, 10e6 * static_cast<double>(logs));
    link.RunFor(5s);
    for (const Duration round_trip : {190ms, 300ms, 20ms, 120ms}) {
      link.round_trip = round_trip;
      link.RunFor(12s);
      const SharedLink::Outcome outcome = link.RunFor(20s);
      SCOPED_TRACE(testing::Message() << logs << " logs at " << round_trip / 1ms << " ms");
      EXPECT_GT(outcome.share_used, 0.75);
      EXPECT_LT(outcome.longest_trip, 3 * round_trip + 100ms);
    }
  }
}

}  // namespace
}  // namespace harbor
