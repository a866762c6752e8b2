#pragma once

#include <span>

#include "cluster/members/site/cluster.h"
#include "storage/stream/copy_ids.h"
#include "storage/stream/holder_feeds.h"

namespace harbor {

// An empty extent on these nodes, in their present incarnations.
DraftExtent NewExtent(const Cluster& cluster, CopyIds& ids, StreamKind kind,
                      std::span<const NodeId> nodes);

// Appends `blocks[i]` to holder i of a table extent at its length, and returns once all have
// synced. Throws as HolderFeeds::Append does.
Task<> AppendToHolders(Cluster& cluster, const Extent& extent, uint64_t offset,
                       std::vector<Bytes> blocks, Priority priority, Duration slow_holder);

// Writes a log or directory extent. A stripe is committed once a quorum has synced it.
//
// Invariant, which testkit/model/takeover.pml checks: stripes commit in order, and any block proves
// that all stripes before it are committed, but for as many as its overlap.
class ExtentWriter {
 public:
  static constexpr size_t kMostUnderWay = 4;

  // With kHolders, an append succeeds only once m+1 holders know that it is committed. So whichever
  // m nodes die, an heir that can only read need not withhold it.
  enum class Telling : uint8_t { kNone, kHolders };

  ExtentWriter(Cluster& cluster, DraftExtent fresh, FeedOptions options);

  // At its committed length, with all of its holders.
  const Extent& extent() const { return fresh_.extent; }
  const Draft& draft() const { return fresh_.draft; }
  std::vector<NodeId> nodes() const;
  // The holders that have synced every committed stripe: k+m or more, once there is one.
  BlockSet Whole() const { return feeds_.Having(extent().length); }
  // The extent as it would be sealed now: with the best k+m whole holders, or with all that are
  // whole if fewer than k+m can be trusted to have their copies still.
  Extent Sealed() const;
  // Says that some copy may be damaged.
  void Doubt() { doubted_ = true; }
  // What repair should check: every copy, since a later commit may count on any, but for those
  // that are late and would look damaged.
  Extent ToCheck() const;
  // Starts bringing the holders that stand by up to date.
  void CatchUpExtras() { feeds_.SendToAll(); }

  // Writes stripe 0, which every holder must take: a takeover can tell nothing from one that does
  // not know the extent. Yields the nodes that failed or were late, if any. Throws kFenced.
  Task<std::vector<NodeId>> Open(StoredPayload payload);
  // Yields false, now and from then on, if the stripe or its trailer did not commit. The extent's
  // length then has neither. Throws kFenced.
  Task<bool> Append(StoredPayload payload, Telling telling = Telling::kNone);
  // Sends a stripe while others are under way. Once those have ended, Finish yields as Append does.
  void Overlap(StoredPayload payload);
  Task<bool> Finish(Telling telling);
  bool MayOverlap() const;
  size_t under_way() const { return under_way_.size(); }
  bool failed() const { return failed_; }
  // Whether a new extent would be no better: no holder has failed or is down, restarted, leaving,
  // or needlessly full or slow, and it has the extra holders that it could have.
  bool Sound();

 private:
  struct Sent {
    uint64_t end = 0;
    size_t payload_bytes = 0;
  };

  // Of the stripe that comes next.
  std::function<std::vector<Bytes>()> Encoding(Bytes payload, size_t overlap) const;
  void Begin(std::vector<Bytes> blocks, size_t payload_bytes);
  Task<> TellHolders(uint64_t committed);
  bool Runs(size_t place) const;
  bool Fit(size_t place) const;
  bool CouldHaveMoreHolders();

  Cluster& cluster_;
  DraftExtent fresh_;
  HolderFeeds feeds_;
  std::deque<Sent> under_way_;
  bool failed_ = false;
  bool doubted_ = false;
  bool could_have_more_ = false;
  Instant look_for_more_at_;
};

// Whether a quorum of holders says that the extent's epoch is still unfenced. Throws kFenced.
Task<bool> HoldersVouch(Cluster& cluster, Extent extent, Duration timeout);

}  // namespace harbor
