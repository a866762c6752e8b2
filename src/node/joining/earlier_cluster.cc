#include "node/joining/earlier_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/runtime/poll.h"
#include "log/takeover/witnesses.h"
#include "node/messages/identity_messages.h"

namespace harbor {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kLongestPatience = 8s;
// A standby that is rebuilt must be able to start without some machines. The watcher goes on
// asking.
constexpr Duration kLongestWait = 15s;
constexpr Duration kLookInterval = 2s;
// In a larger cluster each node asks a few, and all together still ask everyone.
constexpr size_t kAllAskedUpTo = 32;
constexpr size_t kFewAsked = 8;

using Identities = Poll<Address, NodeIdentity>;

std::optional<NodeIdentity> VeteranAmong(const Identities& identities, ClusterId own) {
  for (const auto& [address, identity] : identities.answers()) {
    if (identity.cluster != ClusterId{} && identity.cluster != own) return identity;
  }
  return std::nullopt;
}

// Asks those that have not joined, in id order from `first`, until one is a veteran. Leaves out
// those where no node runs, since they will not answer before somebody starts them.
Task<Identities> AskOutsiders(Network& network, const View& view, std::vector<Callee> listed,
                              NodeId first, Duration patience = kPatience) {
  const size_t most = listed.size() <= kAllAskedUpTo ? kAllAskedUpTo : kFewAsked;
  std::erase_if(listed, [&](const Callee& node) { return view.Find(node.party.node) != nullptr; });
  std::ranges::sort(listed, {},
                    [&](const Callee& node) { return Raw(node.party.node) - Raw(first); });
  listed.resize(std::min(listed.size(), most));
  const ClusterId own = view.settings.id;
  Gather<NodeIdentity> answers;
  for (size_t i = 0; i < listed.size(); ++i) {
    // The priority of pings and clocks, whose connections go to the next nodes too.
    answers.Add(i, network.Call(listed[i], GetIdentity{}, {Priority::kCommit, patience}));
  }
  Identities identities;
  while (auto answer = co_await answers.Next()) {
    if (answer->result.Is(Fault::kUnreachable)) continue;
    identities.Note(listed[answer->tag].address, std::move(answer->result));
    if (VeteranAmong(identities, own)) break;
  }
  co_return identities;
}

}  // namespace

Task<> RequireNoEarlierCluster(Cluster& cluster, View view, std::vector<Callee> listed,
                               const Settings& initial, Instant since) {
  std::erase_if(listed, [&](const Callee& node) { return node.party.node == cluster.self(); });
  // Or the busy nodes of a large start might never be heard.
  const Duration patience = std::clamp((Now() - since) / 4, kPatience, kLongestPatience);
  // The same ones at each try, so that a node cannot get past a veteran by trying often.
  const Identities others =
      co_await AskOutsiders(cluster.network(), view, std::move(listed), cluster.self(), patience);
  const auto veteran = VeteranAmong(others, view.settings.id);
  if (!veteran && !others.silent().empty() &&
      (!initial.TakesEntries() || Now() < since + kLongestWait)) {
    Fail(Fault::kUnavailable, "the node at {} has yet to say whether it has been in a cluster",
         *others.silent().begin());
  }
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
    // A large cluster's nodes take turns, since any one of them can stop the logs.
    const bool is_large = listed.size() > kAllAskedUpTo;
    const size_t turns = cluster.view().members.size() / kAllAskedUpTo + 1;
    co_await Sleep(kLookInterval * static_cast<int64_t>(is_large ? 1 + Random() % turns : 1));
    const NodeId first = is_large ? static_cast<NodeId>(Random()) : cluster.self();
    const Identities others =
        co_await AskOutsiders(cluster.network(), cluster.view(), listed, first);
    veteran = VeteranAmong(others, cluster.settings().id);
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
