#include "mirror/loss/loss_notice.h"

#include "mirror/link/peer_link.h"
#include "mirror/sites/known_sites.h"

namespace harbor {
namespace {

constexpr Duration kPatience = 1s;

Task<> Tell(Cluster& cluster, Peer site, LogId log) {
  const Location found = co_await FindAtAnyAddress(cluster, std::move(site), log);
  if (found.owner.empty()) co_return;
  co_await cluster.network().Call(found.Owner(),
                                  LossNotice{{log, cluster.settings().id, found.id}});
}

}  // namespace

Task<> GiveNoticeOfLoss(Cluster& cluster, LogId log, Origin origin) {
  Gather<> told;
  for (Peer& site : KnownSites(cluster, origin)) {
    told.Add(0, Tell(cluster, std::move(site), log));
  }
  // No wait rests on the watermark of a source that is out of reach, since it gets no new receipt.
  for (const Instant give_up = Now() + kPatience; co_await told.Next(give_up);) {
  }
}

}  // namespace harbor
