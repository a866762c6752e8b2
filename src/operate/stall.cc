#include "operate/stall.h"

#include <algorithm>

#include "runtime/promise.h"

namespace harbor {
namespace {

// Long enough for nodes that were started together to join.
constexpr Duration kLookInterval = 5s;

Task<Stall> FindStall(Site& site) {
  co_await site.Refresh();
  std::vector<Address> live;
  for (const auto& [id, member] : site.view().members) {
    if (member.Alive()) live.push_back(member.address);
  }
  const auto ask = [&](size_t i) { return site.network().Call(live[i], GetNodeStatus{}); };
  const auto is_down = [&site](NodeId node) {
    const Member* member = site.view().Find(node);
    return member == nullptr || !member->Alive();
  };
  Stall stall;
  for (auto& status : co_await ForEach<NodeStatus>(live.size(), Site::kParallel, ask)) {
    if (!status.ok()) continue;
    for (const LogStatus& log : status->logs) {
      if (!std::ranges::all_of(log.awaited, is_down)) continue;
      for (const NodeId node : log.awaited) {
        const Member* member = site.view().Find(node);
        if (member != nullptr && member->duty == Duty::kEvicted) continue;
        stall.logs.insert(log.id);
        stall.nodes.insert(member != nullptr ? member->name : "(a node not in the config file)");
      }
    }
  }
  co_return stall;
}

Task<> UntilStalled(Site& site, Stall& stall) {
  while (stall.logs.empty()) {
    co_await Sleep(kLookInterval);
    if (auto found = co_await Try(FindStall(site)); found.ok()) stall = std::move(*found);
  }
}

Task<> UntilServed(Site& site, Duration patience) { co_await site.DescribeLogs(patience); }

}  // namespace

Task<Stall> AwaitLogsUnlessStalled(Site& site, Duration patience) {
  Stall stall;
  co_await site.Refresh();
  co_await FirstOf(UntilServed(site, patience), UntilStalled(site, stall));
  co_return stall;
}

}  // namespace harbor
