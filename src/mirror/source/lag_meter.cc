#include "mirror/source/lag_meter.h"

#include <algorithm>

#include "core/runtime/ticks.h"

namespace harbor {
namespace {

// A peer that stays silent for this long may lack all that is kept for it.
constexpr Duration kFirstAnswerWait = 2s;
constexpr Duration kStuckInterval = 500ms;

}  // namespace

LagMeter::LagMeter(OpenLog& open_log, std::string peer)
    : open_log_(open_log), peer_(std::move(peer)) {
  scope_.Spawn(ReadTimeOnceStuck());
}

Position LagMeter::Oldest() const {
  const Position first = open_log_.entries.first();
  if (const auto known = open_log_.watermarks().Of(peer_)) {
    return std::max(*known + 1, first);
  }
  const DirectoryState& state = open_log_.state();
  if (state.origin.name != peer_) return first;
  // The former source holds what it sent, so it lacks only what was written here since.
  const std::vector<Term>& terms = state.history.terms;
  const auto received =
      std::find_if(terms.rbegin(), terms.rend(), [](auto& term) { return !term.tags.empty(); });
  return received == terms.rbegin() ? first : std::max(first, received.base()->first);
}

void LagMeter::Note(Position position, WallMs not_before_ms) const {
  if (oldest_.position != position) oldest_ = {position, open_log_.entries.TimeOf(position)};
  oldest_.time_ms = std::max(oldest_.time_ms, not_before_ms);
}

std::optional<int64_t> LagMeter::LagMs(WallMs not_before_ms) const {
  const bool answered = open_log_.watermarks().Of(peer_).has_value();
  if (!answered && Now() - started_at_ < kFirstAnswerWait) return {};
  // A deposed log has forgotten its watermarks, and its first entry says nothing of the fork.
  if (!answered && open_log_.state().settings.IsFrozen()) return {};
  const Position oldest = Oldest();
  if (oldest > open_log_.entries.last()) return 0;
  Note(oldest, not_before_ms);
  return std::max<int64_t>(open_log_.executor.clock().AgeMs(oldest_.time_ms), 1);
}

// Of an entry that is not in memory the log knows only when its extent began, perhaps days before.
Task<> LagMeter::ReadTimeOnceStuck() {
  Position read = 0;
  while (true) {
    const Position oldest = Oldest();
    co_await SleepUntil(NextTick(kStuckInterval));
    if (Oldest() != oldest || oldest == read || oldest > open_log_.entries.last()) continue;
    read = oldest;
    auto runs = co_await Try(open_log_.entries.Read(oldest, 1, Priority::kRepair));
    if (runs.ok() && !runs->empty() && Oldest() == oldest)
      Note(oldest, runs->front()->first_time_ms);
  }
}

}  // namespace harbor
