#include "mirror/wire/own_settings.h"

#include "cluster/members/placement/placement.h"

namespace harbor {

Task<> ChangeOwnSettings(Cluster& cluster, std::function<void(Settings&)> change) {
  co_await UpdateSettings(cluster.meta(),
                          [change, lineage = LineageKey(cluster.settings())](Settings& settings) {
                            if (LineageKey(settings) != lineage) {
                              Fail(Fault::kUnavailable, "etcd's contents were lost or replaced");
                            }
                            change(settings);
                          });
  co_await cluster.Commit({.get = {SettingsKey()}});
}

Task<> ChangeOwnSettingsIfNeeded(Cluster& cluster, std::function<void(Settings&)> change) {
  Settings changed = cluster.settings();
  change(changed);
  if (Pack(changed) != Pack(cluster.settings())) co_await ChangeOwnSettings(cluster, change);
}

Task<> NoteInOwnSettings(Cluster& cluster, std::function<void(Settings&)> change) {
  PlaceNearSelf(cluster);
  co_await ChangeOwnSettingsIfNeeded(cluster, std::move(change));
}

Task<> ChangeOwnRole(Cluster& cluster, RoleEvent event) {
  return ChangeOwnSettingsIfNeeded(
      cluster, [event](Settings& settings) { settings = Transition(settings, event); });
}

std::optional<NodeId> NodeInCharge(const View& view) {
  for (uint32_t log = 0; log < view.log_count(); ++log) {
    const Member* owner = view.Find(view.OwnerOf(LogId{log}).node);
    if (owner != nullptr && owner->Alive()) return owner->id();
  }
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) return id;
  }
  return std::nullopt;
}

bool IsInCharge(const Cluster& cluster) { return NodeInCharge(cluster.view()) == cluster.self(); }

}  // namespace harbor
