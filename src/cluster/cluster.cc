#include "cluster/cluster.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr Duration kSuspectFor = 5s;
constexpr Duration kAlarmCountsFor = 30s;
constexpr Duration kRelapseAfter = 1s;

}  // namespace

void Cluster::Learn(const MetaStore::Record& record) {
  const std::string prefix = MemberKey("");
  const Member* member = record.key.starts_with(prefix)
                             ? view_.Find(NodeIdOf(record.key.substr(prefix.size())))
                             : nullptr;
  const Incarnation before = member != nullptr ? member->incarnation : Incarnation{};
  if (!view_.Merge(record)) return;
  // A recovery clears the incarnations of processes that run on.
  if (member != nullptr && member->incarnation != before && member->incarnation != Incarnation{}) {
    superseded_[member->id()] = before;
  }
  changed_.Notify();
}

bool Cluster::Superseded(const Party& party) const {
  const auto found = superseded_.find(party.node);
  return found != superseded_.end() && found->second == party.incarnation;
}

void Cluster::Reset(View view) {
  view_ = std::move(view);
  superseded_.clear();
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

void Cluster::Suspect(NodeId node) {
  const Member* member = view_.Find(node);
  if (member == nullptr) return;
  const bool news = Healthy(node) || IsRelapse(node);
  suspects_[node] = {member->incarnation, Now() + kSuspectFor};
  if (!news) return;
  std::erase_if(alarms_, [](const Alarm& old) { return old.raised + kAlarmCountsFor <= Now(); });
  alarms_.push_back({node, member->incarnation, Now()});
  changed_.Notify();
}

// With too few healthy nodes, writers go from one suspect to the next, and so no suspicion ever
// ends. Unless those moves raise alarms, nothing slows them down.
bool Cluster::IsRelapse(NodeId suspect) const {
  const auto is_fresh = [suspect](const Alarm& alarm) {
    return alarm.node == suspect && Now() < alarm.raised + kRelapseAfter;
  };
  if (std::ranges::any_of(alarms_, is_fresh)) return false;
  const size_t healthy = std::ranges::count_if(view_.members, [this](const auto& member) {
    return member.second.TakesWork() && Healthy(member.first);
  });
  return healthy < settings().code.width();
}

bool Cluster::StillRuns(NodeId node, Incarnation incarnation) const {
  const Member* member = view().Find(node);
  return member != nullptr && member->Alive() && member->incarnation == incarnation;
}

bool Cluster::Healthy(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr && member->Alive() && SuspectUntil(node) <= Now();
}

bool Cluster::Slow(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr && member->slow;
}

Instant Cluster::SuspectUntil(NodeId node) const {
  const auto found = suspects_.find(node);
  if (found == suspects_.end()) return Instant::min();
  const Member* member = view_.Find(node);
  const bool restarted = member == nullptr || member->incarnation != found->second.incarnation;
  return restarted ? Instant::min() : found->second.until;
}

int Cluster::RecentAlarms(NodeId but) const {
  int count = 0;
  for (const Alarm& alarm : alarms_) {
    if (alarm.raised + kAlarmCountsFor <= Now() || alarm.node == but) continue;
    const Member* member = view_.Find(alarm.node);
    if (member != nullptr && member->Alive() && member->incarnation == alarm.incarnation) ++count;
  }
  return count;
}

std::string Cluster::NameOf(NodeId node) const {
  const Member* member = view_.Find(node);
  return member != nullptr ? member->name : fmt::format("{:08x}", Raw(node));
}

}  // namespace harbor
