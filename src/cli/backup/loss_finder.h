#pragma once

#include "cli/backup/contents.h"

namespace harbor {

// Finds the chains of which the store has lost an object, or a part of one, so that no agent adds
// to them. It compares listings with the index, and reads a manifest only where they disagree.
class LossFinder {
 public:
  using Losses = std::map<ChainId, std::string>;  // With what is wrong.

  explicit LossFinder(ObjectStore& store) : store_(store) {}

  // Among those of these chains that have not ended. They must be stored already.
  Task<Losses> Find(Chains chains);

 private:
  Task<std::set<RoundId>> FindSuspects(const std::set<RoundId>& needed, LogRange logs);
  Task<> Examine(RoundId round, const Chains& chains, std::set<RoundId>& suspects, Losses& losses);
  Task<bool> IsStored(const RoundId& round, const PartPlace& part);

  ObjectStore& store_;
  ObjectStore::Sizes listed_;
  std::map<RoundId, RoundSum> sums_;  // Also of rounds that the index lacks, once they are read.
};

}  // namespace harbor
