#include "cli/operate/rivals.h"

#include <algorithm>

#include "cli/operate/peers.h"
#include "cli/operate/reigns.h"
#include "core/runtime/promise.h"
#include "mirror/wire/admission.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

// More than one, since a log may be changing hands.
constexpr uint32_t kLogsAsked = 4;

Task<> AskForLivePrimary(Site& site, LivePrimary& live) {
  Gather<LivePrimary> answers;
  const uint32_t logs = site.view().log_count();
  for (uint32_t log = 0; log < logs; log += std::max(logs / kLogsAsked, 1U)) {
    answers.Add(0, site.CallOwner(NameLivePrimary{LogId{log}}));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) live = *answer->result;
    if (!live.name.empty()) co_return;
  }
}

// A standby to which nobody ships may have missed a change of roles that is long over.
Task<bool> LeaderKnowsOf(const Reign& later, const LogDescription& own, Network& link) {
  const Settings& settings = own.settings;
  Peer leader{settings.leader};
  const AwaitedPeers word = settings.awaited.value_or(AwaitedPeers{});
  for (const AwaitedPeers::Entry& entry : word.peers) {
    if (entry.name == leader.name) leader.addresses = entry.addresses;
  }
  if (word.primary == leader.name) {
    if (word.ruled.reign == later) co_return true;
    leader.addresses = word.primary_addresses;
  }
  if (own.origin.name == leader.name) leader.addresses = own.origin.addresses;
  if (!settings.TakesEntries() || leader.addresses.empty()) co_return false;
  auto answer = co_await Try(ProbeOnce(link, leader, LogId{}, own));
  co_return answer.ok() && (answer->followed == later || answer->followed.Supersedes(later));
}

}  // namespace

Task<std::optional<Rival>> FindRival(Site& site) {
  co_await site.Refresh();
  const Settings own = site.settings();
  if (own.role == Role::kPrimary) co_return std::nullopt;
  LivePrimary live;
  co_await FirstOf(AskForLivePrimary(site, live), Pause(IsLeading::kPatience));
  const auto* pausing = own.role.As<roles::Pausing>();
  const std::string& known = pausing != nullptr ? pausing->heir : own.leader;
  if (live.ignores_asker.value_or(false)) co_return std::nullopt;
  if (!live.name.empty()) co_return Rival{live.name, true};
  if (known.empty() || known == own.name) co_return std::nullopt;
  co_return Rival{known, false};
}

Task<> RequireNobodyDeposed(const LogDescription& own, Network& link, Location peer, SinkState sink,
                            bool force) {
  const Reign ours = LatestReign({&own, 1});
  const Reign theirs = LatestKnown(sink.followed, sink.reign);
  const std::string& name = own.settings.name;
  if (theirs.Supersedes(ours) && !co_await LeaderKnowsOf(theirs, own, link)) {
    Fail(
        Fault::kRefused,
        "nothing was changed, since {0} follows a later promotion than {1}, and the news would "
        "depose the primary that {1} follows or is. If that promotion was a drill, empty the nodes "
        "and etcd of {0}. If it was real, run `harbor rejoin` on {1}",
        peer.name, name);
  }
  if (force || !ours.Supersedes(theirs)) co_return;
  const IsLeading question{LogId{}, theirs, {own.settings.id}};
  auto primary =
      co_await Try(link.Call(peer.Owner(), question, {.timeout = 2 * IsLeading::kPatience}));
  // A standby that gets no answer from its source gives none in time.
  if (primary.Is(Fault::kTimeout) || primary->name.empty()) co_return;
  // The primary of any later reign answers too.
  if (primary->name == own.settings.leader) co_return;
  Fail(Fault::kRefused,
       "nothing was changed, since {0} follows a later promotion than {1}, and the news would "
       "depose "
       "{2}, which is a healthy primary. If that is meant, add --force",
       name, peer.name, primary->name);
}

}  // namespace harbor
