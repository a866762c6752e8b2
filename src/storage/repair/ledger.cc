#include "storage/repair/ledger.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "cluster/members/placement/placement.h"
#include "core/base/checksum.h"
#include "core/runtime/ticks.h"

namespace harbor {
namespace {

constexpr Duration kTick = 500ms;
// The view changes in bursts, and each look goes through all members.
constexpr Duration kPausePerMember = 50us;
constexpr size_t kExtentsPerSlice = 512;
constexpr Duration kReviewPausePerExtent = 500us;
// With no margin left, a node gets this fraction of the delay to come back.
constexpr int kNoMarginDivisor = 10;
constexpr Duration kFadingGrace = 5s;
constexpr Duration kFirstRetry = 250ms;
constexpr size_t kMaxRetryDoublings = 7;

// Stands for the holders that are not members, as after etcd's contents were rebuilt.
constexpr NodeId kStranger{};

}  // namespace

Task<> VisitSealed(const Catalog& catalog, std::function<void(const Extent&)> visit) {
  size_t visited = 0;
  for (const Extent& extent : catalog.sealed()) {
    visit(extent);
    if (++visited % kExtentsPerSlice == 0) co_await Sleep(500us);
  }
}

Ledger::Ledger(Cluster& cluster, Catalog& catalog, Duration delay)
    : cluster_(cluster), catalog_(catalog), delay_(delay) {
  health_.stripes_by_lost.resize(cluster.settings().code.width() + 1);
  members_ = ReadMembers();
  scope_.Spawn(Watch());
}

StripeHealth Ledger::health() const {
  StripeHealth health = health_;
  std::vector<uint64_t>& by_lost = health.stripes_by_lost;
  const uint64_t degraded = std::accumulate(by_lost.begin() + 1, by_lost.end(), uint64_t{0});
  by_lost[0] = stripes_ - std::min(stripes_, degraded);
  health.surveyed = reviewed_ && unsurveyed_.empty() && MembersAreCurrent();
  return health;
}

Task<> Ledger::Watch() {
  co_await Sleep(0s);  // The catalog's owner may still be under construction.
  Instant next_review{};
  while (true) {
    const Instant next_look = Now() + std::ssize(members_) * kPausePerMember;
    const bool have_changed = !MembersAreCurrent();
    if (have_changed) {
      members_ = ReadMembers();
      ++members_version_;
      reviewed_ = false;
      std::erase_if(unsurveyed_, [this](NodeId node) {
        return members_[node].condition > Condition::kDraining;
      });
    }
    if (have_changed || read_at_version_ != cluster_.members_version()) NoteMembersAreCurrent();
    FollowOpenExtents();
    if (!reviewed_ || Now() >= next_review) {
      co_await Review();
      reviewed_ = true;
      next_review = Now() + static_cast<int64_t>(catalog_.sealed().size()) * kReviewPausePerExtent;
    }
    while (!deferred_.empty() && deferred_.begin()->first <= Now()) {
      Reassess(CopyId(deferred_.begin()->second));
    }
    co_await cluster_.changed().Wait(NextTick(kTick));
    co_await SleepUntil(next_look);
  }
}

Ledger::Condition Ledger::AbsentFor(Duration time) const {
  if (time >= delay_) return Condition::kGone;
  return time >= delay_ / kNoMarginDivisor ? Condition::kDown : Condition::kJustDown;
}

Ledger::Standing Ledger::StandingOf(NodeId node) const {
  const Member* member = cluster_.view().Find(node);
  if (member == nullptr) return {AbsentFor(Now() - started_at_)};
  const bool leaving = member->duty == Duty::kDraining;
  Condition condition = leaving ? Condition::kDraining : Condition::kUp;
  if (!member->up) {
    condition = AbsentFor(AgeOfStamp(member->since_ms, cluster_.clock().Civil(), started_at_));
  }
  if (const auto failing = failing_since_.find(node); failing != failing_since_.end()) {
    condition = std::max(condition, AbsentFor(leaving ? delay_ : Now() - failing->second));
  }
  if (member->duty == Duty::kEvicted) condition = Condition::kGone;
  const std::hash<std::string> hash;
  return {condition, member->incarnation, hash(member->domain),
          member->machine.empty() ? 0 : hash(member->machine)};
}

Ledger::Members Ledger::ReadMembers() const {
  Members members{{kStranger, StandingOf(kStranger)}};
  for (const NodeId node : std::views::keys(cluster_.view().members)) {
    members.emplace_hint(members.end(), node, StandingOf(node));
  }
  return members;
}

bool Ledger::MembersAreCurrent() const {
  if (read_at_version_ != cluster_.members_version()) return members_ == ReadMembers();
  const auto is_current = [this](NodeId node) {
    const auto known = members_.find(node);
    return known == members_.end() || known->second == StandingOf(node);
  };
  return std::ranges::all_of(absent_, is_current) &&
         std::ranges::all_of(std::views::keys(failing_since_), is_current);
}

void Ledger::NoteMembersAreCurrent() {
  read_at_version_ = cluster_.members_version();
  absent_.clear();
  for (const auto& [node, standing] : members_) {
    if (standing.condition > Condition::kDraining) absent_.push_back(node);
  }
}

// An extent that was open a moment ago is assessed at once, so its losses never drop out of sight.
void Ledger::FollowOpenExtents() {
  const auto were_open = std::exchange(open_, {});
  for (Extent& extent : catalog_.open()) {
    open_[extent.id] = std::move(extent);
  }
  for (const auto& [id, extent] : were_open) {
    if (!open_.contains(id)) Reassess(id);
  }
  for (const auto& [id, extent] : open_) {
    Reassess(id);
  }
}

Task<> Ledger::Review() {
  uint64_t stripes = 0;
  uint64_t data_bytes = 0;
  std::vector<NodeId> drained;
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.duty == Duty::kDraining) drained.push_back(id);
  }
  const auto forget_holders = [&drained](const Extent& extent) {
    std::erase_if(drained, [&](NodeId node) {
      return std::ranges::count(extent.holders, node, &Holder::node) > 0;
    });
  };
  const auto visit = [&](const Extent& extent) {
    forget_holders(extent);
    stripes += extent.stripes;
    data_bytes += extent.payload_bytes;
    Assess(extent.id, &extent);
  };
  // One that is sealed during the walk may be missed by it.
  for (const Extent& extent : catalog_.open()) {
    forget_holders(extent);
  }
  co_await VisitSealed(catalog_, visit);
  FollowOpenExtents();
  for (const auto& [id, extent] : open_) {
    visit(extent);
  }
  stripes_ = stripes;
  health_.data_bytes = data_bytes;
  health_.drained = std::move(drained);

  std::vector<CopyId> gone;
  for (const auto& [id, wound] : wounds_) {
    if (!Find(id)) gone.push_back(id);
  }
  for (const CopyId& id : gone) {
    Assess(id, nullptr);
  }
}

