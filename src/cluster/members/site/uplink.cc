#include "cluster/members/site/uplink.h"

#include "core/base/checksum.h"

namespace harbor {
namespace {

// With the usual one. More would have every node dial every other while etcd is down.
constexpr size_t kChoices = 6;
constexpr Duration kReviewInterval = 1min;

}  // namespace

Uplink::Uplink(const Cluster& cluster, std::vector<Callee> listed, NodeTreeShape shape)
    : cluster_(cluster), shape_(shape) {
  for (Callee& node : listed) {
    listed_[node.party.node] = std::move(node.address);
  }
}

bool Uplink::MayRun(NodeId node) const {
  const Member* member = cluster_.view().Find(node);
  return !HasJoined() || (member != nullptr && member->Alive());
}

bool Uplink::IsRoot() const {
  const auto has_few_before = [this](const auto& nodes) {
    size_t before = 0;
    for (const NodeId node : std::views::keys(nodes)) {
      if (node >= cluster_.self()) break;
      if (MayRun(node) && ++before == shape_.roots) return false;
    }
    return true;
  };
  return HasJoined() ? has_few_before(cluster_.view().members) : has_few_before(listed_);
}

std::optional<Callee> Uplink::Relay() {
  if (IsRoot()) return std::nullopt;
  if (Now() >= review_at_) {
    review_at_ = Now() + kReviewInterval;
    left_ = 0;
    relay_.reset();
  }
  if (!relay_ || !MayRun(*relay_)) relay_ = Pick();
  const Member* member = cluster_.view().Find(*relay_);
  return Callee{member != nullptr ? member->address : listed_.at(*relay_), {.node = *relay_}};
}

void Uplink::Leave(const Callee& relay) {
  if (relay_ != relay.party.node) return;
  relay_.reset();
  ++left_;
}

// Nodes that are down keep their places, so that a death moves only its own children.
NodeId Uplink::Pick() const {
  std::vector<NodeId> before;
  const auto note = [&](const auto& nodes) {
    for (auto node = nodes.begin(); node != nodes.lower_bound(cluster_.self()); ++node) {
      before.push_back(node->first);
    }
  };
  HasJoined() ? note(cluster_.view().members) : note(listed_);
  const NodeId usual = before.at(shape_.Parent(before.size()).value());
  const size_t choice = left_ % kChoices;
  if (choice == 0 && MayRun(usual)) return usual;
  // Any that is no deeper in the tree will do.
  std::erase_if(before, [this](NodeId node) { return !MayRun(node); });
  const size_t shallow = std::ranges::upper_bound(before, usual) - before.begin();
  return before.at((Mix(Raw(cluster_.self())) + choice) % std::max(shallow, shape_.roots));
}

}  // namespace harbor
