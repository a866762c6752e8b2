#pragma once

#include "cluster/members/site/etcd_memory.h"
#include "cluster/members/upkeep/view_follower.h"
#include "node/joining/etcd_relay.h"
#include "node/joining/roster.h"

namespace harbor {

// Keeps this node's memory of etcd, on its disk too, and marks an etcd that has forgotten it. It
// lets go of a record only once etcd has borne that out.
class EtcdWitness {
 public:
  EtcdWitness(Cluster& cluster, const ViewFollower& follower, EtcdRelay& relay,
              const RosterKeeper& roster, std::shared_ptr<Disk> disk)
      : cluster_(cluster),
        follower_(follower),
        relay_(relay),
        roster_(roster),
        disk_(std::move(disk)) {}

  // A file that is missing or damaged counts as knowing nothing.
  Task<> Load();
  // Comes before registering, so that no owner hears of this node without the mark.
  Task<> CheckBeforeJoining(const View& view);
  // Throws once etcd is marked for something that this node did not know: its logs may be of the
  // past.
  Task<> Run();
  EtcdMemory Recall() const;

 private:
  // Sums that only grow within a generation. They outlast etcd's record of its past.
  struct Counts {
    uint64_t changes = 0;  // Of settings, members and duties.
    uint64_t epochs = 0;
    HARBOR_FIELDS(changes, epochs);
  };
  struct Known {
    EtcdMemory memory;
    Counts counts;
    HARBOR_FIELDS(memory, counts);
  };

  enum class Occasion : uint8_t {
    kJoining,  // It asks etcd itself.
    kRoutine,
    kAfterAbsence,  // It also compares the counts and the roster with all of etcd's records.
  };

  static Known KnownFrom(const View& view);
  static bool Exceeds(const Known& known, const Roster& roster, const View& view, NodeId self);
  bool IsFollowing() const;
  // If etcd has forgotten nothing, what `view` has replaces the memory.
  Task<> Check(const View& view, Occasion occasion);
  Duration DelayOfCheck() const;
  Task<> KeepChecking();
  Task<> KeepSaving();

  Cluster& cluster_;
  const ViewFollower& follower_;
  EtcdRelay& relay_;
  const RosterKeeper& roster_;
  const std::shared_ptr<Disk> disk_;
  Known known_;
  bool knows_more_ = false;
  Signal noted_;
};

}  // namespace harbor