std::optional<Extent> Ledger::Find(const CopyId& extent) const {
  if (auto sealed = catalog_.sealed().Find(extent)) return sealed;
  const auto open = open_.find(extent);
  return open == open_.end() ? std::nullopt : std::optional(open->second);
}

void Ledger::Reassess(const CopyId& extent) {
  const std::optional<Extent> current = Find(extent);
  Assess(extent, current ? &*current : nullptr);
}

void Ledger::Assess(const CopyId& id, const Extent* extent) {
  if (const auto damage = damage_.find(id); damage != damage_.end()) {
    std::erase_if(damage->second, [extent](const Damage& known) {
      return extent == nullptr || std::ranges::count(extent->holders, known.holder) == 0;
    });
    if (damage->second.empty()) {
      corrupt_.erase(id);
      damage_.erase(damage);
    }
  }

  Wound wound = extent != nullptr ? Examine(*extent) : Wound{};
  wide_.erase(id);
  if (extent != nullptr && extent->extras() > 0 && catalog_.sealed().contains(id) &&
      wound.lost.none() && KeepsSpread(*extent, ~wound.spared)) {
    wide_[id] = std::exchange(wound.due, {});
  }
  if (id == narrowing_) wound.due.reset();
  if (extent == nullptr || wound.lost.any() || wound.due.any()) moves_.erase(id);
  if (const auto move = moves_.find(id); move != moves_.end()) wound.due.set(move->second.first);
  if (auto old = wounds_.extract(id)) {
    Wound& before = old.mapped();
    Withdraw(id, before);
    wound.running = before.running;
    if (wound.due.any()) wound.due_since = before.due_since;
    wound.failures = before.failures;
    // Any change in the members may be what a failed rebuild was waiting for.
    wound.failed_with = before.failed_with;
    if (wound.failed_with == members_version_) wound.retry_at = before.retry_at;
    const bool has_worsened =
        (wound.lost & ~before.lost).any() || (wound.away & ~before.away).any();
    if (wound.lost.count() > cluster_.settings().code.m) {
      if (!has_worsened || before.reads_whole == false) wound.reads_whole = before.reads_whole;
      if (has_worsened) wound.retry_at = {};
    }
  }
  if (extent == nullptr || (wound.lost.none() && wound.due.none() && !wound.running)) return;
  Enter(*extent, wounds_[id] = wound);
}

