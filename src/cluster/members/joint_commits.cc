#include "cluster/members/joint_commits.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr Duration kGatherTime = 1ms;

}  // namespace

Task<MetaStore::Outcome> JointCommits::Commit(Cluster& cluster,
                                              MetaStore::Transaction transaction) {
  const Future<MetaStore::Outcome> outcome = parts_.emplace_back(std::move(transaction)).outcome;
  if (parts_.size() == 1) scope_.Spawn(CommitSoon(cluster));
  co_return co_await outcome.Get();
}

Task<> JointCommits::CommitSoon(Cluster& cluster) {
  co_await Sleep(kGatherTime);
  const std::vector<Part> parts = std::exchange(parts_, {});
  MetaStore::Transaction all;
  for (const auto& [one, outcome] : parts) {
    std::ranges::copy(one.expect, std::back_inserter(all.expect));
    std::ranges::copy(one.put, std::back_inserter(all.put));
    std::ranges::copy(one.get, std::back_inserter(all.get));
  }
  Result<MetaStore::Outcome> joint = co_await Try(cluster.Commit(std::move(all)));
  size_t next = 0;
  for (const auto& [one, outcome] : parts) {
    if (!joint.ok()) {
      outcome.Set(joint.error());
      continue;
    }
    const auto got = std::span(joint->got).subspan(next, one.get.size());
    next += got.size();
    outcome.Set(MetaStore::Outcome{joint->applied, joint->revision, {got.begin(), got.end()}});
  }
}

}  // namespace harbor
