#pragma once

#include <vector>

#include "cluster/members/time_base.h"
#include "cluster/members/view.h"
#include "core/runtime/signal.h"

namespace harbor {

// Clocks that are closer than this agree, and the gap is closed by slewing.
constexpr int64_t kClockToleranceMs = 1000;

// How long a site that has booted gives its machines to correct their clocks.
constexpr Duration kClockTrial = 2min;
// A correction takes a while to be believed.
constexpr Duration kLongestClockTrial = 2 * kClockTrial;

constexpr bool ClocksAgree(WallMs one, WallMs other) {
  return one <= other + kClockToleranceMs && other <= one + kClockToleranceMs;
}

// A site's times at one moment.
struct SiteTime {
  WallMs steady_ms = 0;
  WallMs civil_ms = 0;
  WallMs machines_ms = 0;  // By most of its machines' own clocks.
  ClusterId cluster{};
  TimeBase base;
  bool on_trial = false;

  // A correction of the machines' clocks takes a while to reach the date, and needs etcd.
  WallMs EarliestDate() const { return std::min(civil_ms, machines_ms); }
  SiteTime Plus(int64_t ms) const {
    return {steady_ms + ms, civil_ms + ms, machines_ms + ms, cluster, base, on_trial};
  }
  HARBOR_FIELDS(steady_ms, civil_ms, machines_ms, cluster, base, on_trial);
};

// The time that a cluster's nodes agree on. No one machine's clock moves it; ClockKeeper does.
class ClusterClock {
 public:
  explicit ClusterClock(const Settings& settings) : settings_(settings) {}

  // Runs on monotonic time, and ignores every step of the machines' clocks. For ages and expiry.
  WallMs Steady() const;
  // The date: steady time, plus the steps that the cluster has come to believe.
  WallMs Civil() const { return Steady() + settings_.clock_steps_ms; }
  SiteTime Read() const;
  const TimeBase& base() const { return base_; }

  // Until it is, the time is only this node's guess, and nothing may be written by it.
  bool agreed() const { return agreed_; }
  // Throws kUnavailable after some seconds.
  Task<> AwaitAgreed();

  // Whether this machine's clock has stepped since the others' were read, as they may have too.
  bool HasJustStepped() const;
  // Returns once they have been read again, or after some seconds.
  Task<> AwaitMachines();

  // When the site last had to take the time from its machines' clocks, in steady time, or 0. How
  // much time had passed before that is only their word.
  WallMs booted_ms() const { return booted_ms_; }
  // Whether that word may yet be taken back.
  bool OnTrial() const { return Read().on_trial; }

  // Notes another site's times as of now, as a witness for or against a step.
  void HearPeer(SiteTime time);
  // The last of those as they would be now, if they were heard lately.
  std::optional<SiteTime> Peer() const;
  // The earliest of the sites that were heard lately, whichever answered last. It is on trial only
  // if they all are.
  std::optional<SiteTime> EarliestPeer() const;

  // These are the keeper's.
  void Set(WallMs steady_ms, bool agreed);
  void SetBooted(WallMs steady_ms) { booted_ms_ = steady_ms; }
  void SetBase(TimeBase base) { base_ = base; }
  void SetMachinesAhead(int64_t of_steady_ms);

 private:
  struct Heard {
    SiteTime time;
    Instant at{};

    std::optional<SiteTime> AsOfNow() const;
  };

  const Settings& settings_;
  std::optional<int64_t> over_monotonic_ms_;  // With no keeper, it follows the machine.
  std::optional<int64_t> machines_ahead_ms_;
  std::optional<int64_t> own_machine_ahead_ms_;  // When the others' were read.
  bool agreed_ = true;
  WallMs booted_ms_ = 0;
  TimeBase base_;
  Signal set_;
  std::vector<Heard> peers_;  // One for each site, the latest last.
};

// The age of a stored time. One that is still to come was wrong, and counts from `first_seen`.
Duration AgeOfStamp(WallMs stamp_ms, WallMs now_ms, Instant first_seen);

inline int64_t MonotonicMs() { return Now().time_since_epoch() / 1ms; }

}  // namespace harbor