Ledger::Wound Ledger::Examine(const Extent& extent) {
  Wound wound{.stripes = std::max<uint64_t>(extent.stripes, 1), .length = extent.length};
  BlockSet down_a_while;
  BlockSet away;
  const auto damage = damage_.find(extent.id);
  for (size_t i = 0; i < extent.holders.size(); ++i) {
    const Holder& holder = extent.holders[i];
    const auto member = members_.find(holder.node);
    const auto [condition, incarnation, domain, machine] =
        member != members_.end() ? member->second : members_[kStranger];
    const bool damaged =
        damage != damage_.end() && std::ranges::count(damage->second, holder, &Damage::holder) > 0;
    const bool live = condition <= Condition::kDraining;
    wound.lost[i] = damaged || !live;
    wound.due[i] = damaged || condition == Condition::kDraining || condition == Condition::kGone;
    down_a_while[i] = condition == Condition::kDown;
    away[i] = !live;
    if (live && NeedsSurvey(holder, incarnation) && unsurveyed_.insert(holder.node).second) {
      changed_.Notify();
    }
  }
  wound.away = away;
  const BlockSet crowding = Crowding(extent, wound.due, wound.lost);
  wound.due |= crowding;
  SpareExtras(extent, away, wound);
  // A copy that crowds one domain is of more use in that of an extra holder which is away.
  if (wound.lost.none() && (wound.due & ~crowding).none()) wound.given_up = wound.spared;
  if (wound.lost.count() >= extent.code.m) wound.due |= down_a_while & wound.lost;
  if (away.count() > extent.code.m + extent.extras()) wound.due.reset();
  return wound;
}

// Extra holders may be lost before a stripe is short of any block, and a sealed extent does without
// them. Those that are away are spared first, since the others can be mended in place.
void Ledger::SpareExtras(const Extent& extent, BlockSet away, Wound& wound) const {
  size_t extras = extent.extras();
  if (extras == 0) return;
  const bool sealed = catalog_.sealed().contains(extent.id);
  for (const BlockSet first : {away, wound.lost}) {
    for (size_t i = 0; i < extent.holders.size() && extras > 0; ++i) {
      if (!first[i] || !wound.lost[i]) continue;
      --extras;
      wound.lost.reset(i);
      wound.spared.set(i);
      if (!sealed) continue;
      wound.given_up[i] = wound.due[i];
      wound.due.reset(i);
    }
  }
}

// The blocks to move so that no failure domain keeps more than m, as after a node has changed its.
// And so that no machine keeps two, as when a copy that was given up returns.
BlockSet Ledger::Crowding(const Extent& extent, BlockSet due, BlockSet lost) const {
  const size_t most = MostPerDomain(cluster_.settings());
  std::array<size_t, kMaxWidth> domains;
  std::array<size_t, kMaxWidth> machines;
  size_t kept = 0;
  BlockSet crowding;
  // Those that are out of reach are the first to go.
  for (const bool of_lost : {false, true}) {
    for (size_t i = 0; i < extent.holders.size(); ++i) {
      if (due[i] || lost[i] != of_lost) continue;
      const auto member = members_.find(extent.holders[i].node);
      if (member == members_.end()) continue;
      const size_t machine = member->second.machine;
      if (machine != 0 && std::count(&machines[0], &machines[kept], machine) > 0) {
        crowding.set(i);
        continue;
      }
      machines[kept] = machine;
      const size_t beside = std::count(&domains[0], &domains[kept], member->second.domain);
      crowding[i] = beside >= most;
      domains[kept++] = member->second.domain;
    }
  }
  return crowding;
}

size_t Ledger::Spread(const Extent& extent, BlockSet places) const {
  const View& view = cluster_.view();
  std::vector<NodeId> counted;
  for (size_t i = 0; i < extent.holders.size(); ++i) {
    const NodeId node = extent.holders[i].node;
    if (!places[i]) continue;
    if (view.Find(node) == nullptr || DomainHasRoom(view, counted, node)) counted.push_back(node);
  }
  return counted.size();
}

