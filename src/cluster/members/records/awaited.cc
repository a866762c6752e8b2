#include "cluster/members/records/awaited.h"

#include <algorithm>

#include "cluster/members/records/settings.h"

namespace harbor {
namespace {

bool BeginsReign(const Settings& before, const Settings& after) { return after.era > before.era; }

// Whether the peer is known to hold all that was confirmed before the reign that begins now.
bool HoldsEarlierReigns(const Settings& before, const Peer& peer) {
  if (!Reigns(before)) {
    return peer.name == (before.leader.empty() ? before.awaited->primary : before.leader);
  }
  const AwaitedPeers::Entry* entry = before.awaited->Find(peer.name, peer.id);
  return entry != nullptr && entry->since && entry->since->version == 0;
}

Ruling AwaitedSince(const Settings& before, const Settings& after, const Peer& peer,
                    const Ruling& now) {
  const Ruling always{now.reign};
  if (BeginsReign(before, after)) {
    // With no word, as after an upgrade, any peer may still be catching up.
    return before.awaited && after.awaited && HoldsEarlierReigns(before, peer) ? always : now;
  }
  // The levels below recorded nothing of who had caught up.
  if (before.level < FormatLevel::kSafeguards && after.level > before.level) return now;
  if (!before.awaited) return Awaits(before, peer.name) ? always : now;
  const AwaitedPeers::Entry* entry = before.awaited->Find(peer.name, peer.id);
  return entry != nullptr ? entry->since.value_or(now) : now;
}

AwaitedPeers WordOf(const Settings& before, const Settings& after) {
  const Reign reign{after.founder(), after.era, after.followed.stamp};
  AwaitedPeers word{after.name, {reign, after.generation, before.version + 1}};
  word.witness = after.witness;
  if (after.broken_pact) word.broken_pact = after.broken_pact->pact.number;
  for (const Peer& peer : after.peers) {
    word.peers.push_back({peer.name, peer.id, peer.addresses});
    if (Awaits(after, peer.name)) {
      word.peers.back().since = AwaitedSince(before, after, peer, word.ruled);
    }
  }
  return word;
}

}  // namespace

const AwaitedPeers::Entry* AwaitedPeers::Find(std::string_view name, ClusterId id) const {
  const auto found =
      std::ranges::find_if(peers, [&](const Entry& entry) { return entry.IsFor(name, id); });
  return found == peers.end() ? nullptr : &*found;
}

bool Awaits(const Settings& settings, std::string_view peer) {
  const Peer* entry = settings.FindPeer(peer);
  return entry != nullptr && !entry->paused;
}

bool Reigns(const Settings& settings) {
  const RoleState& role = settings.role;
  return role.Is<roles::Primary>() || role.Is<roles::Pausing>() || role.Is<roles::Founding>();
}

bool IsNewsTo(const Settings& settings, const AwaitedPeers& heard) {
  if (heard.ruled.reign.founder != settings.founder()) return false;
  if (settings.HasRenounced(heard.ruled.reign)) return false;
  if (!settings.awaited || heard.ruled.IsAfter(settings.awaited->ruled)) return true;
  // It had to leave the witness out until it was finalized.
  return heard.ruled == settings.awaited->ruled && heard.witness && !settings.awaited->witness;
}

AwaitedPeers UnstoredWordOf(const Settings& primary) {
  AwaitedPeers word = WordOf(primary, primary);
  word.ruled.version = primary.version;
  for (AwaitedPeers::Entry& entry : word.peers) {
    if (entry.since) entry.since = Ruling{word.ruled.reign};
  }
  return word;
}

void ReviewWhoIsAwaited(const Settings& before, Settings& after) {
  // Whoever paused a peer judged it in another role, and it may have come back since.
  if (BeginsReign(before, after) || (Reigns(before) && !Reigns(after))) {
    for (Peer& peer : after.peers) {
      peer.paused = false;
    }
  }
  if (after.awaited && after.awaited->ruled.reign.founder != after.founder()) {
    after.awaited.reset();
  }
  if (!Reigns(after)) return;
  AwaitedPeers word = WordOf(before, after);
  const bool is_new = after.awaited ? after.awaited->peers != word.peers ||
                                          Pack(after.awaited->witness) != Pack(word.witness) ||
                                          after.awaited->ruled.reign != word.ruled.reign
                                    : !word.peers.empty();
  if (is_new) after.awaited = std::move(word);
}

}  // namespace harbor
