#include "cluster/members/records/slot_map.h"

#include <algorithm>

namespace harbor {

bool SlotMap::IsWhole(uint32_t logs) const {
  return owners.size() == logs &&
         std::ranges::all_of(owners, [this](NodeId owner) { return servers.contains(owner); });
}

const Member* ShownOwner(const View& view, NodeId self, LogId log) {
  if (const Member* owner = view.Find(view.OwnerOf(log).node)) return owner;
  // A hole is fatal to some clients. Any live node will hold the request, then redirect it.
  for (const auto& [id, member] : view.members) {
    if (member.up) return &member;
  }
  return view.Find(self);
}

SlotMap SlotMapOf(const View& view, NodeId self) {
  SlotMap map{view.settings.id};
  for (const auto& [id, member] : view.members) {
    if (member.up || id == self) map.servers[id] = {member.client_address, member.up};
  }
  for (uint32_t log = 0; log < view.settings.logs; ++log) {
    const Member* owner = ShownOwner(view, self, LogId{log});
    if (owner == nullptr) return {};
    map.owners.push_back(owner->id());
    map.servers.try_emplace(map.owners.back(), owner->client_address, owner->up);
  }
  return map;
}

bool MayRedirectTo(const Settings& settings, const PrimaryMap& primary) {
  return !settings.followed.empty() && primary.slots.cluster != settings.id &&
         (primary.reign == settings.followed || primary.reign.Supersedes(settings.followed)) &&
         primary.slots.IsWhole(settings.logs);
}

}  // namespace harbor