bool Ledger::KeepsSpread(const Extent& extent, BlockSet places) const {
  return Spread(extent, places) >=
         std::min<size_t>(extent.code.width(), Spread(extent, ~BlockSet()));
}

bool Ledger::NeedsSurvey(const Holder& holder, Incarnation incarnation) const {
  const bool inherited = holder.copy.epoch < catalog_.ids().epoch();
  if (!inherited && holder.incarnation == incarnation) return false;
  const auto survey = surveys_.find(holder.node);
  if (survey == surveys_.end() || survey->second.incarnation != incarnation) return true;
  // A copy that was still a draft during the survey was not looked for.
  return !inherited && !std::ranges::binary_search(survey->second.serials, holder.copy.serial);
}

void Ledger::Enter(const Extent& extent, Wound& wound) {
  const CopyId& id = extent.id;
  const size_t lost = wound.lost.count();
  health_.stripes_by_lost.at(lost) += wound.stripes;
  if (lost > extent.code.m) endangered_.Notify();
  health_.bytes_to_rebuild += (wound.lost | wound.due).count() * wound.length;
  health_.bytes_waiting += (wound.lost & ~wound.due).count() * wound.length;
  if (wound.due.none() || wound.running) return;
  if (!catalog_.sealed().contains(id)) return catalog_.Abandon(id);

  if (!wound.due_since) wound.due_since = Now();
  const bool thin = 2 * lost > extent.code.m;
  const bool fading = !thin && impatient_ == 0 && catalog_.Fading(id);
  const Instant start = std::max(wound.retry_at, fading ? *wound.due_since + kFadingGrace : Now());
  if (start > Now()) {
    wound.deferred_until = start;
    deferred_.emplace(start, id);
    return;
  }
  // Neighbouring extents of a log share their holders, so the order is shuffled to spread the
  // reads.
  wound.rank = {kMaxWidth - lost, fading, Mix(id.serial), id};
  ready_.insert(*wound.rank);
  changed_.Notify();
}

void Ledger::Withdraw(const CopyId& id, Wound& wound) {
  health_.stripes_by_lost[wound.lost.count()] -= wound.stripes;
  health_.bytes_to_rebuild -= (wound.lost | wound.due).count() * wound.length;
  health_.bytes_waiting -= (wound.lost & ~wound.due).count() * wound.length;
  if (wound.rank) ready_.erase(*wound.rank);
  if (wound.deferred_until) deferred_.erase({*wound.deferred_until, id});
}

bool Ledger::NoteDamage(const CopyId& extent, const Holder& holder, Harm harm) {
  if (!catalog_.sealed().contains(extent)) FollowOpenExtents();
  const std::optional<Extent> current = Find(extent);
  if (!current || std::ranges::count(current->holders, holder) == 0) return false;
  std::vector<Damage>& known = damage_[extent];
  if (std::ranges::count(known, holder, &Damage::holder) == 0) {
    known.push_back({holder, harm});
    Assess(extent, &*current);
  }
  if (harm == Harm::kCorrupt && corrupt_.insert(extent).second) changed_.Notify();
  return true;
}

void Ledger::NotePresent(const CopyId& extent, const Holder& holder) {
  const auto found = damage_.find(extent);
  if (found == damage_.end()) return;
  const auto disproved = [&holder](const Damage& known) {
    return known.holder == holder && known.harm == Harm::kMissing;
  };
  if (std::erase_if(found->second, disproved) > 0) Reassess(extent);
}

size_t Ledger::DamagedCopies(const CopyId& extent) const {
  const auto found = damage_.find(extent);
  return found == damage_.end() ? 0 : found->second.size();
}

std::vector<CopyId> Ledger::CorruptExtents(size_t most) const {
  std::vector<CopyId> extents;
  std::ranges::copy(corrupt_ | std::views::take(most), std::back_inserter(extents));
  return extents;
}

size_t Ledger::LostBlocks(const CopyId& extent) const {
  const auto found = wounds_.find(extent);
  return found == wounds_.end() ? 0 : found->second.lost.count();
}

std::vector<CopyId> Ledger::LostExtents() const {
  std::vector<CopyId> lost = SuspectExtents();
  // Copies that are damaged in different places may still give every stripe.
  std::erase_if(lost, [this](const CopyId& id) {
    const Wound& wound = wounds_.at(id);
    return wound.due.any() && !wound.reads_whole.has_value();
  });
  return lost;
}

