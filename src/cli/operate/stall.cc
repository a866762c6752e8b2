#include "cli/operate/stall.h"

#include <algorithm>

#include "cluster/members/placement/placement.h"
#include "core/runtime/promise.h"
#include "node/messages/identity_messages.h"
#include "node/messages/status_messages.h"

namespace harbor {
namespace {

constexpr Duration kLookInterval = 5s;

// A node is marked down until it has joined, which may take long, so each is asked as well.
Task<std::set<NodeId>> RunningNodes(Site& site) {
  co_await site.Refresh();
  std::set<NodeId> running;
  std::vector<Member> marked_down;
  for (const auto& [id, member] : site.view().members) {
    if (member.duty == Duty::kEvicted) continue;
    if (member.up) {
      running.insert(id);
    } else {
      marked_down.emplace_back(member).incarnation = {};
    }
  }
  for (auto& identity : co_await site.CallEach(marked_down, GetIdentity{})) {
    if (identity.ok()) running.insert(identity->member.id());
  }
  co_return running;
}

std::string DescribeShortage(Site& site, const std::set<NodeId>& running) {
  View joined = site.view();
  std::set<std::string> off;
  for (auto& [id, member] : joined.members) {
    member.up = running.contains(id);
    if (!member.up && member.duty == Duty::kServing) off.insert(member.name);
  }
  try {
    PlaceInGroup(Cluster(site.network(), site.meta(), {}, std::move(joined)), 0);
    return "";
  } catch (const Error& error) {
    if (off.empty()) return fmt::format("{}; add nodes", error.what());
    return fmt::format("{}; start {}, or add nodes", error.what(), fmt::join(off, " "));
  }
}

Task<Stall> FindStall(Site& site) {
  const std::set<NodeId> running = co_await RunningNodes(site);
  const auto runs = [&running](NodeId node) { return running.contains(node); };
  Stall stall{.shortage = DescribeShortage(site, running)};
  for (const LogStatus& log : co_await site.HeldLogs()) {
    if (std::ranges::any_of(log.awaited, runs)) continue;
    if (log.has_lost) stall.lost[log.id] = log.problem;
    for (const NodeId node : log.awaited) {
      const Member* member = site.view().Find(node);
      if (member != nullptr && member->duty == Duty::kEvicted) continue;
      stall.logs.insert(log.id);
      stall.nodes.insert(member != nullptr ? member->name : "(a node not in the config file)");
    }
  }
  co_return stall;
}

Task<> UntilStalled(Site& site, Stall& stall) {
  while (stall.logs.empty() && stall.lost.empty() && stall.shortage.empty()) {
    co_await Sleep(kLookInterval);
    if (auto found = co_await Try(FindStall(site)); found.ok()) stall = std::move(*found);
  }
}

Task<> UntilOpen(Site& site, Duration patience, Stall& stall) {
  const std::vector<LogDescription> logs = co_await site.DescribeLogs(patience);
  for (uint32_t log = 0; log < logs.size(); ++log) {
    if (!logs[log].whole) stall.seeding.insert(LogId{log});
  }
}

}  // namespace

Task<Stall> AwaitLogsUnlessStalled(Site& site, Duration patience) {
  Stall stall;
  co_await site.Refresh();
  co_await FirstOf(UntilOpen(site, patience, stall), UntilStalled(site, stall));
  co_return stall;
}

}  // namespace harbor
