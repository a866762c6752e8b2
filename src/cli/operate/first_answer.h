#pragma once

#include "cli/operate/site.h"
#include "mirror/sites/known_sites.h"

namespace harbor {

// Has a few of the site's nodes do something that takes another site, since one may be dead or cut
// off. Yields the first success, or throws the last error.
template <class Request>
Task<typename Request::Reply> FirstAnswer(Site& site, Request request, CallOptions options) {
  constexpr size_t kNodesAsked = 3;
  Gather<typename Request::Reply> answers;
  for (const NodeId node : FirstLiveNodes(site.view(), kNodesAsked)) {
    const Callee callee = CalleeFor(site.view(), *site.view().Find(node));
    answers.Add(0, site.network().Call(callee, request, options));
  }
  Result<typename Request::Reply> last = Error(Fault::kUnavailable, "no node is up");
  while (!last.ok() && answers.pending() > 0) {
    last = (co_await answers.Next()).value().result;
  }
  co_return std::move(*last);
}

}  // namespace harbor
