#include "mirror/own_settings.h"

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

Task<> ChangeOwnRole(Cluster& cluster, RoleEvent event) {
  if (!Changes(cluster.settings(), event)) co_return;
  co_await ChangeOwnSettings(
      cluster, [event](Settings& settings) { settings = Transition(settings, event); });
}

}  // namespace harbor
