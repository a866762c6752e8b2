#include "mirror/source/backlog_reader.h"

#include <algorithm>

namespace harbor {
namespace {

// It holds two, which take about half as much as the log's recent entries.
constexpr size_t kLotsInTail = 4;

}  // namespace

// A large run may be held only during its turn.
bool BacklogReader::IsBacklog(Position position) const {
  return position >= entries_.first() && position <= entries_.last() &&
         !entries_.HasInMemory(position) && !entries_.SeemsLargeAt(position);
}

Task<std::vector<RunPtr>> BacklogReader::Read(Position from, size_t byte_limit) {
  DropBefore(from);
  if (lot_.empty() && next_lot_ && IsBacklog(from)) {
    auto loaded = co_await next_lot_->Next();
    next_lot_.reset();
    // It may have failed long ago, so it is tried again below.
    if (loaded->result.ok()) lot_ = std::move(*loaded->result);
    DropBefore(from);
  }
  if (lot_.empty()) {
    next_lot_.reset();
    if (!IsBacklog(from)) co_return co_await entries_.Read(from, byte_limit, Priority::kRead);
    lot_ = co_await Load(from, byte_limit);
  }
  HARBOR_CHECK(lot_.front().run->first <= from && from <= lot_.front().run->last);
  std::vector<RunPtr> runs;
  for (size_t bytes = 0; runs.size() < lot_.size() && bytes < byte_limit;) {
    bytes += runs.emplace_back(lot_[runs.size()].run)->entries.size();
  }
  runs.front() = Slice(runs.front(), from, runs.front()->last);
  co_return runs;
}

Frames BacklogReader::FramesOf(const RunPtr& run) const {
  const auto found = std::ranges::find(lot_, run, &Framed::run);
  return found != lot_.end() ? found->frames : entries_.FramesOf(run);
}

void BacklogReader::Advance(Position next) {
  if (lot_.empty()) return;
  const Run& last = *lot_.back().run;
  const Position after = std::max(next, last.last + 1);
  // A lot is at least one run, and a node may have many logs.
  const bool fits = last.entries.size() <= context_.TailBytes() / kLotsInTail;
  DropBefore(next);
  if (!next_lot_ && fits && IsBacklog(after)) next_lot_.emplace().Add(0, Load(after, 1));
}

void BacklogReader::DropBefore(Position next) {
  while (!lot_.empty() && lot_.front().run->last < next) {
    lot_.pop_front();
  }
}

Task<BacklogReader::Lot> BacklogReader::Load(Position from, size_t least_bytes) {
  const size_t bytes = std::max(least_bytes, context_.TailBytes() / kLotsInTail);
  std::vector<Chunk> chunks = co_await entries_.ReadStored(from, bytes, Priority::kRead);
  Lot lot;
  for (const Chunk& chunk : chunks) {
    lot.push_back({nullptr, chunk.compressed ? std::make_shared<Bytes>(chunk.bytes) : nullptr});
  }
  std::vector<RunPtr> runs = co_await RunsOf(std::move(chunks));
  for (size_t i = 0; i < runs.size(); ++i) {
    lot[i].run = std::move(runs[i]);
  }
  co_return lot;
}

}  // namespace harbor
