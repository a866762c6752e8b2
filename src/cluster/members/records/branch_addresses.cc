#include "cluster/members/records/branch_addresses.h"

#include <algorithm>

namespace harbor {
namespace {

std::array<Address, 3> AddressesOf(const Member& node) {
  return {node.address, node.client_address, node.http_address};
}

void RequireApart(const Branch& branch, const Member& serving, const Member& other) {
  if (branch.port_offset == 0) return;
  const Address needed = branch.AddressBeside(serving.client_address);
  if (needed.empty() || std::ranges::count(AddressesOf(other), needed) == 0) return;
  Fail(Fault::kRefused,
       "the branch {} needs {} on {}, and {} has that address; drop the branch, or give this node "
       "other ports",
       branch.name, needed, serving.name, other.name);
}

}  // namespace

void RequireApartFromBranches(const View& view, const Member& joining) {
  const Member* known = view.Find(joining.id());
  if (known && known->duty != Duty::kEvicted && AddressesOf(*known) == AddressesOf(joining)) return;
  for (const Branch& branch : view.settings.branches.all) {
    for (const auto& [id, member] : view.members) {
      if (id == joining.id() || member.duty == Duty::kEvicted) continue;
      RequireApart(branch, member, joining);
      RequireApart(branch, joining, member);
    }
  }
}

}  // namespace harbor
