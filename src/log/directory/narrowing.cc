#include "log/directory/narrowing.h"

#include "cluster/members/placement/power_cuts.h"
#include "cluster/members/upkeep/detector.h"
#include "core/erasure/stripe.h"

namespace harbor {
namespace {

constexpr size_t kAttemptsWithExtras = 3;
constexpr Duration kLongestPowerCut = 10s;
// A site that stays short waits once, and not for each extent.
constexpr Duration kShortageLastsFor = 1min;

}  // namespace

Narrowing::Narrowing(Cluster& cluster, Shortage& shortage)
    : cluster_(cluster),
      shortage_(shortage),
      is_large_(OutwaitsPowerCuts(cluster.settings().code, CountServing(cluster.view()))) {}

// Extra holders get little time. Where someone is late every time, it does without them.
size_t Narrowing::Extras(Code of_extent) const {
  const bool may_be_dying = is_large_ && Now() < began_ + kLongestPowerCut;
  const size_t counted = std::ranges::count_if(late_, [&](const std::vector<NodeId>& nodes) {
    return !may_be_dying || std::ranges::all_of(nodes, [&](NodeId id) { return answered_.at(id); });
  });
  return counted < kAttemptsWithExtras ? MostExtras(of_extent) : 0;
}

bool Narrowing::Allows(size_t holders) {
  if (!is_large_) return true;
  if (holders == MostHolders(cluster_.settings().code) || MostAreAlive()) return true;
  const std::optional<Instant> last = std::exchange(shortage_.last, Now());
  if (!last || Now() >= *last + kShortageLastsFor) shortage_.since = Now();
  return Now() >= shortage_.since + kLongestPowerCut;
}

void Narrowing::NoteLate(std::span<const NodeId> nodes) {
  late_.emplace_back(nodes.begin(), nodes.end());
  if (!is_large_) return;
  for (const NodeId node : nodes) {
    scope_.Spawn(Ask(node));
  }
}

void Narrowing::NoteOpened(size_t holders) {
  if (holders == MostHolders(cluster_.settings().code)) shortage_ = {};
}

// A ping does not wait for the disk, so it tells a node that is late from one that is dead.
Task<> Narrowing::Ask(NodeId node) {
  answered_[node] = false;
  const auto pong =
      co_await Try(cluster_.Call(node, Ping{}, {Priority::kCommit, kLongestPowerCut}));
  answered_[node] = pong.ok();
}

// The view is too old for this, since nodes that die mark no others down.
bool Narrowing::MostAreAlive() {
  MachineCount alive;
  for (const auto& [id, member] : cluster_.view().members) {
    if (!member.up || member.duty != Duty::kServing) continue;
    if (!cluster_.Healthy(id) && !answered_.contains(id)) scope_.Spawn(Ask(id));
    if (!answered_.contains(id) || answered_.at(id)) alive.Add(member);
  }
  return 2 * alive.count() > CountServing(cluster_.view());
}

}  // namespace harbor
