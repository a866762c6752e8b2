#pragma once

#include <set>

#include "cli/backup/manifest.h"
#include "cli/objects/object_store.h"

namespace harbor {

// What a backup holds, by its newest manifests.
struct BackupContents {
  std::optional<BackupSource> source;  // Empty if nothing has been stored.
  Chains chains;                       // Without those that are pruned.
  Horizons horizons;
  std::vector<std::string> prunings;  // The objects that those are from.
  std::set<RoundId> rounds;           // All that have a manifest or a seal.

  // When every log has a whole chain, in order.
  std::vector<DateSpan> Restorable() const;
  // The one of those with the newest entries, which wrong clocks may have dated before others.
  std::optional<DateSpan> Latest() const;
  // Why no time is, and what to do about it.
  std::string WhyNotRestorable() const;
  // The earliest and the latest of the logs' last entries. Empty unless each has a whole chain.
  std::optional<DateSpan> Ends() const;
  // Whether all logs stopped there together, as when the site lost its source.
  bool HasStopped() const;
  // Likewise, however far apart they ended.
  bool StandsStill() const;
  // The whole one that reaches the latest date, or null.
  const Chain* Furthest(LogId log) const;
};

// Reads about one manifest for each agent, however many there are.
Task<BackupContents> ReadContents(ObjectStore& store);
// The same, but throws kNotFound if nothing has been stored.
Task<BackupContents> ReadExistingContents(ObjectStore& store);

// Of two accounts of a chain, keeps the one that has come further, or else that in `into`.
void MergeChains(Chains& into, const Chains& from, LogRange only);
void DropPruned(Chains& chains, const Horizons& horizons);

// These throw kCorrupt, naming the object, if it is missing. So does the second if it is damaged.
Task<Bytes> ReadObject(ObjectStore& store, std::string name, std::optional<ObjectRange> range = {});
Task<BackupManifest> ReadManifest(ObjectStore& store, RoundId round);

}  // namespace harbor