void Ledger::NoteTrialRead(const CopyId& extent, bool reads_whole) {
  if (const auto found = wounds_.find(extent); found != wounds_.end()) {
    found->second.reads_whole = reads_whole;
  }
}

std::vector<CopyId> Ledger::UnreadableExtents() const {
  std::vector<CopyId> unreadable;
  for (const auto& [id, wound] : wounds_) {
    if (wound.reads_whole.value_or(false)) continue;
    if (wound.lost.count() > cluster_.settings().code.m && catalog_.sealed().contains(id)) {
      unreadable.push_back(id);
    }
  }
  return unreadable;
}

std::vector<CopyId> Ledger::SuspectExtents() const {
  std::vector<CopyId> lost;
  for (const CopyId& id : UnreadableExtents()) {
    const std::optional<Extent> extent = catalog_.sealed().Find(id);
    const auto damage = damage_.find(id);
    const auto may_help = [&](const Holder& holder) {
      const Member* member = cluster_.view().Find(holder.node);
      if (member != nullptr && member->duty == Duty::kEvicted) return false;
      return damage == damage_.end() ||
             std::ranges::count(damage->second, holder, &Damage::holder) == 0;
    };
    if (std::ranges::count_if(extent->holders, may_help) < extent->code.k) lost.push_back(id);
  }
  return lost;
}

size_t Ledger::FailedRebuilds(const CopyId& extent) const {
  const auto found = wounds_.find(extent);
  return found == wounds_.end() ? 0 : found->second.failures;
}

void Ledger::NoteSurvey(NodeId node, Incarnation incarnation, std::vector<uint64_t> serials) {
  std::ranges::sort(serials);
  surveys_[node] = {incarnation, std::move(serials)};
  failing_since_.erase(node);
  const auto member = members_.find(node);
  if (member != members_.end() && member->second.incarnation == incarnation) {
    unsurveyed_.erase(node);
  }
}

void Ledger::NoteSilence(NodeId node) {
  const auto member = members_.find(node);
  if (member == members_.end() || member->second.condition > Condition::kDraining) return;
  if (unsurveyed_.insert(node).second) changed_.Notify();
}

bool Ledger::StartNarrowing(const CopyId& extent) {
  HARBOR_CHECK(!narrowing_);
  Reassess(extent);
  // One that lacks no block has a wound only while a rebuild runs.
  if (!wide_.contains(extent) || wounds_.contains(extent)) return false;
  narrowing_ = extent;
  return true;
}

void Ledger::EndNarrowing() { Reassess(*std::exchange(narrowing_, std::nullopt)); }

bool Ledger::ProposeMove(const CopyId& extent, size_t index, NodeId target) {
  if (wounds_.contains(extent) || wide_.contains(extent)) return false;
  moves_[extent] = {index, target};
  Reassess(extent);
  return moves_.contains(extent);
}

std::optional<size_t> Ledger::Worst() {
  while (!ready_.empty()) {
    // The catalog changes without notice, and the extent may be gone or fading by now.
    const Rank first = *ready_.begin();
    const CopyId& id = std::get<CopyId>(first);
    Reassess(id);
    if (!ready_.empty() && *ready_.begin() == first) return wounds_.at(id).lost.count();
  }
  return std::nullopt;
}

std::optional<Ledger::Job> Ledger::StartJob() {
  if (!Worst()) return std::nullopt;
  const CopyId id = std::get<CopyId>(*ready_.begin());
  Wound& wound = wounds_.at(id);
  // Two rebuilds of one extent could put two of its blocks on one node.
  HARBOR_CHECK(!wound.running && wound.due.any());
  Job job{catalog_.sealed().at(id), wound.lost, wound.due, wound.given_up, wound.failures > 0};
  if (auto move = moves_.extract(id)) job.move_to = move.mapped().second;
  wound.running = true;
  Reassess(id);
  return job;
}

void Ledger::EndJob(const CopyId& extent, bool succeeded) {
  if (const auto found = wounds_.find(extent); found != wounds_.end()) {
    Wound& wound = found->second;
    wound.running = false;
    if (!succeeded) {
      const int64_t factor = int64_t{1} << std::min(wound.failures++, kMaxRetryDoublings);
      wound.retry_at = Now() + factor * kFirstRetry;
      wound.failed_with = members_version_;
    }
  }
  Reassess(extent);
  changed_.Notify();
}

}  // namespace harbor
