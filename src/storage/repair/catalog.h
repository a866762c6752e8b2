#pragma once

#include "storage/blocks/messages.h"
#include "storage/stream/copy_ids.h"
#include "storage/stream/extent_table.h"

namespace harbor {

// One log's extents, as its owner's committed directory has them.
class Catalog {
 public:
  virtual ~Catalog() = default;

  virtual CopyIds& ids() = 0;
  // All that are still needed. May change whenever the caller waits.
  virtual const ExtentTable& sealed() const = 0;
  // The directory's own extent, the log's open and spare ones at their committed lengths, and those
  // of unfinished tables. These are never rebuilt: Abandon moves their writers on, which seals or
  // drops them.
  virtual std::vector<Extent> open() const = 0;
  // open() leaves out an extra holder that lags. This gives such ones a moment to catch up.
  virtual Task<> CatchUpExtras() = 0;
  virtual void Abandon(const CopyId& extent) = 0;
  // Whether only a checkpoint or the log's retention time keeps this extent, so it will go soon.
  virtual bool Fading(const CopyId& extent) const = 0;

  // Commits that `holder` now stores block `index`. Does nothing if the extent is gone.
  virtual Task<> Replace(CopyId extent, size_t index, Holder holder, Draft draft) = 0;
  // Commits that an extent with extra holders keeps only the k+m at these places.
  virtual Task<> Narrow(CopyId extent, BlockSet kept) = 0;

  // The steady time through which the background scrub has taken every turn, or 0 if unknown.
  virtual WallMs scrubbed_through() const = 0;
  // Commits that, unless too few nodes are up.
  virtual Task<> RecordScrub(WallMs through_ms) = 0;

  // The extents in which an owner has found a corrupt copy. See DamageNotes.
  virtual std::vector<CopyId> noted_damage() const { return {}; }
  // Commits them, if the level and the nodes that are up allow it.
  virtual Task<> RecordDamage(std::vector<CopyId> /*extents*/) { co_return; }

  // Whether this owner may delete copies now. Drafts and the copies listed above are never garbage.
  virtual bool writable() const = 0;
  // Whether a node's other copies are. They may show instead that the log has missed writes.
  virtual Task<bool> Vet(NodeId /*node*/, const CopyList& /*list*/) { co_return true; }
};

}  // namespace harbor
