#pragma once

#include "cli/operate/site.h"
#include "testkit/simulator/site.h"

namespace harbor::simulate {

// A command's way into a simulated site.
struct Console : harbor::Site {
  explicit Console(simulate::Site& site)
      : harbor::Site(site.name(), site.admin().network(), site.admin().meta()) {}
};

}  // namespace harbor::simulate
