#include "storage/stream/holder_feeds.h"

#include <algorithm>

#include "core/runtime/future.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kViewCheckInterval = 200ms;
constexpr int kLongPatienceFactor = 4;
// Of payload, so a holder's share is a k-th of each.
constexpr size_t kMostQueuedBytes = 8 * kMiB;
constexpr size_t kMostHeldBackBytes = 256 * kKiB;
constexpr size_t kMostJoinedBytes = 1 * kMiB;
// An answer within this part of its timeout shows that not every disk is slow.
constexpr int kQuickDivisor = 10;
constexpr Duration kLongestAppend = 1min;
constexpr CallOptions kProbeCall{Priority::kCommit, 1s};

CallOptions AppendOptions(Priority priority, size_t bytes) {
  const Duration base = priority == Priority::kCommit ? 5s : 30s;
  // Other logs' commits would queue behind a long block, and might take its holder to be slow.
  return {bytes > kLongStripeBytes ? std::max(priority, Priority::kFlush) : priority,
          base + bytes / kMiB * 500ms};
}

// Whether a new extent could do without these nodes. If many others have failed lately too, all are
// overloaded, and moving would only add to that.
bool HasBetterNodes(const Cluster& cluster, std::span<const NodeId> stragglers) {
  size_t healthy = 0;
  size_t failed = 0;
  for (const auto& [id, member] : cluster.view().members) {
    if (!member.TakesWork() || std::ranges::count(stragglers, id) > 0) continue;
    ++(cluster.Healthy(id) ? healthy : failed);
  }
  const Code code = cluster.settings().code;
  return healthy >= code.width() && failed <= code.m;
}

}  // namespace

HolderFeeds::HolderFeeds(Cluster& cluster, const Extent& extent, FeedOptions options)
    : cluster_(cluster),
      code_(extent.code),
      rule_(cluster.settings().code, extent),
      options_(options),
      end_(extent.length) {
  for (const Holder& holder : extent.holders) {
    feeds_.push_back({.holder = holder, .synced = extent.length, .sent = extent.length});
  }
}

Task<> HolderFeeds::Append(std::vector<Bytes> blocks) {
  HARBOR_CHECK(under_way_.empty());
  Begin(std::move(blocks));
  co_await FinishOldest();
}

void HolderFeeds::Begin(std::vector<Bytes> blocks) {
  HARBOR_CHECK(blocks.size() == feeds_.size() && !blocks[0].empty());
  const size_t needed = rule_.NeededAt(end_);
  end_ += blocks[0].size();
  last_started_ = Now();
  under_way_.push_back({end_, needed, last_started_});
  for (size_t place = 0; place < feeds_.size(); ++place) {
    Queue(place, std::move(blocks[place]));
  }
  if (options_.hand_over_after > 0s) {
    SendToQuickest(needed);
  } else {
    SendToAll();
  }
}

Task<> HolderFeeds::FinishOldest() {
  const UnderWay& stripe = under_way_.at(0);
  Instant hand_over = kNever;
  if (options_.hand_over_after > 0s) {
    const Duration twice_usual = std::min(2 * std::ranges::min(last_times_), ShortPatience());
    hand_over = stripe.started + std::max(options_.hand_over_after, twice_usual);
  }
  while (true) {
    if (fenced_) throw Error(*fenced_);
    if (HasQuorum(stripe)) break;
    if (feeds_.size() - dropped_.count() < stripe.needed) Fail(Fault::kUnavailable, "{}", problem_);
    if (hand_over != kNever && (Now() >= hand_over || dropped_.any())) {
      hand_over = kNever;
      SendToAll();
      continue;
    }
    const Instant look = Now() + std::min(kViewCheckInterval, ShortPatience());
    const bool notified = co_await settled_.Wait(std::min(hand_over, look));
    if (!notified && !HasQuorum(stripe)) DropUnhelpful();
  }
  last_times_ = {last_times_[1], Now() - stripe.started};
  under_way_.pop_front();
}

