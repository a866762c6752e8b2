#pragma once

// The other sites that a cluster knows of, and calls that any of their nodes may answer.

#include "log/owner/open_log.h"

namespace harbor {

// The cluster's peers, the site that a log came from, and the others that its word names.
std::vector<Peer> KnownSites(const Cluster& cluster, const Origin& origin = {});
std::vector<Peer> KnownSites(const OpenLog& open_log);

// The same ones whichever node is asked, as far as their views agree.
std::vector<NodeId> FirstLiveNodes(const View& view, size_t most);

// Throws kUnreachable if none of the site's nodes answers.
template <class Request>
Task<typename Request::Reply> AskAnyNode(Cluster& cluster, Peer site, Request request,
                                         Duration patience) {
  Gather<typename Request::Reply> answers;
  for (const Address& address : site.addresses) {
    answers.Add(0,
                cluster.network().Call(PeerAt(site.name, address), request, {.timeout = patience}));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) co_return std::move(*answer->result);
  }
  Fail(Fault::kUnreachable, "no node of the site answers");
}

// Silence is no error.
template <class Request>
Task<> TellAll(Cluster& cluster, std::vector<Peer> sites, Request request, Duration patience) {
  Gather<typename Request::Reply> answers;
  for (Peer& site : sites) {
    answers.Add(0, AskAnyNode(cluster, std::move(site), request, patience));
  }
  while (co_await answers.Next()) {
  }
}

}  // namespace harbor
