#include "log/takeover/census.h"

#include "cluster/members/domains.h"
#include "core/runtime/promise.h"
#include "storage/blocks/directory_listing.h"

namespace harbor {
namespace {

constexpr Duration kNodePatience = 2s;
// A node that etcd has as down may be running, above all if etcd is from a backup.
constexpr Duration kDownNodePatience = 50ms;
constexpr Duration kAskAgainInterval = 2s;

// How many nodes may have been given a later directory, without showing one that is in use.
size_t CountUnaccounted(const View& view, const Census& census, const RollCall& roll_call) {
  return std::ranges::count_if(view.members, [&](const auto& one) {
    const auto& [node, member] = one;
    const auto has_it = [&](const auto& stranger) { return stranger.second.contains(node); };
    if (std::ranges::any_of(census.strangers, has_it)) return true;
    if (member.duty == Duty::kEvicted) return std::ranges::count(roll_call.evicted, node) == 0;
    const auto list = census.lists.find(node);
    return list == census.lists.end() ||
           std::ranges::count(roll_call.running, list->second.incarnation) == 0;
  });
}

// The fewest blocks of a stripe that silent nodes must have to hide a later directory. Nothing if
// the directory's holders show that there is none to fear.
std::optional<size_t> BlocksToHide(const LogContext& context, const Census& census,
                                   const Extent& directory, const RollCall& roll_call) {
  bool one_ran_throughout = false;
  bool one_restarted = false;
  for (const Holder& holder : directory.holders) {
    const auto list = census.lists.find(holder.node);
    if (list == census.lists.end()) continue;
    const auto& [node, answer] = *list;
    if (answer.incarnation != holder.incarnation) {
      one_restarted = true;
    } else if (std::ranges::count(answer.copies, directory.id, &StoredCopy::id) > 0) {
      one_ran_throughout = true;
    }
  }
  const Code code = context.cluster.settings().code;
  // `recover` took this directory from the disks, of which m may have gone back at a restart.
  const bool is_from_disks = GenerationOf(directory.id.epoch) < GenerationOf(context.claim.epoch());
  if (one_ran_throughout && !(is_from_disks && one_restarted)) return std::nullopt;
  if (one_ran_throughout &&
      CountUnaccounted(context.cluster.view(), census, roll_call) < code.width()) {
    return std::nullopt;
  }

  // Up to m silent holders leave enough to decode it.
  size_t seen = 0;
  for (const auto& [extent, nodes] : census.strangers) {
    seen = std::max(seen, std::min<size_t>(nodes.size(), code.k - 1));
  }
  const size_t blocks = code.width() - seen;
  return is_from_disks ? std::min<size_t>(blocks, code.k) : blocks;
}

}  // namespace

Callee AnyProcessOf(const Cluster& cluster, NodeId node) {
  Callee callee = CalleeFor(cluster.view(), *cluster.view().Find(node));
  callee.party.incarnation = {};
  return callee;
}

Task<Census> TakeCensus(LogContext& context, const Lineage& ancestors, bool patient) {
  Cluster& cluster = context.cluster;
  const ListDirectories request{context.claim.log()};
  Gather<CopyList> lists;
  std::set<NodeId> unheard;
  for (const auto& [node, member] : cluster.view().members) {
    unheard.insert(node);
    lists.Add(Raw(node), cluster.network().Call(AnyProcessOf(cluster, node), request,
                                                {.timeout = kNodePatience}));
  }
  const auto is_awaited = [&](NodeId node) {
    const Member* member = cluster.view().Find(node);
    return patient ? member != nullptr && member->Alive()
                   : cluster.Healthy(node) && !cluster.Slow(node);
  };
  Census census;
  while (true) {
    auto list = co_await lists.Next(Now() + kDownNodePatience);
    if (!list) {
      if (std::ranges::none_of(unheard, is_awaited)) co_return census;
      continue;
    }
    const auto node = static_cast<NodeId>(list->tag);
    unheard.erase(node);
    if (!list->result.ok()) continue;
    for (const StoredCopy& copy : list->result->copies) {
      if (IsStranger(copy.id, ancestors)) census.strangers[copy.id].insert(node);
    }
    census.lists[node] = std::move(*list->result);
  }
}

Task<bool> AwaitSilentNodes(LogContext& context, const Census& census, const Extent& directory,
                            const RollCall& roll_call) {
  const std::optional<size_t> enough = BlocksToHide(context, census, directory, roll_call);
  if (directory.holders.empty() || !enough) co_return false;
  Cluster& cluster = context.cluster;
  std::vector<Member> silent;
  for (const auto& [node, member] : cluster.view().members) {
    if (member.duty != Duty::kEvicted && !census.lists.contains(node)) silent.push_back(member);
  }
  const auto may_hide = [&] { return MostBlocksOn(silent, cluster.settings().code) >= *enough; };
  if (!may_hide()) co_return false;

  std::vector<std::string> names;
  std::ranges::transform(silent, std::back_inserter(names), &Member::name);
  context.problem =
      fmt::format("waiting for {}, which may have a later directory of it", fmt::join(names, ", "));
  context.awaited.clear();
  std::ranges::transform(silent, std::back_inserter(context.awaited), &Member::id);
  const auto has_changed = [&](const Member& was) {
    const Member* now = cluster.view().Find(was.id());
    return now == nullptr || now->duty == Duty::kEvicted || now->incarnation != was.incarnation;
  };
  for (const Instant again = Now() + kAskAgainInterval; Now() < again && may_hide();) {
    co_await cluster.changed().Wait(again);
    std::erase_if(silent, has_changed);
  }
  co_return true;
}

}  // namespace harbor
