#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/disk.h"
#include "core/runtime/scope.h"
#include "core/runtime/signal.h"
#include "node/time/ntp_watch.h"

namespace harbor {

struct ClockReading {
  // What the steady time rests on, weakest first.
  enum class Basis : uint8_t { kMachine, kEarlierRun, kAgreement };

  Basis basis = Basis::kMachine;
  TimeBase base;
  int64_t steady_us = 0;
  int64_t error_us = 0;
  WallMs machine_ms = 0;
  NodeId holder{};  // The node whose own clock the ruler is, as far as this one knows.
  RulerChart chart;
  int64_t monotonic_us = 0;  // The chart is in terms of this clock.
  bool defers = false;       // It has no ruler, and knows the time too poorly to be one.
  Added<bool> awaits_ntp;
  Added<int64_t> date_lead_ms;
  HARBOR_FIELDS(basis, base, steady_us, error_us, machine_ms, holder, chart, monotonic_us, defers,
                awaits_ntp, date_lead_ms);
};

struct ReadClock {
  static constexpr std::string_view kMethod = "node.clock";
  using Reply = ClockReading;
  HARBOR_FIELDS();
};

// Keeps the cluster's clock. A node that starts takes the time from those that run; if none does,
// from its last run since the machine booted. Failing that, one node begins a new steady clock, and
// records it in etcd. Most members must answer for that, since silent ones may be running.
//
// From then on one node's clock is the site's ruler. The first member reads it, or makes its own
// the ruler if it cannot, and the time reaches the others down a tree. Only a node with close
// TimeBounds may do so. If there is none, a new steady clock begins, and so the logs record a gap.
// Nothing orders rulers, and several may be in use. Logs allow for that: see CarryLead.
// Machines' wall clocks change the date, and never steady time.
class ClockKeeper {
 public:
  // `boot` names this run of the machine's monotonic clock. `is_synchronized` is for NtpWatch.
  ClockKeeper(Cluster& cluster, RpcServer& server, std::shared_ptr<Disk> disk, std::string boot,
              std::function<bool()> is_synchronized);

 private:
  // A node's clocks, as this one has read them.
  struct Sample {
    ClockReading::Basis basis{};
    TimeBase base;
    SteadyFix fix;
    RulerChart chart;    // Of the ruler that the fix names, if it names one.
    Duration machine{};  // Its wall clock less this machine's monotonic time.
    NodeId holder{};
    bool defers = false;
    bool awaits_ntp = false;
    std::optional<int64_t> date_lead_ms;
  };
  // This node's own comes last.
  using Poll = std::vector<Sample>;

  static Poll OfBestClock(Poll poll);
  int64_t MachineAheadMs(const Sample& sample) const;
  int64_t MostMachines(const Poll& poll, int64_t in_a_tie) const;
  void NoteMachines(const Poll& poll);
  void NoteNtp(const Poll& poll);
  Sample Middle(Poll poll) const;

  Task<> Run(RpcServer& server);
  Task<> Recall();
  Task<> Remember();
  Task<ClockReading> Answer();
  Task<Sample> Ask(NodeId node);
  // With `hurry`, two answers are enough.
  Task<Poll> AskOthers(size_t count, bool hurry = false);
  Task<> Agree();
  size_t Voters() const;
  bool IsEnough(const Poll& poll) const;
  bool IsMajority(const Poll& poll) const;
  Task<> Found();
  Task<bool> HeedFounder(MetaStore::Record record);
  void CheckAgainst(const Poll& poll);
  Task<> KeepInStep();
  Task<> Sharpen();
  Task<> FoundAgain();
  bool HasTime(const Sample& sample) const;
  // Yields whether this node leads.
  Task<bool> FollowParent();
  Task<bool> FollowHolder();
  Task<bool> Follow(NodeId node);
  bool IsRuler() const { return clock_.fix().ruler == RulerId{}; }
  NodeId Holder() const;
  const TimeBounds& bounds() const { return clock_.chart().own; }
  RulerChart& VouchedChart();
  Task<> ConsiderStep();
  void Take(const Sample& sample, ClockReading::Basis basis);

  Cluster& cluster_;
  ClusterClock& clock_;
  const std::shared_ptr<Disk> disk_;
  const std::string boot_;
  NtpWatch ntp_;
  const bool has_past_ = cluster_.settings().generation > 0 ||
                         cluster_.view().OwnerOf(LogId{0}).node != NodeId{};
  ClockReading::Basis basis_ = ClockReading::Basis::kMachine;
  NodeId holder_{};
  bool defers_ = false;
  std::optional<TimeBounds> remembered_;
  Mutex writing_;
  // A step that most machines have made, and since when.
  std::optional<std::pair<int64_t, Instant>> step_;
  Scope scope_;
};

}  // namespace harbor
