#pragma once

#include <boost/container_hash/hash.hpp>
#include <unordered_set>

#include "cluster/members/view.h"

namespace harbor::resp {

// The keys that were last used on a node, in the present reign. A promotion drops writes, so after
// one a missing key may be the very write that a wait asks about. These keys are known not to be.
class RecentKeys {
 public:
  // In place of a connection's id: a write speaks for all connections, and a read for its own.
  static constexpr uint64_t kWriter = 0;

  static bool AreNeeded(const Settings& settings) { return settings.era > 1; }

  void Note(const Settings& settings, uint64_t user, BytesView key) {
    if (!AreNeeded(settings) || settings.role != Role::kPrimary) return;
    if (newer_.size() == kLeastKept) older_ = std::exchange(newer_, {});
    newer_.insert(Fingerprint(settings, user, key));
  }

  bool Has(const Settings& settings, uint64_t user, BytesView key) const {
    const size_t fingerprint = Fingerprint(settings, user, key);
    return newer_.contains(fingerprint) || older_.contains(fingerprint);
  }

 private:
  static constexpr size_t kLeastKept = 32768;

  static size_t Fingerprint(const Settings& settings, uint64_t user, BytesView key) {
    size_t hash = std::hash<BytesView>()(key);
    for (const uint64_t part : {settings.era, settings.demotions, user}) {
      boost::hash_combine(hash, part);
    }
    return hash;
  }

  std::unordered_set<size_t> newer_;
  std::unordered_set<size_t> older_;
};

}  // namespace harbor::resp
