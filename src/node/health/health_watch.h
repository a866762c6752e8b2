#pragma once

#include "cluster/members/upkeep/detector.h"
#include "node/core.h"
#include "node/health/precedent.h"
#include "node/health/speed_check.h"

namespace harbor {

struct GetDelays {
  static constexpr std::string_view kMethod = "node.delays";
  using Reply = Delays;

  Added<bool> doubts_disk;  // The caller's own. So an idle fellow times its disk for a while.
  HARBOR_FIELDS(doubts_disk);
};

// Yields the bytes.
struct EchoBytes {
  static constexpr std::string_view kMethod = "node.echo";
  using Reply = Bytes;

  Bytes bytes;
  HARBOR_FIELDS(bytes);
};

// Has the node send and sync a few MiB, and yields the mean time of a step in microseconds.
struct Rehearse {
  static constexpr std::string_view kMethod = "node.rehearse";
  using Reply = int64_t;
  HARBOR_FIELDS();
};

// Decides whether this node is slow, and when it is warm, and says so in its record. A slow CPU,
// disk or network delays all that the node does, so it can judge itself, and nobody accuses
// another. It is slow only if its fellows would do the same work better: see StandsOut and
// Precedents. While it is quick it sends no messages.
class HealthWatch {
 public:
  HealthWatch(Cluster& cluster, RpcServer& server, Pulse& pulse, const Detector& detector,
              BlockStore& store, const Surroundings& surroundings, std::function<Duration()> lag,
              std::function<bool(LogId)> serves, const CoreOptions& options);

  // Never ends. The view must be filled.
  Task<> Run();
  // Whether its logs have lately had more work than they could do, or its cores have.
  bool saturated() const;

 private:
  struct Fellows {
    std::vector<FellowDelays> delays;
    Duration round_trip{};  // Until most had answered.
  };
  using Test = bool (*)(Symptom, Duration, const Delays&, std::span<const FellowDelays>);

  const Member& Self() const { return *cluster_.view().Find(cluster_.self()); }
  Duration FloorOf(Symptom symptom) const;

  Task<> TakeSamples();
  Delays Report() const;
  void TellHeirs();
  bool HasBacklog() const;
  std::optional<Duration> TakeDiskWait();
  Task<> ProbeIdleDisk();

  std::vector<NodeId> PickFellows();
  Task<Fellows> AskFellows(GetDelays question);
  Task<std::optional<Symptom>> Find(Test test);
  Task<> AwaitSlowness();
  Task<> AwaitLowSpeed();
  Task<> ShunIfThereIsRoom(Symptom symptom);
  Task<> WarmUp();
  Task<> AwaitRecovery(Duration rest);
  Task<> UntilOneTooMany();
  Task<bool> PassesRehearsal();
  Task<Rehearse::Reply> RehearseHere();
  Task<> Publish(std::optional<Symptom> symptom);

  Cluster& cluster_;
  Pulse& pulse_;
  const Detector& detector_;
  BlockStore& store_;
  const Surroundings& surroundings_;
  const std::function<Duration()> lag_;  // The worst of its logs.
  const std::function<bool(LogId)> serves_;
  const CoreOptions& options_;
  Delays delays_;
  Precedents precedents_{delays_};
  std::vector<LogId> owned_;  // Kept only while there is something to tell their heirs.
  std::vector<NodeId> fellows_;
  Instant picked_at_{};
  Instant asked_at_{};
  SpeedCheck speed_;
  bool may_be_slowed_ = false;  // In the last period.
  Signal sampled_;
  Instant disk_sampled_{};
  Instant disk_compared_until_{};  // With a fellow's.
  std::optional<Instant> probing_since_;
  std::optional<Duration> probed_;  // Until it is taken as a sample.
  Mutex rehearsing_;
  Scope scope_;
};

}  // namespace harbor
