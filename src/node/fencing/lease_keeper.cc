#include "node/fencing/lease_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "mirror/sites/known_sites.h"

namespace harbor {
namespace {

constexpr int kRenewalsInLease = 8;
constexpr size_t kLeastCallers = 3;
constexpr size_t kNodesForEachCaller = 32;
constexpr Duration kLongestWaitToShare = 500ms;

// A later answer is of no use.
CallOptions CallWithin(const Pact& pact) { return {kPactCall.priority, pact.lease()}; }

}  // namespace

LeaseKeeper::LeaseKeeper(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<ShareLease>([this](ShareLease request) { return Share(request.pact); });
  scope_.Spawn(Run());
}

Task<> LeaseKeeper::Run() {
  Instant next = kNever;
  for (bool had_lapsed = false;; co_await cluster_.changed().Wait(next)) {
    const bool is_new = FollowSettings();
    if (!pact_) {
      next = kNever;
    } else if (is_new || Now() >= next) {
      next = Now() + pact_->lease() / kRenewalsInLease;
      Renew(*pact_, is_new);
    }
    const bool has_lapsed = cluster_.lease().HasLapsed();
    if (std::exchange(had_lapsed, has_lapsed) == has_lapsed) continue;
    spdlog::warn(has_lapsed ? "the lease has run out, so this node refuses commands"
                            : "this node no longer waits for a lease");
  }
}

bool LeaseKeeper::FollowSettings() {
  const Settings& seen = cluster_.settings();
  if (std::pair(seen.generation, seen.version) > std::pair(known_.generation, known_.version)) {
    known_ = seen;
  }
  std::optional<Pact> pact = known_.pact;
  if (!pact && known_.witness) pact = cluster_.lease().presumed();
  const bool is_new = std::exchange(pact_, pact) != pact && pact;
  cluster_.lease().Expect(pact_);
  if (pact_ && !heir_) heir_.emplace(cluster_.network());
  return is_new;
}

void LeaseKeeper::Renew(const Pact& pact, bool is_new) {
  const View& view = cluster_.view();
  std::vector<NodeId> callers =
      FirstLiveNodes(view, std::max(kLeastCallers, view.members.size() / kNodesForEachCaller));
  const bool is_caller = std::erase(callers, cluster_.self()) > 0;
  const Duration left = cluster_.lease().Left(pact.number);
  // All nodes are short at the start of a pact, and must not all call out.
  const bool is_starving = left < pact.lease() / 2 && !is_new;
  const bool has_heir = known_.FindPeer(known_.witness->HeirOf(known_.name)) != nullptr;
  if (has_heir && (is_caller || is_starving)) {
    const Instant now = BootNow();
    const RenewLease request{pact};
    const CallOptions options = CallWithin(pact);
    scope_.Spawn(
        AskSite(pact, now, CallWitness(cluster_.network(), *known_.witness, request, options)));
    scope_.Spawn(AskSite(pact, now, heir_->Call(known_, request, options)));
  }
  // The nodes that can still reach a site may be any.
  if (is_starving) {
    callers = FirstLiveNodes(view, view.members.size());
    std::erase(callers, cluster_.self());
  }
  const bool is_short = left < pact.lease() * 5 / 8;
  if (last_giver_ && (is_short || !is_caller)) scope_.Spawn(AskNode(pact, *last_giver_));
  for (size_t asked = 0; is_short && asked < std::min(kLeastCallers, callers.size()); ++asked) {
    scope_.Spawn(AskNode(pact, callers[next_caller_++ % callers.size()]));
  }
}

Task<> LeaseKeeper::AskSite(Pact pact, Instant asked_at, Task<Renewal> answer) {
  if ((co_await Try(std::move(answer))).ok()) Extend(pact, asked_at + pact.lease());
}

Task<> LeaseKeeper::AskNode(Pact pact, NodeId node) {
  const Instant asked_at = BootNow();
  auto left_us = co_await Try(cluster_.Call(node, ShareLease{pact.number}, CallWithin(pact)));
  if (!left_us.ok()) co_return;
  const Instant until = asked_at + Duration(*left_us);
  if (until > BootNow() + cluster_.lease().Left(pact.number)) last_giver_ = node;
  Extend(pact, until);
}

// At the start of a pact, this node's own first answer is on its way.
Task<int64_t> LeaseKeeper::Share(Ruling pact) {
  const Instant give_up = Now() + kLongestWaitToShare;
  while (cluster_.lease().Left(pact) == Duration{} && Now() < give_up) {
    co_await extended_.Wait(give_up);
  }
  co_return cluster_.lease().Left(pact).count();
}

void LeaseKeeper::Extend(const Pact& pact, Instant until) {
  cluster_.lease().Extend(pact.number, until);
  extended_.Notify();
}

}  // namespace harbor
