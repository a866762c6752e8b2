#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Asks a gatherer to commit this with what others bring. It fails unless it was applied.
struct JoinCommit {
  static constexpr std::string_view kMethod = "cluster.join_commit";
  using Reply = MetaStore::Revision;

  std::vector<std::pair<std::string, MetaStore::Revision>> expect;
  std::vector<std::pair<std::string, Bytes>> put;
  HARBOR_FIELDS(expect, put);
};

// Makes one transaction of those that the logs of many nodes begin in one round, since etcd's work
// goes by transactions far more than by what they hold. The members, in order of id, form groups,
// and a group's first fit node is its gatherer. See journal/marks.md.
//
// Each part keeps all of its conditions, so it takes effect only if its sender's own commit would
// have at that moment. A gatherer that fails or is late costs only time: the sender commits alone.
class JointCommits {
 public:
  // When to begin the next. It is the same moment on all nodes of a group.
  static Instant NextRound(Cluster& cluster);

  // As Cluster::Commit, but it may be left unapplied for another's sake, or because it has been
  // applied already. The caller sees from the records that it gets whether to try again. So it must
  // expect the revision of each key that it puts. If it is applied, it may get no records, since
  // they would cost etcd far more than the writes do.
  Task<MetaStore::Outcome> Commit(Cluster& cluster, MetaStore::Transaction transaction);
  Task<JoinCommit::Reply> Serve(Cluster& cluster, JoinCommit request);

 private:
  using Part = MergedCommits::Part;
  // Parts that are not sent yet. If there are any, one CommitSoon is about to.
  struct Batch {
    const Duration gather_time;
    Task<MetaStore::Outcome> (*const commit)(Cluster&, MetaStore::Transaction);
    std::vector<Part> parts;
  };

  static Task<MetaStore::Outcome> CommitAlone(Cluster& cluster, MetaStore::Transaction transaction);
  static Task<MetaStore::Outcome> CommitInGroup(Cluster& cluster,
                                                MetaStore::Transaction transaction);
  Future<MetaStore::Outcome> Add(Batch& batch, Cluster& cluster,
                                 MetaStore::Transaction transaction);
  static Task<> CommitSoon(Batch& batch, Cluster& cluster);

  Batch of_logs_{1ms, &CommitInGroup};
  Batch of_nodes_{20ms, &CommitAlone};
  Scope scope_;
};

}  // namespace harbor
