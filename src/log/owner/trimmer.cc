#include "log/owner/trimmer.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/placement.h"
#include "log/format/step_back.h"
#include "log/owner/way_back.h"
#include "log/takeover/takeover.h"

namespace harbor {
namespace {

constexpr Duration kTidyInterval = 1s;
// How long a requested checkpoint waits for peers, and a standby's other logs, to pass it.
constexpr Duration kPeerWait = 3s;
// Between tries to free space in a log that has only had heartbeats since the last.
constexpr Duration kLongestRest = 10min;
// The time through which all logs are complete is published twice in this, and lags by less.
constexpr Duration kLongLead = 25s;
constexpr Duration kRestAfterVainWait = 10min;

}  // namespace

Trimmer::Trimmer(LogContext& context, Directory& directory, LogWriter* writer, LogEntries& entries,
                 Applier& applier, DirectoryCatalog& catalog, const Watermarks& watermarks)
    : context_(context),
      directory_(directory),
      writer_(writer),
      entries_(entries),
      applier_(applier),
      catalog_(catalog),
      watermarks_(watermarks),
      scope_(context.CloseOnError()) {
  if (!context.writable()) return;
  scope_.Spawn(Run());
  scope_.Spawn(FlushNowAndThen());
  // Rewriting borrowed tables would only take more.
  if (!IsBranchLog(context.claim.log())) scope_.Spawn(FreeSpaceWhileFull());
}

Position Trimmer::LowestWatermark() const {
  Position lowest = entries_.last();
  for (const Peer& peer : directory_.state().settings.peers) {
    lowest = std::min(lowest, watermarks_.NeedsNoneThrough(peer.name));
  }
  return lowest;
}

Task<> Trimmer::Run() {
  while (true) {
    co_await Sleep(kTidyInterval);
    NoteEnd();
    entries_.Forget(std::min(LowestWatermark(), applier_.applied()));
    const auto turn = co_await turn_.Lock();
    if (IsWhole(directory_.state(), entries_.last())) co_await Tidy();
  }
}

WallMs Trimmer::SteadyTimeOf(Applied point) const {
  return point.time_ms - directory_.state().history.TimesAt(point.position).lead_ms;
}

void Trimmer::NoteEnd() {
  ends_.emplace_back(Now(), SteadyTimeOf(entries_.end()));
  while (ends_.size() > 1 && ends_[1].first + kStuckCut <= Now()) {
    ends_.pop_front();
  }
}

Duration Trimmer::AgeOf(const Checkpoint& checkpoint) const {
  return AgeOfStamp(checkpoint.taken_ms, context_.cluster.clock().Steady(), started_at_);
}

// A full standby gives up its way back to one moment only to let a waiting source go on, since
// otherwise it could never take the entries that move that moment.
Trimmer::Keep Trimmer::WhatToKeep() {
  const WallMs complete_ms = context_.cluster.view().complete_ms;
  RoomFacts facts = RoomOf(context_.cluster.view());
  const bool has_moved = std::exchange(complete_ms_, complete_ms) != complete_ms;
  if (has_moved || !facts.is_full) stuck_since_ = Now();
  if (facts.is_full && LastingRoomOf(context_.cluster.view()).is_full) {
    facts.holds_up_source =
        HoldsUpSource({.stuck_since = stuck_since_,
                       .batch_offered_at = batch_offered_at_,
                       .cut_is_at_end = complete_ms == SteadyTimeOf(entries_.end()),
                       .trims_make_room = WouldTrimsMakeRoom()},
                      Now());
  }
  const GiveWay step = WhatGivesWay(facts);
  if (step >= GiveWay::kWayBack) return Keep::kForPeers;
  return step >= GiveWay::kAllThatIsSpare ? Keep::kForPromotion : Keep::kForRetention;
}

// This log stands for all. This node's disk stands for the full ones, which may lack their whole
// reserve if it is not one.
bool Trimmer::WouldTrimsMakeRoom() const {
  const View& view = context_.cluster.view();
  const uint64_t reserve = context_.node->disk_reserve();
  const uint64_t free = context_.node->disk_free();
  const Code code = view.settings.code;
  const uint64_t bytes = BytesOfWayBack(directory_.state(), applier_.flushed()) * view.log_count();
  const uint64_t freed = bytes * code.width() / code.k / view.members.size();
  return freed > (free <= reserve ? reserve - free : reserve);
}

bool Trimmer::MustAwaitOtherLogs() {
  const View& view = context_.cluster.view();
  // That time is seconds old, and since then even the slowest log may have gained minutes.
  const bool leads = view.complete_ms != 0 && !ends_.empty() &&
                     1ms * (ends_.front().second - view.complete_ms) > kLongLead;
  if (!leads || Now() < may_wait_at_ || !MustGiveWay(view, GiveWay::kOldestHistory) ||
      !history_.IsSpent()) {
    wait_.reset();
    return false;
  }
  if (wait_ && Now() < wait_->since + kLongLead) return true;
  if (wait_ && 1ms * (view.complete_ms - wait_->complete_ms) <= Now() - wait_->since) {
    may_wait_at_ = Now() + kRestAfterVainWait;
    return false;
  }
  wait_ = Wait{Now(), view.complete_ms};
  return true;
}

Task<> Trimmer::Tidy() {
  co_await Trim(WhatToKeep());
  co_await history_.Tidy();
  const auto& checkpoints = directory_.state().checkpoints;
  const Duration age = AgeOf(checkpoints.back());
  const bool due =
      checkpoints.size() == 1 || (checkpoints.size() < DirectoryState::kMaxCheckpoints &&
                                  2 * age >= context_.options.retention &&
                                  checkpoints.back().high.position <= LowestWatermark());
  // On full disks, an operator's flush may be waiting for the room that this would free.
  const bool leaves_to_operator = flushing_.locked() && HasRoom(context_.cluster);
  if (due && !leaves_to_operator && FilesMovedOn()) co_await TakeCheckpoint();
  catalog_.ExpectTrimThrough(std::min(LowestWatermark(), checkpoints.back().low));
}

// Entries that are only in memory can be neither trimmed nor quickly replayed.
Task<> Trimmer::FlushNowAndThen() {
  Instant last_flush = Now();
  Position flushed = 0;
  while (true) {
    co_await Sleep(kTidyInterval);
    if (std::exchange(flushed, applier_.flushed()) != applier_.flushed()) last_flush = Now();
    if (flushed >= entries_.last() || Now() - last_flush < context_.options.flush_interval)
      continue;
    co_await context_.node->quiet_flushes.AwaitTurn();
    const Instant began = Now();
    const auto done = co_await Try(applier_.Flush());
    context_.node->quiet_flushes.NoteFlushTook(Now() - began);
    if (done.ok()) last_flush = Now();
  }
}

Task<> Trimmer::FreeSpaceWhileFull() {
  Position tried_at = 0;
  Instant rest_until{};
  Duration rest{};
  while (true) {
    const Position last = entries_.last();
    co_await Sleep(kTidyInterval);
    if (HasRoom(context_.cluster)) context_.deletes.GiveBack(context_.deletes.taken());
    // What a peer lacks stays, with the tables beneath it, so a try would only use up the reserve.
    if (HasRoom(context_.cluster) || LowestWatermark() < last) continue;
    if (!IsWhole(directory_.state(), entries_.last())) continue;
    // The same goes for a floor, which would keep the replaced tables too.
    const DirectoryState& state = directory_.state();
    if (state.settings.KeptHistory().floor_ms > 0 && !state.past.stretches.empty()) continue;
    // Heartbeats count too, though less and less often, since keys expire by their times.
    const bool changed = entries_.last_change() > tried_at;
    if (!changed && Now() < rest_until) continue;
    tried_at = entries_.last();
    const uint64_t deletes = context_.deletes.taken();
    co_await FreeSpace();
    context_.deletes.GiveBack(deletes);
    rest = changed ? kTidyInterval : std::min(2 * rest + kTidyInterval, kLongestRest);
    rest_until = Now() + rest;
  }
}

Task<> Trimmer::FreeSpace() {
  co_await writer_->Seal();
  if (!(co_await Try(applier_.Flush())).ok()) co_return;
  // Time for Tidy to checkpoint and then trim, which is often enough and costs far less.
  co_await Sleep(3 * kTidyInterval);
  // Until then a checkpoint would keep all that is rewritten, and the reserve would go.
  while (!HasRoom(context_.cluster) && WouldTrimsMakeRoom()) {
    co_await Sleep(kTidyInterval);
  }
  if (HasRoom(context_.cluster) || (co_await Try(applier_.Reclaim())).ok()) co_return;
  // The closed engine leaves half-written tables.
  co_await Sleep(kTidyInterval);
  std::ignore = co_await Try(context_.repair().CollectGarbage());
}

bool Trimmer::FilesMovedOn() const {
  const DirectoryState& state = directory_.state();
  const Checkpoint& newest = state.checkpoints.back();
  const auto came_or_went = [&state](const auto& difference) {
    return difference.second.has_value() != state.files.contains(difference.first);
  };
  return applier_.flushed() > newest.low || std::ranges::any_of(newest.differences, came_or_went);
}

Task<> Trimmer::TakeCheckpoint() {
  // Files never go back, and any that the edit will see were made from entries committed by now.
  const Position low = std::max(applier_.flushed(), directory_.state().checkpoints.back().low);
  const WallMs now_ms = context_.cluster.clock().Steady();
  co_await directory_.Commit({.checkpoint = Checkpoint{low, entries_.end(), now_ms}}).Get();
  // If a stream loses data, the log goes back to a checkpoint that its own extents reach.
  co_await entries_.Store();
}

bool Trimmer::PrecedesCut(const Checkpoint& checkpoint) const {
  const DirectoryState& state = directory_.state();
  if (!state.settings.role.Is<roles::Standby>()) return true;
  const View& view = context_.cluster.view();
  const Position position = checkpoint.high.position;
  if (const size_t log = Raw(context_.claim.log()); log < view.complete_spans.size()) {
    if (position >= view.complete_spans[log].last) return false;
    if (position < view.complete_spans[log].first) return true;
  } else if (LastBreakIn(state.history, state.checkpoints.front().high.position, position) != 0) {
    return false;
  }
  return SteadyTimeOf(checkpoint.high) < view.complete_ms;
}

Task<> Trimmer::Trim(Keep keep) {
  const DirectoryState& state = directory_.state();
  // It takes no entries, and an operator may be about to take it back to what it holds now.
  if (state.settings.IsFrozen()) co_return;
  const auto may_be_oldest = [&](const Checkpoint& checkpoint) {
    if (checkpoint.high.position > LowestWatermark()) return false;
    if (keep >= Keep::kForPromotion && !PrecedesCut(checkpoint)) return false;
    return keep < Keep::kForRetention || AgeOf(checkpoint) >= context_.options.retention;
  };
  uint32_t drop = state.checkpoints.size() - 1;
  while (drop > 0 && !may_be_oldest(state.checkpoints[drop])) {
    --drop;
  }
  const Position through = std::min(state.checkpoints[drop].low, LowestWatermark());
  const bool frees_log = !state.segments.empty() && state.segments.front().last <= through;
  if (drop == 0 && !frees_log) co_return;
  const Edit::Trim trim{state.settings.version, drop, through, history_.WhatToRemember()};
  co_await directory_.Commit({.trim = trim}).Get();
}

Task<> Trimmer::CheckpointNow() {
  context_.RequireWritable();
  if (!IsWhole(directory_.state(), entries_.last()))
    Fail(Fault::kRefused, "the log is being seeded");
  const auto flushing = co_await flushing_.Lock();
  co_await writer_->Seal();
  co_await applier_.Flush();
  // Otherwise the checkpoint would keep tables that a compaction is about to replace.
  co_await applier_.Settle();
  const auto turn = co_await turn_.Lock();
  if (!IsWhole(directory_.state(), entries_.last())) Fail(Fault::kRefused, "a seed has just begun");
  co_await TakeCheckpoint();
  co_await AwaitPassingOfNewestCheckpoint();
  co_await Trim(Keep::kForPromotion);
  co_await history_.Tidy();
}

Task<> Trimmer::AwaitPassingOfNewestCheckpoint() const {
  const auto newest = [this]() -> const Checkpoint& {
    return directory_.state().checkpoints.back();
  };
  const View& view = context_.cluster.view();
  Instant moved_at = Now();
  while (newest().high.position > LowestWatermark() || !PrecedesCut(newest())) {
    const bool awaits_cut = !PrecedesCut(newest());
    // If its source goes on, the cut follows, though a busy etcd may take seconds to say so.
    const bool cut_follows = awaits_cut && entries_.last() > newest().high.position;
    if (Now() >= moved_at + (cut_follows ? kStuckCut : kPeerWait)) co_return;
    const WallMs complete_ms = view.complete_ms;
    co_await Sleep(20ms);
    // Other logs that lag but are catching up will pass it.
    if (awaits_cut && view.complete_ms > complete_ms) moved_at = Now();
  }
}

}  // namespace harbor
