#pragma once

#include <map>

#include "cluster/members/records/callee.h"
#include "cluster/members/records/merged_commits.h"
#include "cluster/members/site/etcd_runs.h"
#include "cluster/members/site/lease.h"
#include "cluster/members/site/revision_ages.h"
#include "cluster/members/time/clock.h"
#include "core/erasure/stripe_keys.h"

namespace harbor {

// This node's window on its cluster: the view, and calls to members.
class Cluster {
 public:
  Cluster(Network& network, MetaStore& meta, NodeId self, View view, StripeKeys keys = {});

  Network& network() { return network_; }
  MetaStore& meta() { return meta_; }
  NodeId self() const { return self_; }
  const View& view() const { return view_; }
  const Settings& settings() const { return view_.settings; }
  ClusterClock& clock() { return clock_; }
  const StripeKeys& stripe_keys() const { return stripe_keys_; }
  EtcdRuns& etcd_runs() { return etcd_runs_; }
  const RevisionAges& revision_ages() const { return revision_ages_; }
  PactLease& lease() { return lease_; }
  // Notified when the view changes, and when a call to a healthy node fails.
  Signal& changed() { return changed_; }

  // Changes with any member's record, and with the settings. A node's many logs need not go through
  // all members while it stays the same.
  uint64_t members_version() const { return members_version_; }
  // What placement has worked out from those. It is emptied when they change.
  struct Derived {
    std::vector<NodeId> ring;
    std::map<Fullness, bool> can_place_below;
  };
  Derived& derived() const { return derived_; }

  // The epoch in which a node may become a log's owner. See placement/proposed_owners.h.
  using ProposedOwners = std::map<std::pair<LogId, NodeId>, Epoch>;
  ProposedOwners& proposed_owners() { return proposed_owners_; }

  void Learn(const MetaStore::Record& record);
  // Starts afresh, as after etcd's contents were rebuilt.
  void Reset(View view);
  // Commits a transaction, and learns the watched records that it read. Does nothing, and throws
  // kUnavailable, if etcd no longer has the contents that the view was read from.
  Task<MetaStore::Outcome> Commit(MetaStore::Transaction transaction);
  // The same, through MergedCommits.
  Task<MetaStore::Outcome> CommitWithOthers(MetaStore::Transaction transaction);

  // Notes that a call to a node just failed, so that this one goes round it for a few seconds.
  void NoteFailure(NodeId node);
  // Up, and has not just failed a call.
  bool Healthy(NodeId node) const;
  // Alive in the view, and not restarted since that incarnation.
  bool StillRuns(NodeId node, Incarnation incarnation) const;
  // Whether this node saw a later process take that one's place.
  bool Superseded(const Party& party) const;
  // Whether the view has it as slow, and so shunned.
  bool Slow(NodeId node) const;
  // When a call to its present process last failed, if one has.
  Instant LastFailure(NodeId node) const;

  template <class Request>
  Task<typename Request::Reply> Call(NodeId node, const Request& request,
                                     CallOptions options = {}) {
    return CallPacked<Request>(node, Pack(request), options);
  }
  template <class Request>
  Task<typename Request::Reply> CallPacked(NodeId node, Bytes request, CallOptions options) {
    const Member* member = view_.Find(node);
    if (member == nullptr) return NoSuchNode<typename Request::Reply>(node);
    const Callee callee{member->address, {settings().id, node, member->incarnation}};
    return network_.CallPacked<Request>(callee, std::move(request), options);
  }

  std::string NameOf(NodeId node) const;

 private:
  template <class Reply>
  static Task<Reply> NoSuchNode(NodeId node) {
    Fail(Fault::kUnreachable, "node {:08x} is not a member", Raw(node));
    co_return Reply{};
  }

  void NoteMembersChanged();
  void NoteAges(const MetaStore::Record& record);
  void NoteAllAges();

  struct Failure {
    Incarnation incarnation;
    Instant at;
  };

  Network& network_;
  MetaStore& meta_;
  NodeId self_;
  View view_;
  ClusterClock clock_{view_.settings};
  StripeKeys stripe_keys_;
  EtcdRuns etcd_runs_{meta_};
  RevisionAges revision_ages_;
  PactLease lease_;
  Signal changed_;
  std::map<NodeId, Failure> failures_;
  std::map<NodeId, Incarnation> superseded_;  // The last of each node.
  uint64_t members_version_ = 1;
  mutable Derived derived_;
  ProposedOwners proposed_owners_;
  MergedCommits merged_{std::bind_front(&Cluster::Commit, this)};
};

}  // namespace harbor
