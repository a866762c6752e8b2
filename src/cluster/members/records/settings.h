#pragma once

// A cluster's own record in etcd.

#include "cluster/members/records/awaited.h"
#include "cluster/members/records/branch.h"
#include "cluster/members/records/history_policy.h"
#include "cluster/members/records/pact.h"
#include "cluster/members/records/peer.h"
#include "cluster/members/records/reign_start.h"
#include "cluster/members/records/role.h"
#include "cluster/members/records/user_record.h"
#include "core/base/level.h"
#include "core/cipher/key_id.h"
#include "core/erasure/stripe.h"

namespace harbor {

// Binds a log once that log has committed it to its directory.
struct Settings {
  uint64_t version = 0;  // Grows with each change.
  ClusterId id{};
  std::string name;
  Code code;
  uint32_t logs = 0;        // Those with which it was created. The view has them all.
  uint32_t generation = 0;  // How often etcd's contents were rebuilt.
  RoleState role;           // It, the era, `followed` and `leader` change only through Transition.
  uint64_t era = 0;         // Grows with each promotion. A later era supersedes an earlier one.
  std::vector<Peer> peers;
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
  std::string leader;   // The cluster that began `followed`, or empty if that is not known.
  std::optional<HistoryPolicy> history;  // As an operator set it. Ask KeptHistory.
  Branches branches;
  // It never falls. A cluster from 0.3.0 or earlier cannot go back, so it gets that of 0.4.0.
  FormatLevel level = FormatLevel::kCollections;
  Added<AwaitedPeers> awaited;  // Its own word as the primary, or the latest that it has heard.
  // Of the reign that it follows, and of the one whose entries it holds. See reign_clock.h.
  Added<std::vector<ReignStart>> reign_starts;
  // Its latest reigns as a peer that only receives, which it has given up and never follows again.
  Added<std::vector<Reign>> renounced;
  // A few of each peer's nodes. At other addresses, those are a copy of it.
  Added<std::map<std::string, std::vector<NodeId>>> peer_nodes;
  // See pact_rules.h for these four.
  Added<WitnessEntry> witness;    // As an operator set it here, or as the primary's word has it.
  Added<Pact> pact;               // Only on a primary, whose logs then serve on a lease.
  Added<Ruling> ended_pact;       // The latest that it has agreed, as the heir, never to use.
  Added<BrokenPact> broken_pact;  // Only on a primary, until either other site has ended it.
  Added<UserRecords> users;
  // Nodes encrypt with it, and none joins without it. It never goes back. See
  // core/cipher/keyring.h.
  Added<KeyId> data_key;
  // Only on a primary. See alone_rules.h for these two.
  Added<TimeAlone> alone;
  Added<std::vector<std::string>> aware_peers;  // They have stored that there is a witness.

  // Exactly one of these holds. Ask them, and do not compare roles.
  bool TakesWrites() const { return role.Is<roles::Primary>() || role.Is<roles::Branch>(); }
  bool TakesEntries() const { return role.Is<roles::Standby>() || role.Is<roles::Restoring>(); }
  bool IsFrozen() const { return !TakesWrites() && !TakesEntries(); }  // It still ships.
  // Whether it is a primary that founds its history, or is about to.
  bool LeadsFirstEra() const { return role == Role::kPrimary && era == 1; }
  // Of the history in which a primary begins an empty log.
  ClusterId founder() const { return followed.empty() ? id : followed.founder; }
  const Peer* FindPeer(std::string_view peer_name) const;
  bool HasRenounced(const Reign& reign) const;
  // By default a day, in a cluster that is or has been a standby, and otherwise none.
  HistoryPolicy KeptHistory() const;
  // What a log binds: these, or for a branch's log those of a cluster with no peer, reign or
  // history, which is frozen unless the branch is open.
  Settings OfLog(LogId log) const;

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    const Role shown = role.shown();
    const WallMs cut_ms = role.cut_ms();
    WithFields(*this, shown, cut_ms, role,
               [&](const auto&... fields) { PackFields(packer, fields...); });
  }
  void msgpack_unpack(const msgpack::object& packed);

 private:
  // In their stored order. Releases up to 0.3.0 had only `shown` and `cut_ms` for the role.
  static void WithFields(auto& self, auto& shown, auto& cut_ms, auto& state, auto use) {
    use(self.version, self.id, self.name, self.code, self.logs, self.generation, shown, self.era,
        self.peers, cut_ms, self.demotions, self.followed, self.clock_steps_ms, self.primaries,
        self.kept, self.unseen, self.losses, state, self.leader, self.history, self.branches,
        self.level, self.awaited, self.reign_starts, self.renounced, self.peer_nodes, self.witness,
        self.pact, self.ended_pact, self.broken_pact, self.users, self.data_key, self.alone,
        self.aware_peers);
  }
};

// Applies `change`, and counts it in the version and the demotions.
void ChangeSettings(Settings& settings, const std::function<void(Settings&)>& change);

}  // namespace harbor
