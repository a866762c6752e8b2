#include "mirror/catch_up.h"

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

bool NeedsGoal(const OpenLog& open_log, const Added<CatchUpGoal>& goal, bool wants_any) {
  const DirectoryState& state = open_log.state();
  const Settings& own = state.settings;
  if (!goal || !(wants_any || IsNewGoal(goal, state.catch_up, open_log.entries.last())))
    return false;
  return own.TakesEntries() && own.followed == goal->since.reign &&
         own.level >= FormatLevel::kSafeguards;
}

}  // namespace harbor
