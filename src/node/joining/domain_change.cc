#include "node/joining/domain_change.h"

#include <algorithm>

#include "cluster/members/records/levels.h"

namespace harbor {
namespace {

Task<bool> HasAnyCopy(BlockStore& store) {
  for (const LogId log : store.Logs()) {
    if (!(co_await store.List(log)).copies.empty()) co_return true;
  }
  co_return false;
}

}  // namespace

Task<std::vector<std::pair<std::string, MetaStore::Revision>>> CheckChangeOfDomain(
    MetaStore& meta, BlockStore& store, const View& joined, const Roster& roster,
    const Member& self) {
  const Member* known = joined.Find(self.id());
  if (known == nullptr || known->domain == self.domain || !co_await HasAnyCopy(store)) co_return {};
  // An etcd that was restored may not know of a move that was allowed.
  const auto own = std::ranges::find(roster.members, self.name, &Member::name);
  if (own != roster.members.end() && own->domain == self.domain) co_return {};
  // Before the members are read, so that it shows any join that they lack.
  const std::string join_key(kJoinKey);
  const auto last_join = (co_await meta.Commit({.get = {join_key}})).got.at(0).revision;
  const View view = co_await ReadView(meta);
  for (const auto& [id, other] : view.members) {
    if (other.domain != self.domain || other.duty == Duty::kEvicted || id == self.id()) continue;
    Fail(Fault::kRefused,
         "{} has blocks that were placed in the failure domain \"{}\", and would now share \"{}\" "
         "with {}. Start it with domain = \"{}\", drain it, and move it with an empty data folder",
         self.name, known->domain, self.domain, other.name, known->domain);
  }
  co_return {{join_key, last_join}};
}

}  // namespace harbor
