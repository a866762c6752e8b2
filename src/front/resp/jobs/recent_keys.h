#pragma once

#include <boost/container_hash/hash.hpp>
#include <unordered_map>

#include "cluster/members/records/view.h"

namespace harbor::resp {

// The keys that were last used on a node, in the present tenure. A promotion or an accepted loss
// drops writes, so after one a missing key may be the very write that a wait asks about. These keys
// are known not to be.
class RecentKeys {
 public:
  // In place of a connection's id: a change speaks for all connections, and any other use for its
  // own.
  static constexpr uint64_t kWriter = 0;
  static constexpr size_t kLeastKept = 32768;

  static bool AreNeeded(const Settings& settings) {
    return settings.era > 1 || settings.losses > 0;
  }

  static size_t Hash(BytesView key) { return std::hash<BytesView>()(key); }

  // `request` is its place among the connection's requests for the key's log.
  void Note(const Settings& settings, uint64_t user, size_t key_hash, uint64_t request = 0) {
    if (!AreNeeded(settings) || !settings.TakesWrites()) return;
    if (newer_.size() == kLeastKept) older_ = std::exchange(newer_, {});
    newer_.try_emplace(Fingerprint(settings, user, key_hash), request);
  }

  bool Has(const Settings& settings, uint64_t user, BytesView key,
           uint64_t before_request = UINT64_MAX) const {
    const size_t fingerprint = Fingerprint(settings, user, Hash(key));
    const auto is_in = [&](const auto& uses) {
      const auto found = uses.find(fingerprint);
      return found != uses.end() && found->second < before_request;
    };
    return is_in(newer_) || is_in(older_);
  }

 private:
  static size_t Fingerprint(const Settings& settings, uint64_t user, size_t hash) {
    for (const uint64_t part : {settings.era, settings.demotions, settings.losses, user}) {
      boost::hash_combine(hash, part);
    }
    return hash;
  }

  std::unordered_map<size_t, uint64_t> newer_;
  std::unordered_map<size_t, uint64_t> older_;
};

}  // namespace harbor::resp
