#pragma once

#include "cluster/members/cluster.h"
#include "core/runtime/disk.h"
#include "core/runtime/scope.h"

namespace harbor {

struct ClockReading {
  // What the steady time rests on, weakest first.
  enum class Basis : uint8_t { kMachine, kEarlierRun, kAgreement };

  Basis basis = Basis::kMachine;
  WallMs steady_ms = 0;
  WallMs machine_ms = 0;
  WallMs booted_ms = 0;  // As ClusterClock's. It is never made relative.
  bool on_trial = false;
  TimeBase base;
  HARBOR_FIELDS(basis, steady_ms, machine_ms, booted_ms, on_trial, base);
};

struct ReadClock {
  static constexpr std::string_view kMethod = "node.clock";
  using Reply = ClockReading;
  HARBOR_FIELDS();
};

// Keeps the cluster's clock. A node that starts takes the time from those that run; if none does,
// from its last run since the machine booted; and only failing that from most machines' clocks.
// That makes the site one that has booted, so most members must take part: silent ones may be
// running. From then on it slews. A step of most machines' clocks changes the date, and never
// steady time.
class ClockKeeper {
 public:
  // `boot` names this run of the machine's monotonic clock.
  ClockKeeper(Cluster& cluster, RpcServer& server, std::shared_ptr<Disk> disk, std::string boot);

 private:
  // In readings, with each time less this node's steady time. This node's own is among them.
  using Poll = std::vector<ClockReading>;

  Task<> Run(RpcServer& server);
  Task<> Recall();
  Task<> Remember();
  Task<ClockReading> Answer() const;
  Task<ClockReading> Ask(NodeId node);
  // With `hurry`, two answers are enough.
  Task<Poll> AskOthers(size_t count, bool hurry = false);
  Task<> Agree();
  size_t Voters() const;
  bool IsEnough(const Poll& poll) const;
  bool IsMajority(const Poll& poll) const;
  void Adopt(Poll poll, bool may_boot);
  void TakeBase(TimeBase base);
  void Slew(Poll poll);
  Task<> ConsiderStep();
  void Move(int64_t ms, ClockReading::Basis basis);

  Cluster& cluster_;
  ClusterClock& clock_;
  const std::shared_ptr<Disk> disk_;
  const std::string boot_;
  const bool has_past_ = cluster_.settings().generation > 0 ||
                         cluster_.view().OwnerOf(LogId{0}).node != NodeId{};
  ClockReading::Basis basis_ = ClockReading::Basis::kMachine;
  std::optional<int64_t> remembered_ms_;
  // A step that most machines have made, and since when.
  std::optional<std::pair<int64_t, Instant>> step_;
  Scope scope_;
};

}  // namespace harbor
