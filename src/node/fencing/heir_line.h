#pragma once

#include "node/fencing/messages.h"

namespace harbor {

// Calls any node of a primary's heir: the one that answered last, or else the next few.
class HeirLine {
 public:
  explicit HeirLine(Network& network) : network_(network) {}

  // `primary` must have a witness, and its heir as a peer.
  template <class Request>
  Task<typename Request::Reply> Call(const Settings& primary, Request request,
                                     CallOptions options = kPactCall) {
    return CallAny(Choose(primary), std::move(request), options);
  }

 private:
  static constexpr size_t kTriedAtOnce = 4;

  std::vector<Callee> Choose(const Settings& primary) {
    const Peer& heir = *primary.FindPeer(primary.witness->HeirOf(primary.name));
    if (!answered_.empty()) return {PeerAt(heir.name, std::exchange(answered_, {}))};
    std::vector<Callee> nodes;
    while (nodes.size() < std::min(kTriedAtOnce, heir.addresses.size())) {
      nodes.push_back(PeerAt(heir.name, heir.addresses[next_++ % heir.addresses.size()]));
    }
    return nodes;
  }

  template <class Request>
  Task<typename Request::Reply> CallAny(std::vector<Callee> nodes, Request request,
                                        CallOptions options) {
    Gather<typename Request::Reply> answers;
    for (size_t i = 0; i < nodes.size(); ++i) {
      answers.Add(i, network_.Call(nodes[i], request, options));
    }
    Error failure(Fault::kUnreachable, "it has no addresses");
    while (auto answer = co_await answers.Next()) {
      if (answer->result.ok()) {
        answered_ = nodes[answer->tag].address;
        co_return std::move(*answer->result);
      }
      if (failure.fault() != Fault::kRefused) failure = answer->result.error();
    }
    throw Error(failure);
  }

  Network& network_;
  Address answered_;
  size_t next_ = Random();
};

}  // namespace harbor
