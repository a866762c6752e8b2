#pragma once

// How a directory stores a standby's arrears. An unknown figure is stored as 0. A node of 0.4.1
// takes any other for a position, and puts reads off until the log reaches it.

#include <algorithm>

#include "log/format/directory_state.h"

namespace harbor {

// A position, 0 for nothing, or kOwesUnknown.
inline Position OwedBy(const DirectoryState& state) {
  return state.owed == Position{0} ? kOwesUnknown : state.owed.value_or(0);
}

// A promotion may be called off, or be finished by a node that must know of them.
inline bool MayHaveArrears(const Settings& bound) {
  return bound.TakesEntries() || bound.role.Is<roles::Promoting>();
}

// `most` is a position or kOwesUnknown.
inline void RaiseOwed(DirectoryState& state, Position most) {
  const Position owed = std::max(OwedBy(state), most);
  state.owed = owed == kOwesUnknown ? 0 : owed;
}

}  // namespace harbor
