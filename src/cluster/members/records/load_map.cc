#include "cluster/members/records/load_map.h"

namespace harbor {

LoadMap LoadMapOf(const View& view) {
  const auto found = view.records().find(std::string(kLoadMapKey));
  if (found == view.records().end() || found->second.value.empty()) return {};
  return UnpackMeta<LoadMap>(found->second.value);
}

}  // namespace harbor
