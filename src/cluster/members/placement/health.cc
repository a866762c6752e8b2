#include "cluster/members/placement/health.h"

#include <algorithm>
#include <set>

namespace harbor {
namespace {

std::vector<NodeId> SuspectsAmong(std::vector<NodeId> nodes, const View& view) {
  std::set<std::string_view> troubled;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kServing && (!member.TakesWork() || member.slow)) {
      troubled.insert(HostOf(member));
    }
  }
  if (troubled.empty()) return {};
  const size_t others = std::erase_if(
      nodes, [&](NodeId node) { return !troubled.contains(HostOf(*view.Find(node))); });
  if (others <= 2 * nodes.size()) nodes.clear();
  return nodes;
}

}  // namespace

std::string_view HostOf(const Member& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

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
  suspects_ = SuspectsAmong(nodes_, view);
}

}  // namespace harbor
