#pragma once

#include "cluster/members/cluster.h"
#include "mirror/messages.h"

namespace harbor {

// Long enough for a new connection over a slow link.
constexpr Duration kLocateTimeout = 1500ms;

// Rations the connections that a node opens to find its peers. All nodes of a site begin with the
// same few addresses, and each try is a handshake there. If they gave up on those and tried again,
// the peer's nodes would never catch up. So the larger the site, the fewer each has under way, and
// the longer it waits for them. See journal/large-starts.md.
class FirstContacts {
 public:
  explicit FirstContacts(Cluster& cluster) : cluster_(cluster) {}

  // Waits for its turn, unless that node has answered lately or is being called already.
  Task<Location> Ask(Callee callee, Locate request);
  // For a call that may need a new connection.
  Duration patience() const;

 private:
  bool HasAnswered(const Address& node) const;
  Task<Location> Call(Callee callee, Locate request);

  Cluster& cluster_;
  std::map<Address, Instant> answered_at_;
  std::map<Address, size_t> under_way_;  // Calls, to each node that has not answered lately.
  Signal ended_;
  Scope scope_;
};

}  // namespace harbor
