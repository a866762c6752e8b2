#include "cluster/members/records/alone_rules.h"

#include <algorithm>

#include "cluster/members/records/user_rules.h"

namespace harbor {

bool HasUserThatMayBeAlone(const Settings& settings) {
  return settings.users && std::ranges::any_of(*settings.users, [](const auto& user) {
           return AccountIn(user.second).value_or(UserAccount{}).may_be_alone;
         });
}

bool IsAware(const Settings& primary, const std::string& peer) {
  return primary.aware_peers && std::ranges::count(*primary.aware_peers, peer) > 0;
}

void NoteAware(Settings& primary, const std::string& peer) {
  if (primary.FindPeer(peer) == nullptr || IsAware(primary, peer)) return;
  if (!primary.aware_peers) primary.aware_peers.emplace();
  primary.aware_peers->push_back(peer);
}

bool AreAllAware(const Settings& primary, const IsReceiver& is_receiver) {
  return std::ranges::all_of(primary.peers, [&](const Peer& peer) {
    return IsAware(primary, peer.name) || is_receiver(peer.name);
  });
}

bool MayBeginAlone(const Settings& primary, const IsReceiver& is_receiver) {
  return primary.role.Is<roles::Primary>() && primary.witness && !primary.pact &&
         !primary.broken_pact && AreAllAware(primary, is_receiver);
}

bool AnswersAlone(const Settings& bound, const IsReceiver& is_receiver) {
  return bound.alone && !bound.alone->is_ending && MayBeginAlone(bound, is_receiver);
}

void PresumeAlone(Settings& recovered, WallMs now_ms) {
  if (!recovered.witness || !recovered.role.Is<roles::Primary>()) return;
  if (!recovered.alone) recovered.alone = TimeAlone{now_ms, /*is_ending=*/true};
  // It may have missed a removal of the witness too, unless a log had yet to bind the time's end.
  if (recovered.alone->is_ending) recovered.aware_peers.reset();
}

void ReviewAlone(const Settings& before, Settings& after) {
  if (!Reigns(after)) after.alone.reset();
  if (after.alone && (!after.witness || !after.role.Is<roles::Primary>())) {
    Fail(Fault::kRefused,
         "{} has answered users alone, and a peer may lack those writes; let every peer catch up, "
         "or pause those that are down if another is up",
         after.name);
  }
  HARBOR_CHECK(!after.alone || !after.pact ||
               (after.alone->is_ending && before.alone && before.pact == *after.pact));
  if (!Reigns(after) || !after.witness) after.aware_peers.reset();
  if (!after.aware_peers) return;
  std::erase_if(*after.aware_peers, [&](const std::string& name) {
    const Peer* was = before.FindPeer(name);
    const Peer* is = after.FindPeer(name);
    // Another cluster may have been given its name.
    return is == nullptr || (IsAware(before, name) && was != nullptr && was->id != is->id);
  });
}

}  // namespace harbor
