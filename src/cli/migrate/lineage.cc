#include "cli/migrate/lineage.h"

#include <algorithm>

namespace harbor::migrate {

void Lineage::Add(const Lineage& later) {
  names.insert(later.names.begin(), later.names.end());
  histories.insert(later.histories.begin(), later.histories.end());
  forks.insert(later.forks.begin(), later.forks.end());
}

bool Lineage::Continues(const Lineage& earlier) const {
  const auto is_ours = [&](const std::string& name) { return names.contains(name); };
  const auto leads_here = [&](const auto& history) {
    const auto& [id, seen_at] = history;
    return histories.contains(id) || (forks.contains(id) && forks.at(id) > seen_at);
  };
  return std::ranges::any_of(earlier.names, is_ours) ||
         std::ranges::any_of(earlier.histories, leads_here);
}

}  // namespace harbor::migrate
