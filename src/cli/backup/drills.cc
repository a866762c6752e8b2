#include "cli/backup/drills.h"

#include <algorithm>

#include "cli/backup/promotions.h"
#include "cli/operate/peers.h"
#include "core/runtime/promise.h"
#include "log/format/step_back.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

Task<> AskPrimary(Site& site, LogId log, LivePrimary& primary) {
  auto answer = co_await Try(site.CallOwner(NameLivePrimary{log}));
  if (answer.ok()) primary = std::move(*answer);
}

// Whether the primary that the site last followed still leads, and says that the site only
// receives.
Task<> AskFormerPrimary(Site& site, LogId log, bool& is_ignored) {
  const LogDescription own = co_await site.CallOwner(DescribeLog{log});
  const Location found =
      co_await LocateAt(site.network(), {own.origin.name, own.origin.addresses}, log);
  const IsLeading any_reign{log, {own.settings.founder()}, {own.settings.id}};
  const LivePrimary primary = co_await site.network().Call(found.Owner(), any_reign);
  is_ignored = primary.ignores_asker.value_or(false);
}

}  // namespace

Task<> DrillGuard::LearnRights() {
  const Settings own = site_.settings();
  // The word of a drill's leader counts for nothing.
  if (!(own.TakesWrites() || own.TakesEntries()) || WouldTakeOver(own.followed)) co_return;
  const std::string leader = own.TakesWrites() ? own.name : own.leader;
  if (!leader.empty() && !writer_.rights().contains(ClusterSum(leader))) {
    co_await writer_.NoteRight(leader, true);
  }
  if (own.TakesWrites()) {
    for (const Peer& peer : own.peers) {
      co_await writer_.NoteRight(peer.name, !site_.network().IsReceiver(peer.name));
    }
  } else {
    LivePrimary primary;
    co_await FirstOf(AskPrimary(site_, writer_.round().logs[0], primary),
                     Pause(IsLeading::kPatience));
    // A primary knows the rights of its own peers only.
    if (primary.ships_to_asker.value_or(false) && primary.ignores_asker) {
      co_await writer_.NoteRight(own.name, !*primary.ignores_asker);
    }
  }
}

Task<> DrillGuard::RequireNoDrill(Term term) {
  if (!WouldTakeOver(ReignOf(term))) co_return;
  co_await site_.Refresh();
  const std::string leader = IsFromItsWriter(term) ? site_.name() : site_.settings().leader;
  const auto right = writer_.rights().find(ClusterSum(leader));
  if (is_no_drill_) co_return;
  if (right != writer_.rights().end() && right->second.may_lead) {
    // It may have lost that right since. After a disaster, nobody answers.
    bool is_ignored = false;
    std::ignore = co_await Try(FirstOf(AskFormerPrimary(site_, writer_.round().logs[0], is_ignored),
                                       Pause(IsLeading::kPatience)));
    if (!is_ignored) co_return;
    co_await writer_.NoteRight(site_.name(), false);
  }
  Fail(Fault::kRefused,
       "{} has been promoted, and the backup does not show that it may lead. If this is a drill, "
       "give another URL. Otherwise add --no-drill",
       leader);
}

bool DrillGuard::WouldTakeOver(const Reign& reign) const {
  if (reign.era <= 1) return false;  // No promotion began it.
  const std::vector<Reign> stored = writer_.Reigns();
  return !stored.empty() && std::ranges::all_of(stored, std::bind_front(&Reign::Supersedes, reign));
}

}  // namespace harbor
