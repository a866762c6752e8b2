#include "cli/migrate/lineage.h"

#include <algorithm>

namespace harbor::migrate {

void Lineage::Add(const Lineage& later) {
  names.insert(later.names.begin(), later.names.end());
  histories.insert(later.histories.begin(), later.histories.end());
  forks.insert(later.forks.begin(), later.forks.end());
}

bool Lineage::SharesAnIdWith(const Lineage& earlier) const {
  return std::ranges::any_of(earlier.names,
                             [&](const auto& name) { return names.contains(name); }) ||
         std::ranges::any_of(earlier.histories,
                             [&](const auto& one) { return histories.contains(one.first); });
}

bool Lineage::ForkedFrom(const Lineage& earlier) const {
  return std::ranges::any_of(earlier.histories, [&](const auto& history) {
    const auto& [id, seen_at] = history;
    return forks.contains(id) && forks.at(id) > seen_at;
  });
}

bool Lineage::HasLeft(const Lineage& other) const {
  return std::ranges::any_of(other.histories, [&](const auto& history) {
    return histories.contains(history.first) && forks.contains(history.first);
  });
}

}  // namespace harbor::migrate
