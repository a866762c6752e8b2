#include "cluster/members/site/cluster.h"

#include "core/cipher/keyring.h"

namespace harbor {
namespace {

constexpr Duration kFailureCountsFor = 5s;

}  // namespace

Cluster::Cluster(Network& network, MetaStore& meta, NodeId self, View view, StripeKeys keys)
    : network_(network),
      meta_(meta),
      self_(self),
      view_(std::move(view)),
      stripe_keys_(std::move(keys)) {
  NoteAllAges();
}

void Cluster::Learn(const MetaStore::Record& record) {
  const std::string prefix = MemberKey("");
  const Member* member = record.key.starts_with(prefix)
                             ? view_.Find(NodeIdOf(record.key.substr(prefix.size())))
                             : nullptr;
  const Incarnation before = member != nullptr ? member->incarnation : Incarnation{};
  if (!view_.Merge(record)) return;
  NoteAges(record);
  if (record.key.starts_with(prefix) || record.key == SettingsKey()) NoteMembersChanged();
  // A recovery clears the incarnations of processes that run on.
  if (member != nullptr && member->incarnation != before && member->incarnation != Incarnation{}) {
    superseded_[member->id()] = before;
  }
  changed_.Notify();
}

void Cluster::NoteMembersChanged() {
  ++members_version_;
  derived_ = {};
  stripe_keys_.ring().Use(settings().data_key.value_or(KeyId{}));
}

void Cluster::NoteAges(const MetaStore::Record& record) {
  if (!record.key.starts_with(kOwnerPrefix) || record.value.empty()) return;
  revision_ages_.NoteSeen(record.revision);
  const auto owner = UnpackMeta<Owner>(record.value);
  if (owner.former) revision_ages_.NoteOld(owner.former->hour_old);
}

void Cluster::NoteAllAges() {
  revision_ages_ = {};
  for (const auto& [key, record] : view_.records()) {
    NoteAges(record);
  }
}

bool Cluster::Superseded(const Party& party) const {
  const auto found = superseded_.find(party.node);
  return found != superseded_.end() && found->second == party.incarnation;
}

void Cluster::Reset(View view) {
  view_ = std::move(view);
  superseded_.clear();
  NoteAllAges();
  NoteMembersChanged();
  changed_.Notify();
}

Task<MetaStore::Outcome> Cluster::Commit(MetaStore::Transaction transaction) {
  const std::string lineage = LineageKey(settings());
  const MetaStore::Revision revision = view_.RevisionOf(lineage);
  transaction.expect.emplace_back(lineage, revision);
  transaction.get.push_back(lineage);
  MetaStore::Outcome outcome = co_await meta_.Commit(std::move(transaction));
  if (outcome.got.back().revision != revision || lineage != LineageKey(settings())) {
    Fail(Fault::kUnavailable, "etcd's contents were lost or replaced");
  }
  outcome.got.pop_back();
  for (const auto& record : outcome.got) {
    Learn(record);
  }
  co_return outcome;
}

Task<MetaStore::Outcome> Cluster::CommitWithOthers(MetaStore::Transaction transaction) {
  // By its turn this node may have joined other contents, whose revisions mean other things.
  const std::string lineage = LineageKey(settings());
  transaction.expect.emplace_back(lineage, view_.RevisionOf(lineage));
  return merged_.Commit(std::move(transaction));
}

void Cluster::NoteFailure(NodeId node) {
  const Member* member = view_.Find(node);
  if (member == nullptr) return;
  if (Healthy(node)) changed_.Notify();
  failures_[node] = {member->incarnation, Now()};
}

bool Cluster::StillRuns(NodeId node, Incarnation incarnation) const {
  const Member* member = view().Find(node);
  return member != nullptr && member->Alive() && member->incarnation == incarnation;
}

bool Cluster::Healthy(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr && member->Alive() && LastFailure(node) + kFailureCountsFor <= Now();
}

bool Cluster::Slow(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr && member->slow;
}

Instant Cluster::LastFailure(NodeId node) const {
  const auto found = failures_.find(node);
  if (found == failures_.end()) return Instant::min();
  const Member* member = view_.Find(node);
  const bool restarted = member == nullptr || member->incarnation != found->second.incarnation;
  return restarted ? Instant::min() : found->second.at;
}

std::string Cluster::NameOf(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr ? member->name : fmt::format("{:08x}", Raw(node));
}

}  // namespace harbor
