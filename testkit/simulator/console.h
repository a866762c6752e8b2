#pragma once

#include <algorithm>

#include "cli/operate/site.h"
#include "cluster/members/records/levels.h"
#include "testkit/simulator/site.h"

namespace harbor::simulate {

// Of the newest command that can work with the site's nodes.
inline FormatLevel CommandCeiling(Site& site) {
  constexpr FormatLevel kFloor = FloorOf(FormatLevel::kNewest);
  const auto is_old = [](const Node& node) { return !node.gone && node.ceiling < kFloor; };
  return std::ranges::any_of(site.nodes(), is_old) ? kFloor : FormatLevel::kNewest;
}

// As a command that is run now would load them.
StripeKeys KeysOfCommand(Site& site);

// A command's way into a simulated site.
struct Console : harbor::Site {
  explicit Console(simulate::Site& site)
      : harbor::Site(site.name(), site.admin().network(), site.admin().meta(),
                     CommandCeiling(site)) {
    SetKeys(KeysOfCommand(site));
  }
};

}  // namespace harbor::simulate
