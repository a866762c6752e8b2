#include "cluster/etcd/checked_feed.h"

#include <algorithm>

namespace harbor {

void CheckedFeed::AlsoWatch(EtcdGateway& only, size_t member, Revision since) {
  if (second_ && second_member_ == member && second_->Covers(since) && !second_->ended()) {
    return second_->NoteUse();
  }
  // If it stalls, changes are only checked the slow way.
  second_ = std::make_shared<EtcdFeed>(only, prefix_, since, /*rest=*/30s);
  second_member_ = member;
}

Task<std::optional<MetaStore::Changes>> CheckedFeed::AwaitAgreement(Revision since,
                                                                    Instant deadline) {
  // Another caller may replace it meanwhile.
  const std::shared_ptr<EtcdFeed> second = second_;
  const size_t second_member = second_member_;
  while (second && first_.member() != second_member && first_.HasOneStreamSince(since) &&
         second->HasOneStreamSince(since)) {
    EtcdFeed& behind = first_.through() < second->through() ? first_ : *second;
    MetaStore::Changes changes = first_.Between(since, behind.through());
    // The one that is ahead lacks a change if it has a later one of the same key.
    if (!changes.records.empty() && Pack(changes) == Pack(second->Between(since, changes.through)))
      co_return changes;
    if (!co_await behind.changed().Wait(deadline)) break;
  }
  co_return std::nullopt;
}

}  // namespace harbor
