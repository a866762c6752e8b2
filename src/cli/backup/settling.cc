#include "cli/backup/settling.h"

#include "log/format/step_back.h"

namespace harbor {
namespace {

bool FollowOneClock(const Term& one, const Term& other) {
  return ShareSteadyTime(one, other) && one.ruler == other.ruler &&
         std::abs(one.date_lead_ms - other.date_lead_ms) < Chain::kMarginMs;
}

}  // namespace

void Settling::Note(LogId log, const Term& term, WallMs first_ms, WallMs last_ms) {
  Tail& tail = tails_[log];
  if (tail.term.id != term.id) tail = {term, first_ms};
  tail.end_ms = std::max(tail.end_ms, last_ms);
}

void Settling::Begin() {
  for (auto& [log, tail] : tails_) {
    tail.since_ms = tail.end_ms;
  }
}

std::vector<LogId> Settling::Behind(std::vector<LogId> logs, Duration later) const {
  WallMs goal_ms = INT64_MIN;
  const Term* clock = nullptr;
  for (const LogId log : logs) {
    if (!tails_.contains(log)) continue;
    const Tail& tail = tails_.at(log);
    if (clock == nullptr) clock = &tail.term;
    if (!FollowOneClock(*clock, tail.term)) return logs;
    goal_ms =
        std::max(goal_ms, tail.term.DateOf(tail.since_ms) + later / 1ms + 2 * Chain::kMarginMs);
  }
  std::erase_if(logs, [&](LogId log) {
    return tails_.contains(log) && tails_.at(log).term.DateOf(tails_.at(log).end_ms) >= goal_ms;
  });
  return logs;
}

}  // namespace harbor
