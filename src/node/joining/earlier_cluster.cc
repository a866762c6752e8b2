#include "node/joining/earlier_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cluster/members/site/founders.h"
#include "core/runtime/poll.h"
#include "node/messages/identity_messages.h"

namespace harbor {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kLongestPatience = 8s;
constexpr Duration kWarnAfter = 10s;
constexpr Duration kWarnInterval = 1min;
constexpr size_t kMostNamed = 8;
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
                              NodeId first, Duration patience) {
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
                               Instant since) {
  std::erase_if(listed, [&](const Callee& node) { return node.party.node == cluster.self(); });
  // Or the busy nodes of a large start might never be heard.
  const Duration patience = std::clamp((Now() - since) / 4, kPatience, kLongestPatience);
  // The same ones at each try, so that a node cannot get past a veteran by trying often.
  const Identities others =
      co_await AskOutsiders(cluster.network(), view, std::move(listed), cluster.self(), patience);
  const auto veteran = VeteranAmong(others, view.settings.id);
  if (!veteran && !others.silent().empty()) {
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

Task<> WarnOfAbsentFounders(Cluster& cluster, std::vector<Callee> listed) {
  for (co_await Sleep(kWarnAfter); !HasMadeLogs(cluster.view()); co_await Sleep(kWarnInterval)) {
    const std::vector<Address> absent = AbsentFounders(cluster.view(), listed);
    if (absent.empty()) continue;
    spdlog::warn(
        "no log is made until every node in the file has joined; {} have not, such as {}. {}",
        absent.size(), fmt::join(absent | std::views::take(kMostNamed), " "),
        kRemedyForAbsentFounders);
  }
  co_await SleepUntil(kNever);
}

}  // namespace harbor
