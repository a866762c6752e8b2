#include "cluster/members/health.h"

#include <algorithm>

namespace harbor {

std::string_view NameOf(Symptom symptom) {
  return symptom == Symptom::kCpu ? "cpu" : symptom == Symptom::kNetwork ? "network" : "disk";
}

size_t MostShunned(const View& view) { return 2 + view.members.size() / 8; }

size_t CountShunned(const View& view) {
  return std::ranges::count_if(view.members, [](const auto& member) {
    return member.second.slow && member.second.TakesWork();
  });
}

FitOwners::FitOwners(const View& view) {
  std::vector<NodeId> working;
  for (const auto& [id, member] : view.members) {
    if (member.TakesWork()) working.push_back(id);
    if (member.Fit()) nodes_.push_back(id);
  }
  picky_ = 2 * nodes_.size() >= working.size();
  if (!picky_) nodes_ = std::move(working);
}

}  // namespace harbor
