#pragma once

#include <deque>

#include "cluster/members/site/cluster.h"
#include "core/runtime/scope.h"
#include "storage/stream/commit_rule.h"

namespace harbor {

// A longer commit would hold up the node's other logs, on its loop and on its connections.
constexpr size_t kLongStripeBytes = 3 * kMiB / 2;

struct FeedOptions {
  Priority priority = Priority::kCommit;
  // Once most holders have a block, those that are still needed get this long, plus a multiple of
  // the time so far. Those that have just failed elsewhere get a tenth, and all get more if there
  // are no better nodes.
  Duration slow_holder = 300ms;
  // With zero, every holder is sent each block at once. Otherwise only as many as are needed, and
  // the rest when those take this long and twice as long as usual, or when much has gathered.
  Duration hand_over_after = 0s;
};

// Appends to the copies of one extent. Each holder gets its blocks in order, one call at a time, so
// its copy is always a prefix. One that is late catches up from a queue of its own.
class HolderFeeds {
 public:
  // The copies must have `extent.length` bytes.
  HolderFeeds(Cluster& cluster, const Extent& extent, FeedOptions options);

  // Queues `blocks[i]` for holder i, and returns once a quorum has synced all that it was
  // given. Throws kFenced, or else kUnavailable if too many fail or are slow, which ends the
  // extent.
  Task<> Append(std::vector<Bytes> blocks);
  // Gives the extra holders a moment to catch up. Yields whether all did.
  Task<bool> AwaitAll();
  // Sends the blocks that were held back.
  void SendToAll();

  // The holders that have synced this many bytes.
  BlockSet Having(uint64_t length) const;
  // Those that get no more blocks, after an error or for being too far behind.
  BlockSet dropped() const { return dropped_; }

 private:
  struct Feed {
    Holder holder;
    uint64_t synced = 0;
    std::deque<Bytes> queue;  // Not yet sent.
    size_t queued_bytes = 0;
    bool sending = false;
  };

  void Queue(size_t place, Bytes block);
  void SendToQuickest();
  void Send(size_t place);
  Task<> Drain(size_t place);
  Task<> Sync(size_t place, Bytes request, size_t size);
  Bytes TakePiece(Feed& feed);
  void NoteCaughtUp();
  void Drop(size_t place, std::string_view why);
  void DropUnhelpful();
  bool IsAwaited(size_t place) const { return !dropped_[place] && feeds_[place].synced < end_; }
  bool IsOutOfPatience() const;
  // From when a holder counts as trailing those that have just answered.
  Instant TrailingTime() const { return Now() + 3 * (Now() - started_); }
  Duration ShortPatience() const { return options_.slow_holder / 10; }

  Cluster& cluster_;
  const Code code_;
  const CommitRule rule_;
  const FeedOptions options_;
  std::vector<Feed> feeds_;
  BlockSet dropped_;
  std::string problem_;  // With the last one that was dropped.
  std::optional<Error> fenced_;

  std::array<Duration, 2> last_times_{};  // Of appends. The shorter is taken as usual.
  Instant last_quick_answer_ = Instant::min();

  // Of the latest append.
  uint64_t end_ = 0;
  size_t needed_ = 0;
  size_t caught_up_ = 0;
  Instant started_;
  std::optional<Instant> trailing_from_;  // Set once most have it.

  Signal settled_;
  Scope scope_;
};

}  // namespace harbor
