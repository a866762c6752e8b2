#pragma once

// Which power cuts a site of whole copies comes back from, though nodes stay off. Other codes do
// without m nodes in any case. See journal/torn-stripes.md.

#include "cluster/members/placement/domains.h"
#include "core/erasure/stripe.h"

namespace harbor {

inline size_t MostHolders(Code code) { return code.width() + MostExtras(code); }

// The machines that should hold extents, whether or not they are up.
inline size_t CountServing(const View& view) {
  MachineCount serving;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kServing) serving.Add(member);
  }
  return serving.count();
}

// Whether any majority of so many nodes is enough for all of an extent's holders. Only such a site
// gains by waiting before it opens narrower extents.
inline bool OutwaitsPowerCuts(Code code, size_t nodes) {
  return code.k == 1 && nodes / 2 + 1 >= MostHolders(code);
}

}  // namespace harbor
