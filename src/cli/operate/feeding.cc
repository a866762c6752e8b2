#include "cli/operate/feeding.h"

#include "cli/operate/peers.h"
#include "node/requests/peer_reach.h"
#include "node/requests/promotion_requests.h"
#include "node/requests/row_listing.h"

namespace harbor {
namespace {

// Long enough for a handoff at either end.
constexpr Duration kReachPatience = 10s;

[[noreturn]] void FailAsUnreadable(const Site& primary, std::string_view problem) {
  Fail(Fault::kRefused,
       "{} cannot read all of its data, so this cluster may hold the only copy ({}); mend that, or "
       "promote this cluster instead",
       primary.name(), problem);
}

Task<> CheckStateOpens(Site& primary, LogId id, const LogDescription& log) {
  AwaitState::Reply problem = "its seed was never finished";
  if (log.whole) problem = co_await primary.CallOwner(AwaitState{id}, {.timeout = Site::kPatience});
  if (problem) FailAsUnreadable(primary, fmt::format("log {}: {}", Raw(id), *problem));
}

}  // namespace

Task<> CheckReaches(Site& primary, Site& sink) {
  Settings settings = primary.settings();
  ShipTo(settings, PeerFor(sink));
  const Peer& peer = *settings.FindPeer(sink.settings().name);
  const auto reached = co_await Try(primary.ForEachLog<Empty>(
      [&](LogId log) { return primary.CallOwner(ReachPeer{log, peer}, {}, kReachPatience); }));
  if (reached.ok()) co_return;
  Fail(Fault::kUnreachable,
       "{0} cannot reach {1} ({2}); mend the link or, if the two have never been peers, run "
       "`harbor peer add {1}` on {0} and deploy both TLS folders; then run this again",
       primary.name(), sink.name(), reached.error().what());
}

Task<> CheckServes(Site& primary, const std::vector<LogDescription>& logs) {
  co_await primary.ForEachLog<void>(
      [&](LogId log) { return CheckStateOpens(primary, log, logs[Raw(log)]); });
}

Task<> CheckReadsEveryRow(Site& primary, LogId log) {
  ListRows request{.log = log, .detail = ListRows::Detail::kNone};
  do {
    auto page = co_await Try(primary.CallOwner(request, ListRows::kCall));
    if (!page.ok()) FailAsUnreadable(primary, page.error().what());
    request.from = std::move(page->next);
  } while (!request.from.empty());
}

void CheckHasEveryKey(const Site& primary, std::span<const LogDescription> theirs, const Site& site,
                      std::span<const LogDescription> ours) {
  for (size_t log = 0; log < ours.size(); ++log) {
    const std::optional<Widening>& latest = theirs[log].widening;
    const Widening* widening = latest ? latest->LatestToLack(ours[log].origin.filter) : nullptr;
    if (ours[log].end.position == 0 || widening == nullptr) continue;
    const Position shared = CommonPrefix(ours[log].history, ours[log].end.position,
                                         theirs[log].history, theirs[log].end.position);
    if (shared >= widening->at) continue;
    Fail(Fault::kRefused,
         "{} was a filtered copy, so {} may hold the only copy of other keys; save them, empty its "
         "nodes and etcd, and use `harbor peer add`",
         primary.name(), site.name());
  }
}

void CheckKeepsEntriesAfter(const LogDescription& log, LogId id, Position position) {
  if (position == 0 || position + 1 >= log.first) return;
  Fail(Fault::kRefused, "the primary has trimmed log {} past the fork; use `rejoin --reseed`",
       Raw(id));
}

}  // namespace harbor
