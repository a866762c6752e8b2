#pragma once

#include <boost/container_hash/hash.hpp>
#include <unordered_set>

#include "cluster/members/view.h"

namespace harbor::resp {

// The keys that were last used on a node, in the present reign. A promotion or an accepted loss
// drops writes, so after one a missing key may be the very write that a wait asks about. These keys
// are known not to be.
class RecentKeys {
 public:
  // In place of a connection's id: a change speaks for all connections, and any other use for its
  // own.
  static constexpr uint64_t kWriter = 0;
  // In place of it for a script's keys. Those that it leaves unused are forgotten, and that must
  // not undo the connection's other reads.
  static uint64_t ScriptsOf(uint64_t connection) { return ~connection; }

  static bool AreNeeded(const Settings& settings) {
    return settings.era > 1 || settings.losses > 0;
  }

  static size_t Hash(BytesView key) { return std::hash<BytesView>()(key); }

  void Note(const Settings& settings, uint64_t user, size_t key_hash) {
    if (!AreNeeded(settings) || settings.role != Role::kPrimary) return;
    if (newer_.size() == kLeastKept) older_ = std::exchange(newer_, {});
    newer_.insert(Fingerprint(settings, user, key_hash));
  }

  void Forget(const Settings& settings, uint64_t user, BytesView key) {
    const size_t fingerprint = Fingerprint(settings, user, Hash(key));
    newer_.erase(fingerprint);
    older_.erase(fingerprint);
  }

  bool Has(const Settings& settings, uint64_t user, BytesView key) const {
    const size_t fingerprint = Fingerprint(settings, user, Hash(key));
    return newer_.contains(fingerprint) || older_.contains(fingerprint);
  }

 private:
  static constexpr size_t kLeastKept = 32768;

  static size_t Fingerprint(const Settings& settings, uint64_t user, size_t hash) {
    for (const uint64_t part : {settings.era, settings.demotions, settings.losses, user}) {
      boost::hash_combine(hash, part);
    }
    return hash;
  }

  std::unordered_set<size_t> newer_;
  std::unordered_set<size_t> older_;
};

}  // namespace harbor::resp
