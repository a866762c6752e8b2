#pragma once

// A cluster's own record in etcd.

#include "cluster/members/peer.h"
#include "cluster/members/reign.h"
#include "cluster/members/role.h"
#include "core/erasure/stripe.h"

namespace harbor {

// Binds a log once that log has committed it to its directory.
struct Settings {
  uint64_t version = 0;  // Grows with each change.
  ClusterId id{};
  std::string name;
  Code code;
  uint32_t logs = 0;
  uint32_t generation = 0;  // How often etcd's contents were rebuilt.
  Role role = Role::kStandby;
  uint64_t era = 0;  // Grows with each promotion. A later era supersedes an earlier one.
  std::vector<Peer> peers;
  WallMs cut_ms = 0;       // Set while a consistent promotion is going back to this time.
  uint64_t demotions = 0;  // How often it has become a standby, which does not change the era.
  // The history of all its logs, and the latest promotion in it that this cluster has joined, made
  // or yielded to. Empty until the first of those.
  Reign followed;
  int64_t clock_steps_ms = 0;          // The date less the cluster's steady time. See ClusterClock.
  std::vector<std::string> primaries;  // The other clusters that are known to have led its history.
  // The keys that its logs are known to be meant to hold. One that is emptied takes no fewer.
  std::optional<Filter> kept;
  // The logs that did not answer its last promotion, which so cannot tell whether they are filled.
  std::vector<LogId> unseen;
  uint64_t losses = 0;  // Grows before a log goes on without data that clients may have written.

  // Exactly one of these holds. Ask them, and do not compare roles.
  bool TakesWrites() const { return role == Role::kPrimary; }   // From clients.
  bool TakesEntries() const { return role == Role::kStandby; }  // From a source.
  bool IsFrozen() const { return role == Role::kDeposed; }      // Neither, but it still ships.
  // Of the history in which a primary begins an empty log.
  ClusterId founder() const { return followed.empty() ? id : followed.founder; }
  const Peer* FindPeer(std::string_view peer_name) const;
  HARBOR_FIELDS(version, id, name, code, logs, generation, role, era, peers, cut_ms, demotions,
                followed, clock_steps_ms, primaries, kept, unseen, losses);
};

// Applies `change`, and counts it in the version and the demotions.
void ChangeSettings(Settings& settings, const std::function<void(Settings&)>& change);

}  // namespace harbor
