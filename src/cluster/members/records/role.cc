#include "cluster/members/records/role.h"

#include <fmt/ranges.h>

#include <array>

namespace harbor {
namespace {

constexpr auto kNames = std::to_array<std::string_view>(
    {"standby", "primary", "founding", "pausing", "deposed", "rebuilt", "promoting", "cutting",
     "going-back", "branch", "restoring"});
static_assert(kNames.size() == std::variant_size_v<RoleState::State>);

template <size_t kIndex = 0>
RoleState::State UnpackState(size_t index, const msgpack::object& fields) {
  if constexpr (kIndex < kNames.size()) {
    if (index != kIndex) return UnpackState<kIndex + 1>(index, fields);
    return fields.as<std::variant_alternative_t<kIndex, RoleState::State>>();
  } else {
    Fail(Fault::kRefused, "the cluster has a role that this build does not know; run a later one");
  }
}

}  // namespace

std::string roles::WaitOf(const Founding& founding) {
  return fmt::format(
      "this cluster is new, and serves nothing until {} says that it holds no data of an earlier "
      "one",
      fmt::join(founding.awaited, " and then "));
}

std::string roles::RemedyFor(const Founding& founding) {
  return fmt::format(
      "Start {}, or mend the link. A peer that the cluster's file does not name needs `harbor peer "
      "add` here. If no peer holds such data, `harbor promote --force --yes` starts this cluster "
      "empty",
      fmt::join(founding.awaited, " and "));
}

RoleState::RoleState(Role role) {
  if (role == Role::kPrimary) state_ = roles::Primary{};
  if (role == Role::kDeposed) state_ = roles::Deposed{};
}

RoleState::RoleState(State state, Reign reserved) : state_(std::move(state)), reserved_(reserved) {}

RoleState RoleState::OfEarlierRelease(Role role, WallMs cut_ms) {
  // Some of them left the cut behind on a standby.
  if (role == Role::kDeposed && cut_ms != 0) return RoleState(roles::Cutting{cut_ms});
  return role;
}

Role RoleState::shown() const {
  if (Is<roles::Standby>() || Is<roles::Restoring>()) return Role::kStandby;
  const bool leads = Is<roles::Primary>() || Is<roles::Founding>() || Is<roles::Branch>();
  return leads ? Role::kPrimary : Role::kDeposed;
}

std::string_view RoleState::name() const { return kNames[state_.index()]; }

WallMs RoleState::cut_ms() const {
  if (const auto* cutting = As<roles::Cutting>()) return cutting->cut_ms;
  if (const auto* going_back = As<roles::GoingBack>()) return going_back->cut_ms;
  return 0;
}

void RoleState::msgpack_unpack(const msgpack::object& packed) {
  size_t index = 0;
  msgpack::object fields;
  UnpackFields(packed, index, fields, reserved_);
  state_ = UnpackState(index, fields);
}

}  // namespace harbor
