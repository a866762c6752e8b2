#pragma once

#include "cluster/members/records/view.h"
#include "cluster/members/time/ruler_chart.h"
#include "core/runtime/signal.h"

namespace harbor {

// Clocks that are closer than this agree.
constexpr int64_t kClockToleranceMs = 1000;

constexpr bool ClocksAgree(WallMs one, WallMs other) {
  return one <= other + kClockToleranceMs && other <= one + kClockToleranceMs;
}

// Counts DriftIn in whole milliseconds.
class DriftMeter {
 public:
  // What has built up by `until`, and has not been taken yet.
  int64_t TakeMs(Instant until) {
    const int64_t ms = DriftIn(until - began_) / 1ms;
    return ms - std::exchange(taken_ms_, ms);
  }

 private:
  Instant began_ = Now();
  int64_t taken_ms_ = 0;
};

// A site's times at one moment.
struct SiteTime {
  WallMs steady_ms = 0;
  WallMs civil_ms = 0;
  WallMs machines_ms = 0;  // By most of its machines' own clocks.
  TimeBase base;

  SiteTime Plus(int64_t ms) const {
    return {steady_ms + ms, civil_ms + ms, machines_ms + ms, base};
  }
  HARBOR_FIELDS(steady_ms, civil_ms, machines_ms, base);
};

// What a node knows of its site's steady time.
struct SteadyFix {
  Duration over_monotonic{};
  Duration error{};  // The most that this was off, either way, at `at`.
  Instant at{};
  RulerId ruler{};  // What the error is measured against. If 0, the offset is a ruler itself.

  // It grows as fast as two monotonic clocks may drift apart.
  Duration ErrorNow() const;
};

struct MsRange {
  int64_t least_ms = 0;
  int64_t most_ms = 0;
};

// The time that a cluster's nodes agree on. No one machine's clock moves it; ClockKeeper does.
class ClusterClock {
 public:
  explicit ClusterClock(const Settings& settings) : settings_(settings) {}

  // Runs on monotonic clocks alone. For ages and expiry.
  WallMs Steady() const { return FineSteady() / 1ms; }
  Duration FineSteady() const;
  const TimeBase& base() const { return base_; }
  // The date less steady time: the steps that the cluster has come to believe, and what most
  // machines' clocks add to that within the tolerance.
  int64_t DateLeadMs() const;
  WallMs Civil() const { return Steady() + DateLeadMs(); }
  SiteTime Read() const;
  // Whether steady time plus this is later than the date, and the machines' clocks bear that out.
  bool IsSurelyAheadOfDate(int64_t lead_ms) const;

  // These two order events across nodes. An event that takes its time from Latest, and is shown no
  // sooner than WhenPassed of that time, is no later than any that it causes on another node with
  // the same ruler.
  WallMs Latest() const { return (FineSteady() + Error()) / 1ms; }
  Instant WhenPassed(WallMs steady_ms) const;
  // How far this node's steady time may be from its ruler's.
  Duration Error() const { return fix_ ? fix_->ErrorNow() : Duration{}; }
  RulerId ruler() const;
  // By how much another ruler was ahead of this node's at that steady time or later, if it can
  // tell.
  std::optional<MsRange> RulerAhead(RulerId other, WallMs steady_ms) const;

  // Until it is, the time is only this node's guess, and nothing may be written by it.
  bool agreed() const { return agreed_; }
  // Throws kUnavailable after some seconds.
  Task<> AwaitAgreed();

  // Notes another site's times as of now, as a witness for or against a step of the date.
  void HearPeer(SiteTime time);
  // The last of those as they would be now, if they were heard lately.
  std::optional<SiteTime> Peer() const;
  // How far the machines of that site, and of any heard just before it, are ahead. It includes 0.
  MsRange PeersAheadOfDate() const;
  // The same, widened to most of this site's own machines.
  MsRange ClocksAheadOfDate() const;
  // Half or more of the machines have booted, and have yet to be set by NTP again. See NtpWatch.
  bool awaits_ntp() const { return awaits_ntp_; }

  // These are the keeper's.
  const SteadyFix& fix() const { return fix_.value(); }
  const RulerChart& chart() const { return chart_; }
  RulerChart& chart() { return chart_; }
  // If the fix names a ruler, the chart must have been moved to that one.
  void Set(TimeBase base, SteadyFix fix, bool agreed);
  // The date moves only if it lies well outside the range.
  void SetMachinesAhead(MsRange of_ruler);
  // For a node that starts, since the settings may leave out up to the tolerance.
  void SetDateLead(int64_t ms) { date_lead_ms_ = ms; }
  void SetAwaitsNtp(bool awaits) { awaits_ntp_ = awaits; }

 private:
  const Settings& settings_;
  std::optional<SteadyFix> fix_;  // With no keeper, it follows the machine.
  TimeBase base_;
  RulerId own_ruler_{};  // This machine's clock with the offset of `fix_`.
  RulerChart chart_;
  bool agreed_ = true;
  bool awaits_ntp_ = false;
  std::optional<int64_t> machines_ahead_ms_;  // At most, of this ruler.
  RulerId machines_ruler_{};
  std::optional<int64_t> date_lead_ms_;              // Follows them while they agree with the date.
  std::vector<std::pair<SiteTime, Instant>> peers_;  // One for each site, the latest last.
  Signal set_;
};

// The age of a stored time. One that is still to come was wrong, and counts from `first_seen`.
Duration AgeOfStamp(WallMs stamp_ms, WallMs now_ms, Instant first_seen);

}  // namespace harbor
