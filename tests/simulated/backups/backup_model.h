#pragma once

// What a backup must give back. Each write makes a new key, so a state is a set of keys.

#include <gtest/gtest.h>

#include <set>

#include "cli/backup/restore_point.h"

namespace harbor::simulate {

using KeySet = std::set<Bytes>;

class BackupModel {
 public:
  // A filtered standby has only the keys with this prefix.
  static inline const Bytes kMirrored = "eu";

  const std::vector<Bytes>& keys() const { return keys_; }
  // For the next write of that reign, in one of two logs. Reigns are numbered from 0.
  Bytes NewKey(size_t reign, LogId log, bool is_mirrored);
  // Yields the new reign, which begins with these keys.
  size_t Promote(const KeySet& kept);
  // A run has succeeded, which began when its site was in that reign and had these keys.
  void Cover(size_t reign, KeySet keys) { covered_.emplace_back(reign, std::move(keys)); }

  // Whether each log is as it once was, all in one reign.
  testing::AssertionResult IsState(const KeySet& restored) const;
  // Likewise, and it has all that is covered, less what promotions have given up since.
  testing::AssertionResult IsFitDefault(const KeySet& restored) const;

 private:
  bool IsStateOf(size_t reign, const KeySet& restored) const;

  std::vector<Bytes> keys_;
  std::vector<std::vector<Bytes>> reigns_ = {{}};  // Each one's keys, in order.
  std::vector<std::pair<size_t, KeySet>> covered_;
};

LogId LogOfModelKey(BytesView key);
// The model's keys that a cluster would have, if it were restored to that point.
Task<KeySet> ModelKeysAt(ObjectStore& store, FoundPoint found);

}  // namespace harbor::simulate
