#include "log/takeover/census.h"

#include "cluster/members/placement/domains.h"
#include "log/takeover/census_tree.h"

namespace harbor {
namespace {

constexpr Duration kAskAgainInterval = 2s;
// The view changes in bursts, and each look goes through all the silent nodes.
constexpr Duration kPausePerSilentNode = 100us;

// How many machines may have been given a later directory, without showing one that is in use.
size_t CountUnaccounted(const View& view, const Census& census, const RollCall& roll_call) {
  const std::set<Incarnation> running(roll_call.running.begin(), roll_call.running.end());
  const auto is_unaccounted = [&](NodeId node, const Member& member) {
    // Owners that outlive etcd begin directories, but cannot move their pointers to them.
    const auto has_it = [&](const auto& stranger) {
      return stranger.second.contains(node) && !census.only_begun.contains(stranger.first);
    };
    if (std::ranges::any_of(census.strangers, has_it)) return true;
    if (member.duty == Duty::kEvicted) return std::ranges::count(roll_call.evicted, node) == 0;
    const std::optional<Incarnation> heard = census.tally.IncarnationOf(node);
    return !heard || !running.contains(*heard);
  };
  MachineCount machines;
  for (const auto& [node, member] : view.members) {
    if (is_unaccounted(node, member)) machines.Add(member);
  }
  return machines.count();
}

// The fewest blocks of a stripe that silent nodes must have to hide a later directory. Nothing if
// the directory's holders show that there is none to fear.
std::optional<size_t> BlocksToHide(const LogContext& context, const Census& census,
                                   const Extent& directory, const RollCall& roll_call) {
  bool one_ran_throughout = false;
  bool one_restarted = false;
  for (const Holder& holder : directory.holders) {
    const std::optional<Incarnation> heard = census.tally.IncarnationOf(holder.node);
    if (!heard) continue;
    const auto is_its_copy = [&](const Tally::Copy& copy) {
      return copy.node == holder.node && copy.id == directory.id;
    };
    if (*heard != holder.incarnation) {
      one_restarted = true;
    } else if (std::ranges::any_of(census.tally.copies, is_its_copy)) {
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
  Questions questions{.directories_of = {context.claim.log()}, .patient = patient};
  Census census;
  census.tally = co_await context.node->census->Ask(std::move(questions));
  for (const auto& [node, copy] : census.tally.copies) {
    if (IsStranger(copy, ancestors)) census.strangers[copy].insert(node);
  }
  co_return census;
}

Task<bool> AwaitSilentNodes(LogContext& context, const Census& census, const Extent& directory,
                            const RollCall& roll_call) {
  const std::optional<size_t> enough = BlocksToHide(context, census, directory, roll_call);
  if (directory.holders.empty() || !enough) co_return false;
  Cluster& cluster = context.cluster;
  std::vector<Member> silent;
  for (const auto& [node, member] : cluster.view().members) {
    if (member.duty != Duty::kEvicted && !census.tally.IncarnationOf(node))
      silent.push_back(member);
  }
  const auto may_hide = [&] { return MostBlocksOn(silent, cluster.settings().code) >= *enough; };
  if (!may_hide()) co_return false;

  Standing::Searching searching{Standing::Searching::Wait::kSilentNodes};
  std::ranges::transform(silent, std::back_inserter(searching.nodes), &Member::id);
  std::ranges::transform(silent, std::back_inserter(searching.names), &Member::name);
  context.standing.Become(std::move(searching));
  const auto has_changed = [&](const Member& was) {
    const Member* now = cluster.view().Find(was.id());
    return now == nullptr || now->duty == Duty::kEvicted || now->incarnation != was.incarnation;
  };
  for (const Instant again = Now() + kAskAgainInterval; Now() < again && may_hide();) {
    co_await cluster.changed().Wait(again);
    co_await Sleep(std::ssize(silent) * kPausePerSilentNode);
    std::erase_if(silent, has_changed);
  }
  co_return true;
}

}  // namespace harbor
