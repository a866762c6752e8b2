#include "storage/repair/scrub_round.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr Duration kLongestTick = 10s;
constexpr Duration kSurveyPoll = 20ms;
// Finding whose turn comes next walks the whole catalog.
constexpr int64_t kWalksPerPeriod = 256;

// From 0 to 1. Steps of the golden ratio spread any run of serials evenly.
double PhaseOf(const CopyId& id) {
  const uint64_t start = Mix(Mix(Raw(id.log)) ^ Raw(id.epoch)) >> 40;
  return std::fmod(static_cast<double>(start + id.serial) * std::numbers::phi, 1);
}

}  // namespace

ScrubRound::ScrubRound(Cluster& cluster, Catalog& catalog, Ledger& ledger, Scrubber& scrubber,
                       Duration period)
    : cluster_(cluster),
      catalog_(catalog),
      ledger_(ledger),
      scrubber_(scrubber),
      period_ms_(period / 1ms),
      tick_(std::min(kLongestTick, period / 10)) {
  if (period_ms_ > 0) scope_.Spawn(Run());
}

Task<> ScrubRound::Run() {
  co_await Sleep(0s);  // The catalog's owner may still be under construction.
  ClusterClock& clock = cluster_.clock();
  while (!clock.agreed()) {
    co_await Sleep(tick_);
  }
  // Until then the first turn would be left unfinished, and be the next owner's first again.
  for (const Instant give_up = Now() + tick_; !ledger_.unsurveyed().empty() && Now() < give_up;) {
    co_await Sleep(kSurveyPoll);
  }
  through_ms_ = catalog_.scrubbed_through() != 0 ? catalog_.scrubbed_through() : clock.Steady();
  while (true) {
    const WallMs now_ms = clock.Steady();
    through_ms_ = std::clamp(through_ms_, now_ms - period_ms_, now_ms);
    const WallMs end_ms = std::max(now_ms, through_ms_ + period_ms_ / kWalksPerPeriod);
    for (const auto& [turn_ms, id] : co_await TurnsUntil(end_ms)) {
      co_await WaitUntil(turn_ms);
      co_await TakeTurn(id, turn_ms);
    }
    through_ms_ = end_ms;
    co_await WaitUntil(end_ms + tick_ / 1ms);
  }
}

Task<std::set<std::pair<WallMs, CopyId>>> ScrubRound::TurnsUntil(WallMs end_ms) {
  std::set<std::pair<WallMs, CopyId>> turns;
  const auto visit = [&](const Extent& extent) {
    const auto phase_ms = static_cast<int64_t>(PhaseOf(extent.id) * period_ms_);
    const WallMs last_turn_ms = end_ms - (end_ms + period_ms_ - phase_ms) % period_ms_;
    if (last_turn_ms > through_ms_) turns.emplace(last_turn_ms, extent.id);
  };
  std::ranges::for_each(catalog_.open(), visit);
  co_await VisitSealed(catalog_, visit);
  co_return turns;
}

Task<> ScrubRound::TakeTurn(CopyId id, WallMs turn_ms) {
  if (const std::optional<Extent> extent = ledger_.Find(id)) {
    std::vector<Holder> unchecked = co_await CheckThoseFit(*extent, extent->holders);
    if (!unchecked.empty() || WouldForgetDamage(id)) {
      unfinished_[id] = {turn_ms, std::move(unchecked)};
    }
  }
  through_ms_ = turn_ms;
  has_moved_on_ = true;
  co_await RecordPlace();
}

Task<> ScrubRound::WaitUntil(WallMs steady_ms) {
  while (cluster_.clock().Steady() < steady_ms) {
    co_await Sleep(tick_);
    co_await CheckAgain();
    co_await RecordPlace();
  }
}

Task<> ScrubRound::CheckAgain() {
  for (auto& [id, left] : unfinished_) {
    const std::optional<Extent> extent = ledger_.Find(id);
    std::erase_if(left.unchecked, [&](const Holder& holder) {
      return !extent || std::ranges::count(extent->holders, holder) == 0;
    });
    if (!left.unchecked.empty()) left.unchecked = co_await CheckThoseFit(*extent, left.unchecked);
  }
  const auto finished = [this](const auto& entry) {
    return entry.second.unchecked.empty() && !WouldForgetDamage(entry.first);
  };
  if (std::erase_if(unfinished_, finished) > 0) has_moved_on_ = true;
}

// Yields the holders left unchecked. One that hangs must not hold up the round for each of its
// copies, so those that are failing are not asked.
Task<std::vector<Holder>> ScrubRound::CheckThoseFit(Extent extent, std::vector<Holder> holders) {
  std::vector<Holder> fit;
  std::vector<Holder> unchecked;
  for (const Holder& holder : holders) {
    const bool failing = !cluster_.Healthy(holder.node) || ledger_.DiskFails(holder.node) ||
                         ledger_.unsurveyed().contains(holder.node);
    (failing ? unchecked : fit).push_back(holder);
  }
  Scrubber::Findings unused;
  for (const Holder& holder : co_await scrubber_.Check(std::move(extent), fit, unused)) {
    unchecked.push_back(holder);
  }
  co_return unchecked;
}

// Damage that repair has given up on is left to its note, once that is committed.
bool ScrubRound::WouldForgetDamage(const CopyId& id) const {
  return scrubber_.AwaitsRepair(id) ||
         (ledger_.IsCorrupt(id) && !std::ranges::binary_search(catalog_.noted_damage(), id));
}

// What is unfinished goes with this owner, so the next must take those turns again.
Task<> ScrubRound::RecordPlace() {
  if (Now() < next_record_at_ || !std::exchange(has_moved_on_, false)) co_return;
  WallMs through_ms = through_ms_;
  for (const auto& [id, left] : unfinished_) {
    through_ms = std::min(through_ms, left.turn_ms - 1);
  }
  if (through_ms == catalog_.scrubbed_through()) co_return;
  next_record_at_ = Now() + tick_;
  // If it fails, the log is closing.
  std::ignore = co_await Try(catalog_.RecordScrub(through_ms));
}

}  // namespace harbor
