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
  // To one holder at a time. With more, a late holder is not made later by its queue.
  size_t most_calls = 1;
};

// Appends to the copies of one extent. Each holder takes its blocks only in order, so its copy is
// always a prefix. One that is late catches up from a queue of its own.
class HolderFeeds {
 public:
  // The copies must have `extent.length` bytes.
  HolderFeeds(Cluster& cluster, const Extent& extent, FeedOptions options);

  // Queues `blocks[i]` for holder i, and returns once a quorum has synced all that it was
  // given. Throws kFenced, or else kUnavailable if too many fail or are slow, which ends the
  // extent.
  Task<> Append(std::vector<Bytes> blocks);
  // The same in two steps, so that several stripes can be under way. One wait at a time.
  void Begin(std::vector<Bytes> blocks);
  Task<> FinishOldest();
  // Where the next stripe starts.
  uint64_t end() const { return end_; }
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
    uint64_t sent = 0;
    std::deque<Bytes> queue;  // Not yet sent.
    size_t queued_bytes = 0;
    size_t calls = 0;
  };

  struct UnderWay {
    uint64_t end = 0;
    size_t needed = 0;
    Instant started;
    std::optional<Instant> trailing_from;  // Set once most have it.
  };

  void Queue(size_t place, Bytes block);
  void SendToQuickest(size_t needed);
  void Send(size_t place);
  Task<> Drain(size_t place);
  Task<> SyncInTurn(size_t place, Bytes request, uint64_t offset, size_t size);
  Task<> Sync(size_t place, Bytes request, uint64_t offset, size_t size);
  Bytes TakePiece(Feed& feed);
  void NoteSynced();
  void Drop(size_t place, std::string_view why);
  void DropUnhelpful();
  bool IsAwaited(size_t place) const {
    return !dropped_[place] && feeds_[place].synced < under_way_.front().end;
  }
  bool HasQuorum(const UnderWay& stripe) const {
    return Having(stripe.end).count() >= stripe.needed;
  }
  bool IsOutOfPatience() const;
  // From when a holder counts as trailing those that have just answered.
  static Instant TrailingTime(Instant started) { return Now() + 3 * (Now() - started); }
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

  uint64_t end_ = 0;
  Instant last_started_;
  std::deque<UnderWay> under_way_;

  Signal settled_;
  Signal answered_;  // By any holder.
  Scope scope_;
};

}  // namespace harbor
