#include "cluster/members/upkeep/eviction.h"

#include "cluster/members/upkeep/record_upkeep.h"

namespace harbor {

void RequireDown(const Member& member) {
  if (!member.Alive()) return;
  Fail(Fault::kRefused, "{} is up; drain it, or stop it first if its disk is lost", member.name);
}

Task<> EvictTogether(MetaStore& meta, std::vector<std::string> names,
                     std::set<NodeId> without_directories) {
  while (true) {
    const View view = co_await ReadView(meta);
    MetaStore::Transaction eviction;
    for (const std::string& name : std::set(names.begin(), names.end())) {
      const Member* found = view.Find(NodeIdOf(name));
      if (found == nullptr || found->name != name) {
        Fail(Fault::kNotFound, "cluster {} has no node named {}", view.settings.name, name);
      }
      RequireDown(*found);
      Member member = *found;
      member.SetDuty(Duty::kEvicted);
      member.left_no_directory = without_directories.contains(member.id());
      eviction.expect.emplace_back(MemberKey(name), view.RevisionOf(MemberKey(name)));
      eviction.put.emplace_back(MemberKey(name), PackMeta(member));
    }
    RequireUpgraded(view);
    if ((co_await meta.Commit(std::move(eviction))).applied) co_return;
  }
}

}  // namespace harbor
