#include "cluster/members/records/settings.h"

#include <algorithm>

#include "cluster/members/records/alone_rules.h"
#include "cluster/members/records/pact_rules.h"

namespace harbor {

const Peer* Settings::FindPeer(std::string_view peer_name) const {
  const auto found = std::ranges::find(peers, peer_name, &Peer::name);
  return found == peers.end() ? nullptr : &*found;
}

bool Settings::HasRenounced(const Reign& reign) const {
  return renounced && std::ranges::count(*renounced, reign) > 0;
}

HistoryPolicy Settings::KeptHistory() const {
  const bool has_stood_by = role.Is<roles::Standby>() || demotions > 0 || founder() != id;
  return history.value_or(HistoryPolicy{.keep_ms = has_stood_by ? 24h / 1ms : 0});
}

Settings Settings::OfLog(LogId log) const {
  if (!IsBranchLog(log)) return *this;
  const Branch* branch = branches.Of(log);
  const bool is_open = branch != nullptr && branch->stage == Branch::Stage::kOpen;
  return {.version = version,
          .id = id,
          .name = name,
          .code = code,
          .logs = logs,
          .generation = generation,
          .role = is_open ? RoleState(roles::Branch{branch->name}) : RoleState(roles::Deposed{}),
          .era = 1,
          .history = HistoryPolicy{},
          .branches = branches,
          .level = level,
          .data_key = data_key};
}

void Settings::msgpack_unpack(const msgpack::object& packed) {
  Role shown = Role::kStandby;
  WallMs cut_ms = 0;
  std::optional<RoleState> state;
  WithFields(*this, shown, cut_ms, state,
             [&](auto&... fields) { UnpackFields(packed, fields...); });
  role = state ? *state : RoleState::OfEarlierRelease(shown, cut_ms);
}

void ChangeSettings(Settings& settings, const std::function<void(Settings&)>& change) {
  const Settings before = settings;
  change(settings);
  // What is stored names the cluster, and depends on its code and logs. Fences depend on the rest.
  HARBOR_CHECK(settings.id == before.id && settings.code == before.code);
  HARBOR_CHECK(settings.logs == before.logs && settings.generation == before.generation);
  HARBOR_CHECK(settings.version >= before.version && !settings.role.Is<roles::Branch>());
  HARBOR_CHECK(settings.level >= before.level);
  HARBOR_CHECK(settings.data_key.value_or(KeyId{}) >= before.data_key.value_or(KeyId{}));
  if (!before.TakesEntries() && settings.TakesEntries()) ++settings.demotions;
  ReviewPact(before, settings);
  ReviewAlone(before, settings);
  ReviewWhoIsAwaited(before, settings);
  if (Pack(settings) != Pack(before))
    settings.version = std::max(settings.version, before.version + 1);
}

}  // namespace harbor
