#pragma once

#include "cli/backup/index.h"

namespace harbor {

// What a backup holds, by its newest manifests.
struct BackupContents {
  std::optional<BackupSource> source;  // Empty if nothing has been stored.
  Chains chains;                       // Without those that are pruned.
  Horizons horizons;
  std::vector<std::string> prunings;  // The objects that those are from.
  std::set<RoundId> rounds;           // All that have a manifest or a seal, unless pruned.
  Widenings widenings;
  CheckedReigns checked;
  WholeCopies whole;
  FloorRounds floor_rounds;
  Rights rights;
  std::set<ChainId> broken;      // As in the index.
  std::set<uint64_t> renounced;  // Likewise.
  bool has_one_witness = true;   // The chains are as one agent of all logs saw them.

  // When every log has a whole chain and all followed one ruler, in order.
  std::vector<DateSpan> Restorable() const;
  // The one of those with the newest entries, which wrong clocks may have dated before others.
  std::optional<DateSpan> Latest() const;
  // Why no time is, and what to do about it.
  std::string WhyNotRestorable() const;
  // The earliest and the latest of the logs' last entries. Empty unless each has a whole chain.
  std::optional<DateSpan> Ends() const;
  // Whether all logs stopped there together, as when the site lost its source.
  bool HasStopped() const;
  // As FurthestOf.
  const Chain* Furthest(LogId log) const;
  // Of any whole chain.
  Reign LatestReign() const;
};

// The whole one of a log's chains that has come furthest, or null. A later reign counts first.
const Chain* FurthestOf(const std::map<RoundId, Chain>& chains);
// Whether each of these logs got nothing after the end of that chain.
bool StandStill(const Chains& chains);

// Tells which rounds no chain uses any more.
class PrunedRounds {
 public:
  explicit PrunedRounds(const Horizons& horizons) : horizons_(horizons) {}
  bool Has(const RoundId& round);

 private:
  const Horizons& horizons_;
  std::map<LogRange, uint64_t> least_;
};

// Reads about one manifest for each agent, however many there are.
Task<BackupContents> ReadContents(ObjectStore& store);
// The same, but throws kNotFound if nothing has been stored.
Task<BackupContents> ReadExistingContents(ObjectStore& store);

// Adds the chains that the backup had when that round was stored.
Task<> ReadChainsThrough(ObjectStore& store, RoundId last, BackupContents& contents);
// `covered` has, for each run, a stamp through which its manifests add nothing to those noted.
void NoteCovered(std::map<uint64_t, uint64_t>& covered, const BackupManifest& manifest);

// Of two accounts of a chain, keeps the one that has come further, or else that in `into`.
void MergeChains(Chains& into, const Chains& from, LogRange only);
// Ends the chains of these reigns, and ranks them below all others.
void Demote(Chains& chains, const std::set<uint64_t>& renounced);
void DropPruned(Chains& chains, const Horizons& horizons);

// These throw kCorrupt, naming the object, if it is missing. So does the second if it is damaged.
Task<Bytes> ReadObject(ObjectStore& store, std::string name, std::optional<ObjectRange> range = {});
Task<BackupManifest> ReadManifest(ObjectStore& store, RoundId round);
// The same, and if it is of other data than the contents. Their renounced reigns are demoted.
Task<BackupManifest> ReadManifestOf(ObjectStore& store, const BackupContents& contents,
                                    RoundId round);

}  // namespace harbor
