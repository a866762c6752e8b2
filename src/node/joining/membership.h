#pragma once

#include "cluster/members/site/cluster.h"
#include "node/joining/earlier_release.h"
#include "node/joining/etcd_witness.h"
#include "node/joining/identity.h"
#include "node/joining/roster.h"
#include "node/messages/core_options.h"
#include "node/messages/identity_messages.h"

namespace harbor {

// This node's standing in its cluster: joining it, and keeping its own record true.
class Membership {
 public:
  Membership(Cluster& cluster, RpcServer& server, std::shared_ptr<Disk> disk, BlockStore& store,
             const RosterKeeper& roster, EtcdRelay& relay, EtcdWitness& witness,
             const CoreOptions& options)
      : cluster_(cluster),
        server_(server),
        disk_(std::move(disk)),
        store_(store),
        roster_(roster),
        relay_(relay),
        witness_(witness),
        self_(options.self),
        initial_(options.initial),
        trusted_clusters_(options.trusted_clusters),
        listed_(options.listed_nodes),
        moved_(options.moved) {}

  // Finds out whose the disk is, and tells the server. Throws if it is another node's.
  Task<> Load();
  // Creates the cluster if there is none, registers, and fills the view. Waits while etcd is down
  // or holds something else than this node's cluster. Throws kRefused if the node must not join.
  Task<> Join();
  // Publishes whether the disk is full. Ends once this node is told of a later generation.
  // Throws if its record has given way to a dead process's, or the level has fallen below the
  // floor. In each case it must join again.
  Task<> KeepRecord();
  // Rewrites the identity file if it rots, or `recover` would count this disk as lost. Throws
  // kRefused if someone else's blocks appear in the folder.
  Task<> KeepIdentity();
  // Throws kRefused once another process has joined under this node's name.
  Task<> UntilSuperseded();
  // Throws kRefused once the cluster's level is above this node's ceiling.
  Task<> UntilOutgrown();
  // Whether that was found, there or by Join. The process must then end.
  bool is_outgrown() const { return is_outgrown_; }
  // As WarnOfAbsentFounders.
  Task<> WatchAbsentFounders();
  Task<> AnnounceStop();

  NodeIdentity Describe() const;
  Task<Empty> Raise(RaiseGeneration request);

 private:
  Task<> HeedLabels();
  Task<> KeepLabel();
  Task<> TryToJoin();
  FolderOrigin DescribeFolder() const;
  Task<Address> AwaitSuccessor();
  Task<> YieldToSuccessor(const View& view);
  Task<> AnswerFor(ClusterId cluster);
  Task<> Create();
  Task<> CheckSettings(const Settings& settings);
  void HeedLevel(const Settings& settings);
  Task<bool> HoldsBlocks();
  void RefuseAsEvicted(const Member& known, ClusterId cluster) const;
  Task<Member> Register(const View& view, bool disk_is_new);
  Task<> CommitRecord(const View& view, const Member& record);
  Task<> Adopt(ClusterId cluster, uint32_t generation, bool blank, uint32_t readmitted = 0);

  Cluster& cluster_;
  RpcServer& server_;
  std::shared_ptr<Disk> disk_;
  BlockStore& store_;
  const RosterKeeper& roster_;
  EtcdRelay& relay_;
  EtcdWitness& witness_;
  Member self_;
  Settings initial_;
  std::vector<std::string> trusted_clusters_;
  std::vector<Callee> listed_;
  bool moved_;
  const Instant started_at_ = Now();
  std::optional<Identity> identity_;
  bool has_old_identity_ = false;
  bool was_superseded_ = false;
  bool has_lost_record_ = false;
  bool is_outgrown_ = false;
  Instant stop_yielding_at_ = kNever;
  Mutex saving_;
};

}  // namespace harbor
