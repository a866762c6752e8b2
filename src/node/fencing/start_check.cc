#include "node/fencing/start_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/runtime/ready.h"
#include "mirror/sites/known_sites.h"
#include "node/fencing/heir_duties.h"

namespace harbor {
namespace {

constexpr Duration kAskInterval = 250ms;
// So many nodes call the other sites each time. The rest ask those, and call out only now and then.
constexpr size_t kCallers = 3;
constexpr int kTriesForEachCallOut = 16;

struct IsCleared {
  static constexpr std::string_view kMethod = "node.is_cleared";
  using Reply = bool;

  Bytes subject;
  HARBOR_FIELDS(subject);
};

// What a node must be cleared for. Empty if it needs no clearing.
Bytes SubjectOf(const Settings& own) {
  return own.witness && Reigns(own) ? Pack(std::pair(OwnReign(own), *own.witness)) : Bytes{};
}

Task<> Tell(Cluster& cluster, uint64_t witness_run) {
  // After the witness has answered, so that every later pact is made with that process.
  const MetaStore::Outcome read = co_await cluster.Commit({.get = {SettingsKey()}});
  const Settings own = cluster.settings();
  const bool is_current = read.got[0].value == PackMeta(own);
  if (!is_current || SubjectOf(own).empty() || own.pact || cluster.lease().presumed()) co_return;
  co_await CallWitness(cluster.network(), *own.witness, NoteNoPact{OwnReign(own), witness_run});
}

}  // namespace

StartCheck::StartCheck(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<IsCleared>(
      [this](const IsCleared& asked) { return Ready(asked.subject == cleared_); });
  NoteSettings();
  scope_.Spawn(FollowSettings());
  scope_.Spawn(KeepAsking());
}

Task<> StartCheck::FollowSettings() {
  for (;; co_await cluster_.changed().Wait()) {
    NoteSettings();
  }
}

void StartCheck::NoteSettings() {
  const Settings& seen = cluster_.settings();
  if (std::pair(seen.generation, seen.version) <= std::pair(known_.generation, known_.version)) {
    return;
  }
  // What `recover` brings may be as old as the disks.
  const bool is_seen_to_change =
      known_.version != 0 && seen.generation == known_.generation &&
      (SubjectOf(seen) != SubjectOf(known_) || Pack(seen.pact) != Pack(known_.pact));
  known_ = seen;
  if (is_seen_to_change) cleared_ = SubjectOf(known_);
  Publish();
}

void StartCheck::Publish() {
  const Bytes subject = SubjectOf(known_);
  std::optional<Pact> presumed;
  if (!subject.empty() && subject != cleared_) presumed = PresumedPact(known_);
  if (cluster_.lease().presumed() == presumed) return;
  cluster_.lease().Presume(presumed);
  cluster_.changed().Notify();
}

Task<> StartCheck::KeepAsking() {
  for (int tries = 1;; ++tries) {
    while (!cluster_.lease().presumed()) {
      co_await cluster_.changed().Wait();
    }
    std::vector<NodeId> nodes = FirstLiveNodes(cluster_.view(), cluster_.view().members.size());
    if (nodes.size() > kCallers) {
      // The only one that is cleared may be any.
      nodes[kCallers] = nodes[kCallers + Random() % (nodes.size() - kCallers)];
    }
    const auto callers = std::span(nodes).first(std::min(kCallers, nodes.size()));
    const bool is_caller = std::ranges::count(callers, cluster_.self()) > 0;
    if ((is_caller || tries % kTriesForEachCallOut == 0) && !is_asking_sites_) {
      scope_.Spawn(AskSites(known_));
    }
    nodes.resize(std::min(kCallers + 1, nodes.size()));
    for (const NodeId node : nodes) {
      if (node != cluster_.self()) scope_.Spawn(AskNode(node, SubjectOf(known_)));
    }
    co_await Sleep(kAskInterval);
  }
}

Task<> StartCheck::AskNode(NodeId node, Bytes subject) {
  auto is_cleared = co_await Try(cluster_.Call(node, IsCleared{subject}, kPactCall));
  if (is_cleared.ok() && *is_cleared) Clear(subject);
}

Task<> StartCheck::AskSites(Settings own) {
  is_asking_sites_ = true;
  const Pact presumed = PresumedPact(own);
  const Reign reign = presumed.number.reign;
  CheckStart check{reign};
  if (own.pact) check.pact = own.pact->number;
  auto vouches = co_await Try(CallWitness(cluster_.network(), *own.witness, check));
  bool is_cleared = vouches.ok() && *vouches;
  if (vouches.ok() && !is_cleared && presumed.heir != ClusterId{}) {
    if (!heir_) heir_.emplace(cluster_.network());
    is_cleared = (co_await Try(heir_->Call(own, AnyAfter(presumed)))).ok();
  }
  is_asking_sites_ = false;
  if (is_cleared) Clear(SubjectOf(own));
}

void StartCheck::Clear(const Bytes& subject) {
  if (subject != SubjectOf(known_) || std::exchange(cleared_, subject) == subject) return;
  spdlog::info("this primary has forgotten no pact");
  Publish();
}

Task<> TellIfNoPact(Cluster& cluster, PactLedger ledger) {
  const Settings& own = cluster.settings();
  if (!Reigns(own) || own.pact || ledger.Knows(OwnReign(own))) co_return;
  // It is told again a second later.
  std::ignore = co_await Try(Tell(cluster, ledger.run));
}

}  // namespace harbor
