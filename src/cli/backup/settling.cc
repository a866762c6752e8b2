#include "cli/backup/settling.h"

#include <ranges>

#include "log/format/step_back.h"

namespace harbor {
namespace {

bool FollowOneClock(const Term& one, const Term& other) {
  return ShareSteadyTime(one, other) && one.ruler == other.ruler &&
         std::abs(one.date_lead_ms - other.date_lead_ms) < Chain::kMarginMs;
}

}  // namespace

void Settling::Note(LogId log, LogPoint base, const Term& term, WallMs first_ms, WallMs last_ms) {
  Tail& tail = tails_[log];
  if (tail.base != base || tail.term.id != term.id) tail = {base, term, first_ms};
  tail.end_ms = std::max(tail.end_ms, last_ms);
}

void Settling::Begin() {
  for (auto& [log, tail] : tails_) {
    tail.since_ms = tail.end_ms;
  }
}

std::vector<LogId> Settling::Behind(const std::map<LogId, LogPoint>& bases, Duration later) const {
  const auto has_tail = [&](LogId log) {
    return tails_.contains(log) && tails_.at(log).base == bases.at(log);
  };
  std::vector<LogId> logs;
  std::ranges::copy(std::views::keys(bases), std::back_inserter(logs));
  WallMs goal_ms = INT64_MIN;
  const Term* clock = nullptr;
  for (const LogId log : logs) {
    if (!has_tail(log)) continue;
    const Tail& tail = tails_.at(log);
    if (clock == nullptr) clock = &tail.term;
    if (!FollowOneClock(*clock, tail.term)) return logs;
    goal_ms =
        std::max(goal_ms, tail.term.DateOf(tail.since_ms) + later / 1ms + 2 * Chain::kMarginMs);
  }
  std::erase_if(logs, [&](LogId log) {
    return has_tail(log) && tails_.at(log).term.DateOf(tails_.at(log).end_ms) >= goal_ms;
  });
  return logs;
}

}  // namespace harbor
