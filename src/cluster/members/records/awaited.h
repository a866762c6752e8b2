#pragma once

// Who must hold a write. No I/O. testkit/model/awaiting.pml checks the rules.
//
// 1. A write is confirmed only once every peer that is awaited, and may keep any of its keys, holds
//    it or cannot be promoted without it.
// 2. So a peer that is awaited holds every confirmed write of its keys, once it has all that the
//    logs held when it began to be awaited.
// 3. A site that can learn that it is not such a peer is promoted only by force.

#include "cluster/members/records/peer.h"
#include "cluster/members/records/reign.h"
#include "cluster/members/records/witness_entry.h"

namespace harbor {

struct Settings;

// One change of a primary's settings, among those of all primaries of its history.
struct Ruling {
  Reign reign;
  uint32_t generation = 0;  // A `recover` may give a version out again.
  uint64_t version = 0;     // 0 stands for all time before the reign.

  bool IsAfter(const Ruling& other) const {
    if (reign != other.reign) return reign.Supersedes(other.reign);
    return std::pair(generation, version) > std::pair(other.generation, other.version);
  }
  bool operator==(const Ruling&) const = default;
  HARBOR_FIELDS(reign, generation, version);
};

// A primary's word on whom it awaits. Every site keeps the latest that it has heard.
struct AwaitedPeers {
  struct Entry {
    std::string name;
    ClusterId id{};
    std::vector<Address> addresses;  // Where to ask for a later word.
    // Writes from before this may have been confirmed without it. Empty while it is not awaited.
    std::optional<Ruling> since;

    bool IsFor(std::string_view cluster_name, ClusterId cluster_id) const {
      return name == cluster_name && (id == ClusterId{} || id == cluster_id);
    }
    bool operator==(const Entry&) const = default;
    HARBOR_FIELDS(name, id, addresses, since);
  };

  std::string primary;
  Ruling ruled;
  std::vector<Entry> peers;
  std::vector<Address> primary_addresses;  // The node that first sends it fills them in.
  Added<WitnessEntry> witness;  // So that every site that may be promoted knows to ask it.
  Added<Ruling> broken_pact;    // An heir that stores this has agreed to end it.

  const Entry* Find(std::string_view name, ClusterId id) const;
  HARBOR_FIELDS(primary, ruled, peers, primary_addresses, witness, broken_pact);
};

// Whether replies wait for the peer of this name. Nothing else decides that.
bool Awaits(const Settings& settings, std::string_view peer);

// Whether it is the primary, if only one that has paused its writes or has yet to begin them.
bool Reigns(const Settings& settings);

// Whether `heard` should take the place of what the cluster knows.
bool IsNewsTo(const Settings& settings, const AwaitedPeers& heard);

// The word of a primary that stores none. It tells who is awaited, but not since when.
AwaitedPeers UnstoredWordOf(const Settings& primary);

// For ChangeSettings. Ends all pauses when a reign begins or ends here, and keeps a primary's word
// in step with its peers and its witness.
void ReviewWhoIsAwaited(const Settings& before, Settings& after);

}  // namespace harbor
