#include "log/commit/warm_tails.h"

namespace harbor {

Task<Position> WarmTails::Add(WarmEntries entries) {
  const auto turn = co_await adding_.Lock();
  const std::pair start(entries.epoch, entries.flushed);
  Tail tail;
  if (const auto found = tails_.find(entries.log); found != tails_.end()) {
    const std::pair held(found->second.epoch, found->second.flushed);
    if (start < held) co_return 0;
    if (start == held) tail = std::move(found->second);
    tails_.erase(found);
  }
  if (!tail.buffer) {
    tail = {entries.epoch, entries.flushed, entries.flushed, {}, {}, engines_.NewWarmBuffer()};
  }
  if (!tail.buffer) co_return 0;

  std::erase_if(entries.chunks, [&](const Chunk& chunk) { return chunk.last <= tail.last; });
  if (!entries.chunks.empty() && entries.chunks.front().first <= tail.last + 1) {
    std::vector<RunPtr> runs = co_await RunsOf(std::move(entries.chunks));
    runs.front() = Slice(runs.front(), tail.last + 1, runs.front()->last);
    tail.last = runs.back()->last;
    tail.last_term = entries.last_term;
    if (!co_await tail.buffer->Apply(std::move(runs))) co_return 0;
  }
  const Position next = tail.last + 1;
  tail.fed_at = Now();
  tails_[entries.log] = std::move(tail);
  if (scope_.size() == 0) scope_.Spawn(DropLapsed());
  co_return next;
}

Position WarmTails::NextAfter(LogId log) const {
  const auto found = tails_.find(log);
  return found != tails_.end() ? found->second.last + 1 : 0;
}

Task<std::unique_ptr<WarmBuffer>> WarmTails::Take(Found found) {
  const auto turn = co_await adding_.Lock();
  const auto held = tails_.extract(found.log);
  if (held.empty()) co_return nullptr;
  Tail& tail = held.mapped();
  // An owner in between may have emptied the log, and had it filled with filtered entries.
  const bool is_next_owner = Raw(found.epoch) == Raw(tail.epoch) + 1;
  const bool fits = is_next_owner && tail.flushed == found.flushed && tail.flushed < tail.last &&
                    tail.last <= found.last && found.history.Has(tail.last, tail.last_term);
  co_return fits ? std::move(tail.buffer) : nullptr;
}

Task<> WarmTails::DropLapsed() {
  while (!tails_.empty()) {
    co_await Sleep(kLapse / 4);
    std::erase_if(tails_, [](const auto& one) { return Now() >= one.second.fed_at + kLapse; });
  }
}

}  // namespace harbor
