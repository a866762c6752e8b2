#include "cluster/members/placement/domains.h"

#include <algorithm>

namespace harbor {

bool StripeRoom::Admits(const Member& node, size_t per_domain) const {
  const auto found = in_domain_.find(node.domain);
  return (found == in_domain_.end() ? 0 : found->second) < per_domain && MachineIsFree(node);
}

void StripeRoom::Add(const Member& node) {
  ++in_domain_[node.domain];
  if (!node.machine.empty()) machines_.insert(node.machine);
}

bool StripeRoom::TryToAdd(const Member& node, size_t per_domain) {
  if (!Admits(node, per_domain)) return false;
  Add(node);
  return true;
}

bool MachineCount::Add(const Member& node) {
  const bool is_new = node.machine.empty() || named_.insert(node.machine).second;
  if (is_new) ++count_;
  return is_new;
}

size_t MostBlocksOn(const std::vector<Member>& nodes, Code code) {
  std::set<std::pair<std::string_view, std::string_view>> seen;
  // A machine that is changing its domain counts in both, which errs on the safe side.
  std::map<std::string_view, MachineCount> domains;
  for (const Member& node : nodes) {
    if (seen.emplace(node.domain, node.name).second) domains[node.domain].Add(node);
  }
  size_t blocks = 0;
  for (const auto& [domain, machines] : domains) {
    blocks += std::min<size_t>(machines.count(), code.m);
  }
  return blocks;
}

bool MayHoldAStripe(const View& view, const std::set<NodeId>& nodes) {
  const Code code = view.settings.code;
  std::map<std::string_view, MachineCount> domains;
  size_t blocks = 0;
  const auto adds_a_block = [&](const Member& node) {
    MachineCount& machines = domains[node.domain];
    return machines.Add(node) && machines.count() <= std::max<size_t>(code.m, 1);
  };
  for (const NodeId node : nodes) {
    const Member* member = view.Find(node);
    if ((member == nullptr || adds_a_block(*member)) && ++blocks == code.width()) return true;
  }
  return false;
}

void RequireSameMachine(const Member& known, const Member& node) {
  if (known.machine == node.machine) return;
  const auto text = [](const Member& one) {
    return one.machine.empty() ? "no `machine`" : fmt::format("machine = \"{}\"", one.machine);
  };
  Fail(Fault::kRefused,
       "{} joined with {}, and its file now has {}. That cannot change, since blocks were placed "
       "by it. Undo the edit; to move a node, add a new one and drain this one",
       node.name, text(known), text(node));
}

void RequireSameMachines(const std::vector<Member>& known, const std::vector<Member>& nodes) {
  for (const Member& node : nodes) {
    const auto earlier = std::ranges::find(known, node.name, &Member::name);
    if (earlier != known.end()) RequireSameMachine(*earlier, node);
  }
}

}  // namespace harbor
