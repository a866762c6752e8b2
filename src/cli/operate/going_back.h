#pragma once

#include "cli/operate/export.h"
#include "cli/operate/site.h"

namespace harbor {

struct Cut {
  Position export_after = 0;
  Position keep = 0;
};

// Exports every log's writes after its cut, and only then drops them. The cluster must be deposed
// under the settings in the view. Yields how many writes it exported.
Task<uint64_t> GoBack(Site& site, std::vector<Cut> cuts, Export& out);

}  // namespace harbor
