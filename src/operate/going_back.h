#pragma once

#include "operate/site.h"

namespace harbor {

// Where entries go before they are dropped. A second run may offer the same ones again.
class Export {
 public:
  virtual ~Export() = default;
  virtual void Add(LogId log, Position position, const Entry& entry) = 0;
  // Makes all that was added durable.
  virtual void Sync() = 0;
};

struct Cut {
  Position export_after = 0;
  Position keep = 0;
};

// Exports every log's writes after its cut, and only then drops them. The cluster must be deposed
// under the settings in the view. Yields how many writes it exported.
Task<uint64_t> GoBack(Site& site, std::vector<Cut> cuts, Export& out);

}  // namespace harbor
