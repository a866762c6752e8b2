#include "cluster/members/placement/former_owners.h"

namespace harbor {
namespace {

constexpr NodeId kAnyNode{};

std::map<NodeId, MetaStore::Revision> LeftWithinTheHour(const View& view, LogId log,
                                                        MetaStore::Revision hour_old) {
  auto left_at = view.OwnerOf(log).former.value_or(FormerOwners{{{kAnyNode, 0}}}).left_at;
  for (auto& [node, revision] : left_at) {
    if (revision == 0) revision = view.RevisionOf(OwnerKey(log));
  }
  std::erase_if(left_at, [hour_old](const auto& one) { return one.second <= hour_old; });
  return left_at;
}

// A slot map names addresses, and a node may have one that another has, or has just given up.
bool ClientsTakeFor(const View& view, NodeId node, NodeId other, MetaStore::Revision hour_old) {
  if (node == other) return true;
  const Member* one = view.Find(node);
  const Member* another = view.Find(other);
  if (one == nullptr || another == nullptr) return false;
  if (one->client_address == another->client_address) return true;
  if (!another->former_client_addresses) return false;
  const auto former = another->former_client_addresses->find(one->client_address);
  return former != another->former_client_addresses->end() && former->second > hour_old;
}

}  // namespace

Owner FirstOwner(const Settings& settings, NodeId node, Epoch epoch) {
  Owner first{node, epoch};
  if (settings.level >= FormatLevel::kContinuity) first.former.emplace();
  return first;
}

Owner NextOwner(const View& view, LogId log, NodeId node, Epoch epoch,
                MetaStore::Revision hour_old) {
  Owner next = FirstOwner(view.settings, node, epoch);
  if (!next.former || view.RevisionOf(OwnerKey(log)) == 0) return next;
  next.former = FormerOwners{LeftWithinTheHour(view, log, hour_old), hour_old};
  // After `recover` that is no node, for which a slot map shows any.
  next.former->left_at[view.OwnerOf(log).node] = 0;
  next.former->left_at.erase(node);
  return next;
}

void NoteFormerAddresses(const View& view, Member& record, MetaStore::Revision hour_old) {
  const Member* known = view.Find(record.id());
  if (known == nullptr || view.settings.level < FormatLevel::kContinuity) return;
  auto left_at = known->former_client_addresses.value_or(std::map<Address, int64_t>{});
  std::erase_if(left_at, [hour_old](const auto& one) { return one.second <= hour_old; });
  left_at[known->client_address] = view.LastRevision() + 1;
  left_at.erase(record.client_address);
  if (!left_at.empty()) record.former_client_addresses = std::move(left_at);
}

Truth WasShownFor(const View& view, LogId log, NodeId node, MetaStore::Revision hour_old) {
  const NodeId owner = view.OwnerOf(log).node;
  if (ClientsTakeFor(view, node, owner, hour_old) || owner == kAnyNode) return Truth::kYes;
  const auto left_at = LeftWithinTheHour(view, log, hour_old);
  for (const auto& [former, revision] : left_at) {
    if (ClientsTakeFor(view, node, former, hour_old)) return Truth::kYes;
  }
  return left_at.contains(kAnyNode) ? Truth::kUnknown : Truth::kNo;
}

}  // namespace harbor
