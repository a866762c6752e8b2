#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// The process that wrote this record. One with no incarnation, as from the config file, stands for
// any process of that node.
inline Callee CalleeFor(ClusterId cluster, const Member& member) {
  return {member.address, {cluster, member.id(), member.incarnation}};
}

inline Callee CalleeFor(const View& view, const Member& member) {
  return CalleeFor(view.settings.id, member);
}

}  // namespace harbor
