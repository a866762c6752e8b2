#pragma once

// What a cluster is to its clients and its peers. role_transition.h has the only way to change it.

#include <variant>
#include <vector>

#include "cluster/members/records/reign.h"

namespace harbor {

// As files, reports and metrics name it.
enum class Role : uint8_t {
  kStandby = 1,
  kPrimary = 2,
  kDeposed = 3,
};

namespace roles {

// Takes entries from a source.
struct Standby : Empty {};
// So does this, but only from `harbor backup restore`. It serves and ships nothing.
struct Restoring {
  uint64_t plan = 0;  // A digest of where each log is to end, so that no two plans are mixed.
  HARBOR_FIELDS(plan);
};
// Takes writes from clients.
struct Primary : Empty {};
// So does this, but it is only ever a log's role, and never a cluster's. See Settings::OfLog.
struct Branch {
  std::string name;
  HARBOR_FIELDS(name);
};

// The others are frozen: they take neither, so the ends of their logs are final. They still ship.

// A new primary, which has no logs until each of these peers says that it holds no earlier history.
struct Founding {
  std::vector<std::string> awaited;
  HARBOR_FIELDS(awaited);
};
// A primary that hands over in a switchover. It has heard of no later reign than its own.
struct Pausing {
  std::string heir;
  HARBOR_FIELDS(heir);
};
// It may hold entries that the latest reign lacks.
struct Deposed : Empty {};
// A primary that began a history in the place of an earlier cluster, whose data `holder` has.
struct Rebuilt {
  std::string holder;
  HARBOR_FIELDS(holder);
};
// A standby that a promotion has closed. Its logs are as its source left them.
struct Promoting {
  enum class By : uint8_t { kOperator, kFailover };

  // Set if it has a grant and keeps every entry. Only then may a node finish it.
  Added<By> by;
  HARBOR_FIELDS(by);
};
// A consistent promotion has chosen its moment, and has dropped nothing yet.
struct Cutting {
  WallMs cut_ms = 0;
  HARBOR_FIELDS(cut_ms);
};
// Any of its logs may have been told to drop entries.
struct GoingBack {
  WallMs cut_ms = 0;  // 0 unless it is for a consistent promotion.
  HARBOR_FIELDS(cut_ms);
};

// What a founding cluster waits for, and what an operator can do about it.
std::string WaitOf(const Founding& founding);
std::string RemedyFor(const Founding& founding);

}  // namespace roles

class RoleState {
 public:
  // The index is stored, so add states at the end.
  using State = std::variant<roles::Standby, roles::Primary, roles::Founding, roles::Pausing,
                             roles::Deposed, roles::Rebuilt, roles::Promoting, roles::Cutting,
                             roles::GoingBack, roles::Branch, roles::Restoring>;

  RoleState() = default;
  // The plain state of that name.
  RoleState(Role role);
  explicit RoleState(State state, Reign reserved = {});
  // From the two fields that releases up to 0.3.0 stored.
  static RoleState OfEarlierRelease(Role role, WallMs cut_ms);

  template <class T>
  bool Is() const {
    return std::holds_alternative<T>(state_);
  }
  template <class T>
  const T* As() const {
    return std::get_if<T>(&state_);
  }
  Role shown() const;
  bool operator==(Role role) const { return shown() == role; }
  // One word for the state, such as "going-back".
  std::string_view name() const;
  // The steady time to which a consistent promotion is going back, or 0.
  WallMs cut_ms() const;
  // A reign that its own next one must outrank: one that the heir of a switchover may have begun
  // without this cluster's hearing, or a rival that has stopped it. Empty unless it is frozen.
  const Reign& reserved() const { return reserved_; }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    std::visit([&](const auto& state) { PackFields(packer, state_.index(), state, reserved_); },
               state_);
  }
  void msgpack_unpack(const msgpack::object& packed);

 private:
  State state_;
  Reign reserved_;
};

}  // namespace harbor
