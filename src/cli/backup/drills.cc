#include "cli/backup/drills.h"

#include <ranges>

#include "cli/backup/promotions.h"
#include "core/runtime/promise.h"
#include "log/format/step_back.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

Task<> AskPrimary(Site& site, LogId log, LivePrimary& primary) {
  auto answer = co_await Try(site.CallOwner(NameLivePrimary{log}));
  if (answer.ok()) primary = std::move(*answer);
}

}  // namespace

Task<> DrillGuard::LearnRights() {
  const Settings own = site_.settings();
  if (own.TakesWrites()) {
    if (WouldTakeOver(own.followed)) co_return;
    if (!writer_.rights().contains(ClusterSum(own.name)))
      co_await writer_.NoteRight(own.name, true);
    for (const Peer& peer : own.peers) {
      co_await writer_.NoteRight(peer.name, !site_.network().IsReceiver(peer.name));
    }
  } else if (own.TakesEntries()) {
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
  const bool is_own = IsFromItsWriter(term);
  const std::string leader = is_own ? site_.name() : site_.settings().leader;
  const auto right = writer_.rights().find(ClusterSum(leader));
  // A cluster that ships to this one may lead it, unless it is known to lead only a drill.
  if (is_no_drill_ || (right == writer_.rights().end() ? !is_own : right->second.may_lead))
    co_return;
  Fail(Fault::kRefused,
       "{} has been promoted, and the backup does not show that it may lead. If this is a drill, "
       "give another URL. Otherwise add --no-drill",
       leader);
}

bool DrillGuard::WouldTakeOver(const Reign& reign) const {
  bool has_chains = false;
  for (const auto& chains : std::views::values(writer_.chains())) {
    for (const Chain& chain : std::views::values(chains)) {
      if (!reign.Supersedes(chain.reign)) return false;
      has_chains = true;
    }
  }
  return has_chains;
}

}  // namespace harbor
