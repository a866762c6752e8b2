#include "cluster/members/records/merged_commits.h"

#include <algorithm>

#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr size_t kMostParts = 32;
// A pointer may hold a whole stripe.
constexpr size_t kLargestMergedValue = 16 * kKiB;
// So that a member of etcd which hangs holds up only the logs that it was asked about.
constexpr Duration kLongestWait = 1s;

template <class T>
void KeepDistinct(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::ranges::unique(items).begin(), items.end());
}

Task<> Await(Future<> future) { co_await future.Get(); }

}  // namespace

bool PutTheSameKey(const MetaStore::Transaction& one, const MetaStore::Transaction& other) {
  const auto key = &std::pair<std::string, Bytes>::first;
  return std::ranges::find_first_of(one.put, other.put, {}, key, key) != one.put.end();
}

MetaStore::Transaction MergedCommits::Join(const std::vector<Part>& parts) {
  MetaStore::Transaction all;
  for (const auto& [one, outcome] : parts) {
    std::ranges::copy(one.expect, std::back_inserter(all.expect));
    std::ranges::copy(one.put, std::back_inserter(all.put));
    std::ranges::copy(one.get, std::back_inserter(all.get));
  }
  KeepDistinct(all.expect);
  KeepDistinct(all.get);
  return all;
}

void MergedCommits::Answer(const std::vector<Part>& parts, Result<MetaStore::Outcome> joint) {
  const std::vector<std::string> keys = Join(parts).get;
  for (const auto& [one, outcome] : parts) {
    if (!joint.ok()) {
      outcome.Set(joint.error());
      continue;
    }
    MetaStore::Outcome own{joint->applied, joint->revision};
    for (const std::string& key : one.get) {
      if (joint->applied && joint->got.empty()) break;  // See JointCommits::Commit.
      own.got.push_back(joint->got.at(std::ranges::lower_bound(keys, key) - keys.begin()));
    }
    outcome.Set(std::move(own));
  }
}

Task<MetaStore::Outcome> MergedCommits::Commit(MetaStore::Transaction transaction) {
  const auto is_large = [](const auto& put) { return put.second.size() > kLargestMergedValue; };
  if (std::ranges::any_of(transaction.put, is_large)) {
    co_return co_await send_(std::move(transaction));
  }
  const Future<MetaStore::Outcome> outcome = waiting_.emplace_back(std::move(transaction)).outcome;
  if (!std::exchange(sending_, true)) scope_.Spawn(SendAll());
  co_return co_await outcome.Get();
}

Task<> MergedCommits::SendAll() {
  co_await NextTurn();
  while (!waiting_.empty()) {
    const Future<> ended;
    scope_.Spawn(SendTogether(TakeSome(), ended));
    co_await FirstOf(Await(ended), Pause(kLongestWait));
  }
  sending_ = false;
}

std::vector<MergedCommits::Part> MergedCommits::TakeSome() {
  std::vector<Part> parts;
  const auto clashes = [this](const Part& part) {
    return PutTheSameKey(part.transaction, waiting_.front().transaction);
  };
  while (!waiting_.empty() && parts.size() < kMostParts && std::ranges::none_of(parts, clashes)) {
    parts.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  }
  return parts;
}

Task<> MergedCommits::SendTogether(std::vector<Part> parts, Future<> ended) {
  Result<MetaStore::Outcome> joint = co_await Try(send_(Join(parts)));
  ended.Set(Done{});
  const bool may_be_for_one = joint.ok() ? !joint->applied : joint.Is(Fault::kCorrupt);
  if (parts.size() == 1 || !may_be_for_one) co_return Answer(parts, std::move(joint));
  for (Part& part : parts) {
    scope_.Spawn(SendAlone(std::move(part)));
  }
}

Task<> MergedCommits::SendAlone(Part part) {
  part.outcome.Set(co_await Try(send_(std::move(part.transaction))));
}

}  // namespace harbor
