#include "node/earlier_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/takeover/witnesses.h"
#include "node/identity_messages.h"

namespace harbor {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kLookInterval = 2s;
// Any one will do, and a large cluster's nodes all ask at once.
constexpr size_t kMostAsked = 32;

Task<std::optional<NodeIdentity>> FindVeteran(Network& network, const View& view,
                                              std::vector<Callee> listed) {
  std::erase_if(listed, [&](const Callee& node) { return view.Find(node.party.node) != nullptr; });
  const ClusterId own = view.settings.id;
  const size_t first = listed.size() > kMostAsked ? Random() : 0;
  Gather<NodeIdentity> answers;
  for (size_t i = 0; i < std::min(listed.size(), kMostAsked); ++i) {
    const Callee& node = listed[(first + i) % listed.size()];
    answers.Add(0, network.Call(node, GetIdentity{}, {.timeout = kPatience}));
  }
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok()) continue;
    const ClusterId cluster = answer->result->cluster;
    if (cluster != ClusterId{} && cluster != own) co_return std::move(*answer->result);
  }
  co_return std::nullopt;
}

}  // namespace

Task<> RequireNoEarlierCluster(Cluster& cluster, View view, std::vector<Callee> listed) {
  std::erase_if(listed, [&](const Callee& node) { return node.party.node == cluster.self(); });
  const auto veteran = co_await FindVeteran(cluster.network(), view, std::move(listed));
  // It may have founded the cluster just now.
  if (!veteran || (co_await ReadView(cluster.meta())).settings.id == veteran->cluster) co_return;
  Fail(Fault::kUnavailable,
       "{0} has been in a cluster that etcd does not know; run `harbor recover`, or empty {0}'s "
       "folder if its data is not wanted",
       veteran->member.name);
}

Task<> WatchForEarlierCluster(Cluster& cluster, std::vector<Callee> listed) {
  const auto has_joined = [&](const Callee& node) {
    return cluster.view().Find(node.party.node) != nullptr;
  };
  std::optional<NodeIdentity> veteran;
  while (!veteran && cluster.settings().generation == 0 &&
         !std::ranges::all_of(listed, has_joined)) {
    co_await Sleep(kLookInterval);
    veteran = co_await FindVeteran(cluster.network(), cluster.view(), listed);
  }
  // A cluster whose history comes from a peer gives no false nil, and may be the only copy.
  const Settings& settings = cluster.settings();
  if (veteran && (settings.TakesEntries() || settings.founder() != settings.id)) {
    spdlog::warn("{} has the disk of an earlier cluster, and stays down until that is emptied",
                 veteran->member.name);
    veteran.reset();
  }
  for (uint32_t log = 0; veteran && log < cluster.settings().logs;) {
    const Pointer::Doubt doubt{
        fmt::format("this cluster was founded beside the data of an earlier one, on {}. To get "
                    "that back, first empty etcd and the nodes that have joined this one",
                    veteran->member.name)};
    // `recover` has chosen between the two.
    if (cluster.settings().generation > 0) break;
    if ((co_await Try(RecordDoubt(cluster, LogId{log}, doubt))).ok()) {
      ++log;
    } else {
      co_await Sleep(kLookInterval);
    }
  }
  co_await SleepUntil(kNever);
}

}  // namespace harbor