Task<bool> HolderFeeds::AwaitAll() {
  const Instant deadline = TrailingTime(last_started_) + ShortPatience();
  SendToAll();
  while ((Having(end_) | dropped_).count() < feeds_.size() && Now() < deadline) {
    co_await settled_.Wait(deadline);
  }
  co_return Having(end_).count() == feeds_.size();
}

BlockSet HolderFeeds::Having(uint64_t length) const {
  BlockSet having;
  for (size_t place = 0; place < feeds_.size(); ++place) {
    having[place] = feeds_[place].synced >= length;
  }
  return having;
}

void HolderFeeds::Queue(size_t place, Bytes block) {
  Feed& feed = feeds_[place];
  if (feed.queued_bytes * code_.k > kMostQueuedBytes) Drop(place, "is too far behind");
  if (dropped_[place]) return;
  feed.queued_bytes += block.size();
  feed.queue.push_back(std::move(block));
}

// Those that lack only this block go first, so a holder that was late last time stands by.
void HolderFeeds::SendToQuickest(size_t needed) {
  size_t chosen = 0;
  for (size_t place = 0; place < feeds_.size(); ++place) {
    const Feed& feed = feeds_[place];
    const bool quick = chosen < needed && feed.calls == 0 && feed.queue.size() == 1;
    chosen += quick ? 1 : 0;
    if (quick || feed.queued_bytes * code_.k > kMostHeldBackBytes) Send(place);
  }
}

void HolderFeeds::SendToAll() {
  for (size_t place = 0; place < feeds_.size(); ++place) {
    Send(place);
  }
}

void HolderFeeds::Send(size_t place) {
  Feed& feed = feeds_[place];
  if (feed.calls >= options_.most_calls || feed.queue.empty()) return;
  ++feed.calls;
  scope_.Spawn(Drain(place));
}

Task<> HolderFeeds::Drain(size_t place) {
  Feed& feed = feeds_[place];
  while (!feed.queue.empty()) {
    const uint64_t offset = feed.sent;
    AppendBlocks append{feed.holder.copy, feed.holder.incarnation, offset, options_.priority,
                        TakePiece(feed)};
    const size_t size = append.bytes.size();
    feed.sent += size;
    const bool large = options_.priority == Priority::kCommit && size * code_.k > kLongStripeBytes;
    Bytes request =
        co_await BlockingIf(large, [append = std::move(append)] { return Pack(append); });
    const auto synced = co_await Try(SyncInTurn(place, std::move(request), offset, size));
    if (dropped_[place]) break;
    if (synced.Is(Fault::kFenced)) {
      fenced_ = synced.error();
      settled_.Notify();
      co_return;
    }
    // A holder syncs in order, so its answer to a later call covers this one.
    if (feed.synced >= offset + size) continue;
    if (!synced.ok()) {
      Drop(place, synced.error().what());
      break;
    }
    feed.synced = offset + size;
    NoteSynced();
  }
  --feed.calls;
}

// A call that has passed the one before it is refused for the gap, and is then made again.
Task<> HolderFeeds::SyncInTurn(size_t place, Bytes request, uint64_t offset, size_t size) {
  if (feeds_[place].synced < offset) {
    auto synced = co_await Try(Sync(place, request, offset, size));
    if (!synced.Is(Fault::kRefused)) {
      *synced;
      co_return;
    }
    while (feeds_[place].synced < offset) {
      if (dropped_[place]) *synced;
      co_await answered_.Wait();
    }
  }
  co_await Sync(place, std::move(request), offset, size);
}

