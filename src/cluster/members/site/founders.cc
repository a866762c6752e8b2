#include "cluster/members/site/founders.h"

namespace harbor {

bool HasMadeLogs(const View& view) {
  for (uint32_t log = 0; log < view.log_count(); ++log) {
    if (view.OwnerOf(LogId{log}).epoch != Epoch{}) return true;
  }
  return false;
}

std::vector<Address> AbsentFounders(const View& view, std::span<const Callee> listed) {
  std::vector<Address> absent;
  if (HasMadeLogs(view)) return absent;
  for (const Callee& node : listed) {
    if (view.Find(node.party.node) == nullptr) absent.push_back(node.address);
  }
  return absent;
}

}  // namespace harbor
