#include "cluster/members/site/joint_commits.h"

#include <algorithm>

#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr size_t kMostNodesInGroup = 64;
// More would hold up etcd's other callers.
constexpr size_t kLogsInGroup = 256;
constexpr Duration kLeastPatience = 100ms;

// So a site makes at most 500 marks a second, and 50 transactions even if no gatherer answers.
Duration RoundInterval(const View& view) {
  const auto logs = static_cast<int64_t>(view.log_count());
  const int64_t owners = std::min(logs, std::ssize(view.members));
  return std::max<Duration>({200ms, 20ms * owners, 2ms * logs});
}

NodeId Gatherer(const Cluster& cluster) {
  const auto& members = cluster.view().members;
  const size_t logs = std::max<size_t>(cluster.view().log_count(), 1);
  const size_t group =
      std::clamp<size_t>(kLogsInGroup * members.size() / logs, 1, kMostNodesInGroup);
  const auto self = members.find(cluster.self());
  const size_t place = std::distance(members.begin(), self);
  for (auto member = std::prev(self, place % group); member != self; ++member) {
    if (cluster.Healthy(member->first) && !cluster.Slow(member->first)) return member->first;
  }
  return cluster.self();
}

}  // namespace

Instant JointCommits::NextRound(Cluster& cluster) {
  const Duration interval = RoundInterval(cluster.view());
  const Duration phase(Raw(Gatherer(cluster)));
  // The site's clock may reach a round just after the timer did, which must not make two.
  const Duration slack = interval / 16;
  return Now() + slack + interval - (cluster.clock().FineSteady() + slack + phase) % interval;
}

Task<MetaStore::Outcome> JointCommits::Commit(Cluster& cluster,
                                              MetaStore::Transaction transaction) {
  co_return co_await Add(of_logs_, cluster, std::move(transaction)).Get();
}

Task<JoinCommit::Reply> JointCommits::Serve(Cluster& cluster, JoinCommit request) {
  MetaStore::Transaction part{std::move(request.expect), std::move(request.put)};
  const MetaStore::Outcome outcome = co_await Add(of_nodes_, cluster, std::move(part)).Get();
  if (!outcome.applied) Fail(Fault::kRefused, "a record of the joint commit has changed");
  co_return outcome.revision;
}

Task<MetaStore::Outcome> JointCommits::CommitAlone(Cluster& cluster,
                                                   MetaStore::Transaction transaction) {
  return cluster.Commit(std::move(transaction));
}

Task<MetaStore::Outcome> JointCommits::CommitInGroup(Cluster& cluster,
                                                     MetaStore::Transaction transaction) {
  JoinCommit request{transaction.expect, transaction.put};
  // The gatherer may have joined other contents of etcd, whose revisions mean other things.
  const std::string lineage = LineageKey(cluster.settings());
  request.expect.emplace_back(lineage, cluster.view().RevisionOf(lineage));
  const Duration patience = std::max(kLeastPatience, RoundInterval(cluster.view()) / 4);
  // A call that timed out so soon would have a sound connection tested.
  Gather<JoinCommit::Reply> call;
  call.Add(0, cluster.Call(Gatherer(cluster), request));
  if (auto reply = co_await call.Next(Now() + patience); reply && reply->result.ok()) {
    co_return MetaStore::Outcome{true, *reply->result};
  }
  co_return co_await cluster.Commit(std::move(transaction));
}

Future<MetaStore::Outcome> JointCommits::Add(Batch& batch, Cluster& cluster,
                                             MetaStore::Transaction transaction) {
  // etcd would refuse them all. The two are of a log's former owner and its heir, or are repeats.
  for (const Part& part : batch.parts) {
    if (!PutTheSameKey(part.transaction, transaction)) continue;
    return Failed<MetaStore::Outcome>(Fault::kRefused, "the joint commit has that key already");
  }
  const Future<MetaStore::Outcome> outcome =
      batch.parts.emplace_back(std::move(transaction)).outcome;
  if (batch.parts.size() == 1) scope_.Spawn(CommitSoon(batch, cluster));
  return outcome;
}

Task<> JointCommits::CommitSoon(Batch& batch, Cluster& cluster) {
  co_await Sleep(batch.gather_time);
  const std::vector<Part> parts = std::exchange(batch.parts, {});
  MergedCommits::Answer(parts, co_await Try(batch.commit(cluster, MergedCommits::Join(parts))));
}

}  // namespace harbor
