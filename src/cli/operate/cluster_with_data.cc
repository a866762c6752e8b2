#include "cli/operate/cluster_with_data.h"

#include <algorithm>

#include "cli/operate/find_directory.h"
#include "core/runtime/poll.h"
#include "storage/blocks/directory_listing.h"

namespace harbor {
namespace {

constexpr ClusterId kAnyCluster{};

// Whether any of `nodes` has a block of one of the first `logs` logs.
Task<Truth> HoldData(Site& site, const std::vector<Member>& nodes, uint32_t logs) {
  Truth truth = Truth::kNo;
  std::set<LogId> held;
  for (auto& listed : co_await site.CallEach(nodes, ListLogs{}, kAnyCluster)) {
    if (listed.ok()) {
      held.insert(listed->begin(), listed->end());
    } else {
      truth = Truth::kUnknown;
    }
  }
  held.erase(held.lower_bound(LogId{logs}), held.end());
  const auto has_copy = [](auto& list) { return list.ok() && !list->copies.empty(); };
  for (const LogId log : held) {
    // This is quick, so one disk that hangs is seldom waited for.
    auto directories = co_await site.CallEach(nodes, ListDirectories{log}, kAnyCluster);
    if (std::ranges::any_of(directories, has_copy)) co_return Truth::kYes;
    const auto list = [&](size_t i) {
      return ListPatiently(site.network(), CalleeFor(kAnyCluster, nodes[i]), log);
    };
    auto lists = co_await ForEach<CopyList>(nodes.size(), Site::kParallel, list);
    if (std::ranges::any_of(lists, has_copy)) co_return Truth::kYes;
    if (!std::ranges::all_of(lists, &Result<CopyList>::ok)) truth = Truth::kUnknown;
  }
  co_return truth;
}

[[noreturn]] void RefuseToChoose(const std::map<ClusterId, std::vector<Member>>& clusters) {
  std::vector<std::string> lines;
  for (const auto& [cluster, nodes] : clusters) {
    std::vector<std::string> names;
    std::ranges::transform(nodes, std::back_inserter(names), &Member::name);
    lines.push_back(fmt::format("cluster {:016x} on {}", Raw(cluster), fmt::join(names, " ")));
  }
  Fail(Fault::kRefused,
       "nothing was changed, since the nodes may hold the data of several clusters: {}. Decide "
       "which to keep. Stop the other nodes, set their data folders aside, start them on empty "
       "ones, and run this again",
       fmt::join(lines, "; "));
}

}  // namespace

Task<ClusterId> ClusterWithData(Site& site, const std::vector<Member>& live, uint32_t logs,
                                std::vector<Result<NodeIdentity>>& identities) {
  std::map<ClusterId, std::vector<Member>> joined;
  for (auto& identity : identities) {
    if (!identity.ok() || identity->cluster == ClusterId{}) continue;
    const auto node = std::ranges::find(live, identity->member.id(), &Member::id);
    if (node != live.end()) joined[identity->cluster].push_back(*node);
  }
  std::map<ClusterId, std::vector<Member>> candidates;
  bool is_found = false;
  for (const auto& [cluster, nodes] : joined) {
    const Truth holds = co_await HoldData(site, nodes, logs);
    if (holds != Truth::kNo) candidates[cluster] = nodes;
    is_found |= holds == Truth::kYes;
  }
  if (!is_found) {
    Fail(Fault::kNotFound,
         "no node in the file that answers holds any blocks. Start every node that has data. If "
         "none ever had any, as on a new primary that still awaited its peers, stop the nodes, "
         "empty their data folders, and start them again");
  }
  if (candidates.size() > 1) RefuseToChoose(candidates);
  co_return candidates.begin()->first;
}

}  // namespace harbor
