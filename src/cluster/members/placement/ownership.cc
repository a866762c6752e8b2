#include "cluster/members/placement/ownership.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/news.h"
#include "cluster/members/placement/proposed_owners.h"
#include "cluster/members/records/record_check.h"
#include "cluster/members/site/etcd_memory.h"
#include "core/runtime/backoff.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

// A restored etcd gives out revisions again, so another node's claim may have that of this one's.
// But only this node writes this key. Comparing the owner's value instead would let a member whose
// copy is damaged decide otherwise than the rest.
std::string ClaimantKey(LogId log, NodeId node) {
  return fmt::format("harbor/claimant/{}/{}", Raw(RecordIdOf(log)), Raw(node));
}

// Until the heir knows too, each of the two sends clients to the other.
Task<> TellHeirOnceSeen(Cluster& cluster, LogId log, Owner next) {
  while (cluster.view().OwnerOf(log).epoch < next.epoch) {
    co_await cluster.changed().Wait();
  }
  Tell(cluster, next.node, cluster.view().records().at(OwnerKey(log)));
}

}  // namespace

Task<Claim> Claim::Win(Cluster& cluster, LogId log) {
  const View& view = cluster.view();
  const uint64_t generation_start = uint64_t{view.settings.generation} << kGenerationShift;
  Claim claim(cluster, log, Epoch{std::max(Raw(view.OwnerOf(log).epoch), generation_start) + 1});
  claim.is_seized_ = view.OwnerOf(log).node != cluster.self();
  claim.etcd_runs_ = cluster.etcd_runs().known();
  const std::string key = OwnerKey(log);
  const Owner next =
      NextOwner(view, log, cluster.self(), claim.epoch_, cluster.revision_ages().HourOld());
  // Expecting the settings too means that a new owner never starts from stale ones.
  MetaStore::Transaction win{
      .expect = {{key, view.RevisionOf(key)}, {SettingsKey(), view.RevisionOf(SettingsKey())}},
      .put = {{key, PackMeta(next)}},
      .get = {PointerKey(log), key, SettingsKey()}};
  win.put.emplace_back(ClaimantKey(log, cluster.self()), "");
  // The two records begin together, so that a lost one cannot make the log look new.
  if (view.RevisionOf(key) == 0) {
    win.expect.emplace_back(PointerKey(log), 0);
    win.put.emplace_back(PointerKey(log), "");
  }
  NoteProposedOwner(cluster, log, cluster.self(), claim.epoch_);
  const auto outcome = co_await cluster.CommitWithOthers(std::move(win));
  claim.pointer_ = outcome.got.at(0);
  const bool has_owner = outcome.got.at(1).revision != 0;
  if (has_owner != (claim.pointer_.revision != 0)) cluster.meta().SwitchMember();
  if (!has_owner && claim.pointer_.revision != 0) {
    spdlog::error("{}", DescribeDamage(key));
    throw Error(Fault::kCorrupt, DescribeDamage(key));
  }
  if (!outcome.applied) Fail(Fault::kRefused, "log {} changed before it was claimed", Raw(log));
  claim.owner_revision_ = outcome.revision;
  co_return claim;
}

const Bytes& Claim::pointer() const {
  if (pointer_.revision == 0 || pointer_.check == MetaStore::Check::kFailed) {
    throw Error(Fault::kRefused, DescribeDamage(PointerKey(log_)));
  }
  return pointer_.value;
}

void Claim::CheckOwner(const MetaStore::Record& owner) const {
  if (owner.check == MetaStore::Check::kFailed) {
    throw Error(Fault::kCorrupt, DescribeDamage(owner.key));
  }
  // An etcd that was restored gives out both revisions and epochs again.
  const auto names_this_claim = [&] {
    const auto named = UnpackMeta<Owner>(owner.value);
    return named.node == cluster_->self() && named.epoch == epoch_;
  };
  if (owner.revision != owner_revision_ || !names_this_claim()) {
    Fail(Fault::kFenced, "log {} has a later owner", Raw(log_));
  }
}

Task<> Claim::MovePointer(Bytes pointer, JointCommits* joint) {
  // An empty pointer stands for a log that was never written.
  HARBOR_CHECK(!pointer.empty() && owner_revision_ != 0);
  Backoff backoff = BackoffAmong(cluster_->view().log_count(), 100ms);
  const std::string claimant = ClaimantKey(log_, cluster_->self());
  while (pointer_.value != pointer) {
    // Expecting the old pointer keeps a delayed earlier try from moving it back.
    const MetaStore::Transaction move{.expect = {{OwnerKey(log_), owner_revision_},
                                                 {claimant, owner_revision_},
                                                 {PointerKey(log_), pointer_.revision}},
                                      .put = {{PointerKey(log_), pointer}},
                                      .get = {OwnerKey(log_), PointerKey(log_), claimant}};
    auto outcome = co_await Try(joint != nullptr ? joint->Commit(*cluster_, move)
                                                 : cluster_->CommitWithOthers(move));
    if (!outcome.ok()) {
      co_await backoff.Wait();
      continue;
    }
    if (joint != nullptr && outcome->applied) {
      pointer_ = {PointerKey(log_), pointer, outcome->revision};
      break;
    }
    CheckOwner(outcome->got.at(0));
    if (outcome->got.at(2).revision != owner_revision_) {
      Fail(Fault::kFenced, "the claim of log {} has been rewritten", Raw(log_));
    }
    pointer_ = outcome->got.at(1);
  }
}

Task<> Claim::ConfirmBy(Task<MetaStore::Outcome> (Cluster::*commit)(MetaStore::Transaction)) {
  const auto outcome =
      co_await (cluster_->*commit)({.get = {OwnerKey(log_), RestoredKey(cluster_->settings())}});
  CheckOwner(outcome.got.at(0));
  if (outcome.got.at(1).revision != 0) {
    Fail(Fault::kUnavailable, "etcd is older than the nodes, and may have forgotten a later owner");
  }
}

Task<> Claim::HandTo(NodeId node) {
  const Owner next = NextOwner(cluster_->view(), log_, node, Epoch{Raw(epoch_) + 1},
                               cluster_->revision_ages().HourOld());
  // The watch may bring the new record before the commit returns.
  Gather<void> told;
  told.Add(0, TellHeirOnceSeen(*cluster_, log_, next));
  co_await cluster_->Commit({.expect = {{OwnerKey(log_), owner_revision_},
                                        {ClaimantKey(log_, cluster_->self()), owner_revision_}},
                             .put = {{OwnerKey(log_), PackMeta(next)}},
                             .get = {OwnerKey(log_)}});
  if (cluster_->view().OwnerOf(log_).epoch >= next.epoch) co_await told.Next();
}

}  // namespace harbor
