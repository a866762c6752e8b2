#pragma once

// A backup's *index* is a folder of empty objects, whose names say what the manifests cannot.
// Release 0.4.0 never lists it, so it waits for no level.

#include <set>

#include "cli/backup/manifest.h"
#include "cli/objects/object_store.h"

namespace harbor {

inline const std::string kIndexFolder = "index";

// Release 0.4.0 went on with a chain from a filtered copy, once that was promoted. For each such
// chain that an agent has found, the copy's first entry that is not filtered.
//
// Invariant: nothing that the chain got from that copy is restored.
using Widenings = std::map<ChainId, Position>;

// Nothing in a chain tells that case from a whole copy's promotion. So an agent that has asked the
// copy, and found no widening, records the stamp of the reign that the chain had reached.
using CheckedReigns = std::set<std::pair<ChainId, uint64_t>>;

// Likewise, for the ClusterSum of the copy that it asked, the position from which that had all of
// the chain's keys.
using WholeCopies = std::map<ChainId, std::map<uint64_t, Position>>;

// Under 0.4.1, a standby reached level 3 only once its primary named losses. Now it is raised to
// that beside any primary. These are the rounds in which an agent that knows so began chains at
// level 3.
//
// Invariant: the level of a chain from such a round is never taken to show that losses are named.
using FloorRounds = std::set<RoundId>;

// Stands for a cluster's name in an object's.
uint64_t ClusterSum(const std::string& name);

// Whether a cluster may lead, as in cli/backup/drills.h.
struct Right {
  uint64_t version = 0;  // Each change has the next.
  bool may_lead = false;

  // Of two with one version, a refusal is the safe one.
  void TakeIfLater(const Right& other) {
    if (other.version > version || (other.version == version && !other.may_lead)) *this = other;
  }
};
using Rights = std::map<uint64_t, Right>;  // By ClusterSum.

// What a listing of a round must show.
struct RoundSum {
  uint64_t bytes = 0;  // Of its manifest and its packs. With 0, only the manifest tells.
  std::set<uint64_t> previous_stamps;  // Of the rounds that it links to.
};

RoundSum SumOf(const BackupManifest& manifest, uint64_t manifest_bytes);

struct BackupIndex {
  std::string id;  // Tells it from other backups with the same URL. Empty until an agent gives one.
  std::map<RoundId, RoundSum> sealed;
  Widenings widenings;
  CheckedReigns checked;
  WholeCopies whole;
  FloorRounds floor_rounds;
  Rights rights;
  std::set<ChainId> broken;      // An agent has found that the store lost something of these.
  std::set<uint64_t> renounced;  // The stamps of reigns that their cluster has given up.
};

Task<BackupIndex> ReadIndex(ObjectStore& store);

// A round's second seal, which outlasts the loss of the newest objects among the manifests.
std::string IndexSealName(const RoundId& round, const RoundSum& sum);
Task<> StoreRenunciation(ObjectStore& store, uint64_t stamp);
Task<> StoreBreak(ObjectStore& store, ChainId chain);
Task<> StoreWidening(ObjectStore& store, ChainId chain, Position at);
Task<> StoreCheck(ObjectStore& store, ChainId chain, uint64_t stamp);
Task<> StoreWholeCopy(ObjectStore& store, ChainId chain, uint64_t cluster_sum, Position from);
Task<> StoreFloorRound(ObjectStore& store, RoundId round);
Task<> StoreRight(ObjectStore& store, uint64_t cluster_sum, Right right);

// Names the backup's hold on a cluster. Gives the backup an id, if it has none.
Task<uint64_t> HoldOf(ObjectStore& store);
// That name and the one that 0.4.0 gave it. It only reads.
Task<std::vector<uint64_t>> PossibleHoldsOf(ObjectStore& store);

}  // namespace harbor
