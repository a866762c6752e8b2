#include "mirror/sites/catch_up.h"

#include <algorithm>

namespace harbor {

Added<CatchUpGoal> GoalFor(const OpenLog& open_log, const Peer& peer, Position end) {
  const DirectoryState& state = open_log.state();
  if (!Reigns(state.settings) || !state.settings.awaited) return {};
  const AwaitedPeers::Entry* entry = state.settings.awaited->Find(peer.name, peer.id);
  if (entry == nullptr || !entry->since) return {};
  return CatchUpGoal{*entry->since, {end, state.history.IdAt(end)}};
}

bool IsNewGoal(const Added<CatchUpGoal>& goal, const Added<CatchUpGoal>& stored, Position last) {
  if (!goal || (stored && !goal->since.IsAfter(stored->since))) return false;
  // Nothing was ever confirmed without such a peer, so it lacks nothing unless it was emptied.
  return goal->since.version != 0 || (last == 0 && goal->end.position > 0);
}

bool IsRefilling(const OpenLog& open_log) {
  const DirectoryState& state = open_log.state();
  if (!state.accepted_end || !state.settings.TakesEntries()) return false;
  const Position goal = state.catch_up ? state.catch_up->end.position : 0;
  return goal <= *state.accepted_end || goal > open_log.entries.last();
}

Added<CatchUpGoal> GoalToMeet(const OpenLog& open_log) {
  const DirectoryState& state = open_log.state();
  const Settings& own = state.settings;
  if (!IsRefilling(open_log) || !own.awaited) return state.catch_up;
  const auto is_another = [&own](const AwaitedPeers::Entry& peer) {
    return peer.since && peer.name != own.name;
  };
  const bool has_goal = state.catch_up && state.catch_up->end.position >= *state.accepted_end;
  if (has_goal || std::ranges::none_of(own.awaited->peers, is_another)) return state.catch_up;
  return CatchUpGoal{{own.followed}, {UINT64_MAX}};
}

Added<CatchUpGoal> GoalUnderOldSource(const OpenLog& open_log, const Batch& batch) {
  if (batch.level >= std::min(open_log.state().settings.level, FormatLevel::kSafeguards)) return {};
  const Added<CatchUpGoal>& stored = open_log.state().catch_up;
  const Ruling always{batch.reign};
  if (stored && stored->since.IsAfter(always)) return {};
  const CatchUpGoal goal{always, {UINT64_MAX}};
  const bool is_stored = stored && stored->since == always && stored->end.position == UINT64_MAX;
  return is_stored ? Added<CatchUpGoal>{} : Added<CatchUpGoal>{goal};
}

bool NeedsGoal(const OpenLog& open_log, const Added<CatchUpGoal>& goal, bool wants_any) {
  const DirectoryState& state = open_log.state();
  const Settings& own = state.settings;
  if (!goal || !(wants_any || IsNewGoal(goal, state.catch_up, open_log.entries.last())))
    return false;
  return own.TakesEntries() && own.followed == goal->since.reign;
}

}  // namespace harbor
