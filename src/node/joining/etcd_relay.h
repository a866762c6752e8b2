#pragma once

// Two things that every node wants of etcd are too costly for it to give to each: the whole view,
// and a look at its past. So a node asks its relay, which gathers the requests of many and asks its
// own, until a root asks etcd once for them all.
//
// A relay answers only from a round that began after the request came, and never from what it
// knows. So the evidence is etcd's own, and as fresh as if the node had asked there. A node whose
// relays fail it asks etcd itself.

#include "cluster/members/site/etcd_memory.h"
#include "cluster/members/site/uplink.h"
#include "core/runtime/shared_rounds.h"

namespace harbor {

// Answered even by a node that has not joined, and to one that has no cluster yet.
struct ReadViewAfresh {
  static constexpr std::string_view kMethod = "cluster.read_view";
  using Reply = Bytes;  // Packed MetaStore::Changes.
  HARBOR_FIELDS();
};

// Yields true if etcd has forgotten none of it. False may be due to another node's memory.
struct ConfirmMemory {
  static constexpr std::string_view kMethod = "cluster.confirm_memory";
  using Reply = bool;

  EtcdMemory memory;
  HARBOR_FIELDS(memory);
};

class EtcdRelay {
 public:
  EtcdRelay(Cluster& cluster, Uplink& uplink, RpcServer& server);

  // As ReadView and HasForgotten on etcd itself.
  Task<View> ReadView();
  Task<bool> HasForgotten(EtcdMemory memory);

  const Uplink& uplink() const { return uplink_; }

 private:
  Task<Bytes> Answer(ReadViewAfresh request);
  Task<> ReadForAll();
  // Nothing if this node is a root, or if its relays fail.
  Task<std::optional<Bytes>> AskRelaysForView();
  Task<Bytes> ReadFromEtcd();

  Task<bool> Answer(ConfirmMemory request);
  Task<> ConfirmForAll();

  // Waits for as long as the relay shows that it runs.
  template <class Request>
  Task<typename Request::Reply> Ask(Callee relay, Request request);
  Task<> FailOnceSilent(Callee relay);

  Cluster& cluster_;
  Uplink& uplink_;
  Bytes view_;           // From the latest round, while any request awaits one.
  size_t readers_ = 0;   // Such requests.
  EtcdMemory gathered_;  // For the next round.
  Instant relays_failed_at_ = Instant::min();
  SharedRounds view_rounds_;
  SharedRounds memory_rounds_;
};

}  // namespace harbor
