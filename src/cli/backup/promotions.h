#pragma once

// Release 0.4.0 let a chain go on from a filtered copy once that was promoted. Its entries were
// then laid over rows that the copy never had.
//
// Nothing in a chain shows when the copy was promoted, and no date is trusted to.
//
// Invariant: what a chain got below kSafeguards, from another cluster than the one that began its
// base, is restored only if that cluster wrote it, or an agent or the operator has shown that it
// had all of the chain's keys.

#include "cli/backup/trail.h"

namespace harbor {

// Whether the cluster that gave a term to an agent had written it.
bool IsFromItsWriter(const Term& term);

// What some manifests tell of the clusters that they were read from.
class RoundSources {
 public:
  void Note(const BackupManifest& manifest);
  // The name of the cluster.
  const std::string& at(const RoundId& round) const { return names_.at(round); }
  // Whether that cluster was seen to be this reign's primary.
  bool Led(const RoundId& round, const Reign& reign) const;

 private:
  std::map<RoundId, std::string> names_;
  std::map<std::string, std::vector<Reign>> reigns_;
};

// Sets the trail's `exact_through` and `doubt`.
void JudgePromotions(Trail& trail, const BackupContents& contents, const RoundSources& sources);

// Why the state at that position may never have existed, if so.
std::optional<std::string> DoubtAbout(const Trail& trail, Position position);

}  // namespace harbor