// A timeout counts against a holder only if another has been quick meanwhile. Where all are slow, a
// new extent would only add syncs.
Task<> HolderFeeds::Sync(size_t place, Bytes request, uint64_t offset, size_t size) {
  const Holder& holder = feeds_[place].holder;
  const CallOptions call = AppendOptions(options_.priority, size);
  const Instant sent = Now();
  auto synced =
      co_await Try(cluster_.CallPacked<AppendBlocks>(holder.node, std::move(request), call));
  while (synced.Is(Fault::kTimeout) && last_quick_answer_ < sent && !dropped_[place] &&
         Now() < sent + kLongestAppend) {
    // One that leaves a gap is refused at once, which tells a slow disk from lost messages.
    AppendBlocks nothing{holder.copy, holder.incarnation, end_ + 1, options_.priority};
    const auto probed = co_await Try(cluster_.Call(holder.node, nothing, kProbeCall));
    if (!probed.Is(Fault::kRefused)) break;
    // This succeeds once all before it is synced, and is refused if the append never arrived.
    nothing.offset = offset + size;
    synced = co_await Try(cluster_.Call(holder.node, nothing, call));
  }
  *synced;
  if (Now() - sent < call.timeout / kQuickDivisor) last_quick_answer_ = Now();
}

Bytes HolderFeeds::TakePiece(Feed& feed) {
  Bytes piece = std::move(feed.queue.front());
  feed.queue.pop_front();
  while (!feed.queue.empty() &&
         (piece.size() + feed.queue.front().size()) * code_.k <= kMostJoinedBytes) {
    piece += feed.queue.front();
    feed.queue.pop_front();
  }
  feed.queued_bytes -= piece.size();
  return piece;
}

void HolderFeeds::NoteSynced() {
  for (UnderWay& stripe : under_way_) {
    // Slowness is judged against the other holders, so that an overload of all is no failure.
    if (!stripe.trailing_from && Having(stripe.end).count() > stripe.needed / 2) {
      stripe.trailing_from = TrailingTime(stripe.started);
    }
  }
  answered_.Notify();
  if (under_way_.empty() || HasQuorum(under_way_.front())) settled_.Notify();
}

void HolderFeeds::Drop(size_t place, std::string_view why) {
  Feed& feed = feeds_[place];
  dropped_.set(place);
  feed.queue.clear();
  feed.queued_bytes = 0;
  // A node that has restarted since is not to blame.
  const Holder& holder = feed.holder;
  if (cluster_.StillRuns(holder.node, holder.incarnation)) cluster_.NoteFailure(holder.node);
  problem_ = fmt::format("{}: {}", cluster_.NameOf(holder.node), why);
  answered_.Notify();
  settled_.Notify();
}

void HolderFeeds::DropUnhelpful() {
  const bool late = IsOutOfPatience();
  for (size_t place = 0; place < feeds_.size(); ++place) {
    const Holder& holder = feeds_[place].holder;
    if (!IsAwaited(place)) continue;
    if (!cluster_.StillRuns(holder.node, holder.incarnation)) {
      Drop(place, "is down");
    } else if (late) {
      Drop(place, "is slow");
    }
  }
}

bool HolderFeeds::IsOutOfPatience() const {
  const std::optional<Instant> trailing_from = under_way_.front().trailing_from;
  if (!trailing_from || Now() < *trailing_from + ShortPatience()) return false;
  std::vector<NodeId> stragglers;
  for (size_t place = 0; place < feeds_.size(); ++place) {
    if (IsAwaited(place)) stragglers.push_back(feeds_[place].holder.node);
  }
  const auto healthy = [this](NodeId node) { return cluster_.Healthy(node); };
  Duration patience = options_.slow_holder;
  if (!HasBetterNodes(cluster_, stragglers)) {
    patience *= kLongPatienceFactor;
  } else if (options_.priority == Priority::kCommit && std::ranges::none_of(stragglers, healthy)) {
    // A log's spare and directory often share the holders that it has just left. Waiting for those
    // nodes in full each time would triple the stall.
    patience = ShortPatience();
  }
  return Now() >= *trailing_from + patience;
}

}  // namespace harbor
