#include "cluster/members/records/slot_map.h"

#include <algorithm>

namespace harbor {

bool SlotMap::IsWhole(uint32_t first_logs) const {
  return logs().first_logs == first_logs && owners.size() == logs().size() &&
         std::ranges::all_of(owners, [this](NodeId owner) { return servers.contains(owner); });
}

bool SlotMap::operator==(const SlotMap& other) const {
  return cluster == other.cluster && servers == other.servers && owners == other.owners &&
         logs() == other.logs();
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
  SlotMap map{.cluster = view.settings.id, .split_logs = view.log_map().IfSplit()};
  for (const auto& [id, member] : view.members) {
    if (member.up || id == self) map.servers[id] = {member.client_address, member.up};
  }
  for (uint32_t log = 0; log < view.log_count(); ++log) {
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
