#include "cluster/members/upkeep/hail.h"

namespace harbor {
namespace {

// Only their revisions count.
constexpr const char* kHailKey = "harbor/view/hail";
constexpr const char* kAnswerKey = "harbor/view/answer";

}  // namespace

bool Hail::IsOpen() const {
  return cluster_.view().RevisionOf(kHailKey) > cluster_.view().RevisionOf(kAnswerKey);
}

Task<bool> Hail::IsUnanswered() {
  const MetaStore::Revision latest = cluster_.view().RevisionOf(kHailKey);
  if (std::exchange(seen_, latest) != latest) seen_at_ = Now();
  if (Now() < seen_at_ + (IsOpen() ? patience_ : 2 * patience_)) co_return false;
  // The nodes that relay etcd's changes may be out of reach.
  MetaStore::Transaction look{.expect = {{kHailKey, latest}}, .get = {kHailKey, kAnswerKey}};
  if (!IsOpen()) look.put = {{kHailKey, ""}};
  co_await cluster_.Commit(std::move(look));
  co_return IsOpen() && cluster_.view().RevisionOf(kHailKey) == latest;
}

Task<> Hail::KeepAnswering() {
  constexpr uint32_t kTurns = 1000;
  const auto is_due = [this] { return IsOpen() && cluster_.view().Find(cluster_.self())->up; };
  while (true) {
    while (!is_due()) {
      co_await cluster_.changed().Wait();
    }
    // One answer is enough, so the nodes take turns.
    co_await Sleep(patience_ / 8 + patience_ / 8 * (Raw(cluster_.self()) % kTurns) / kTurns);
    if (!is_due()) continue;
    std::ignore = co_await Try(
        cluster_.Commit({.expect = {{kAnswerKey, cluster_.view().RevisionOf(kAnswerKey)}},
                         .put = {{kAnswerKey, ""}},
                         .get = {kAnswerKey}}));
  }
}

}  // namespace harbor
