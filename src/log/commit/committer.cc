#include "log/commit/committer.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kMostParts = 256;
// Worth a commit whatever the pace.
constexpr size_t kUnpacedBytes = 512 * kKiB;
// A stall says nothing about the commits after it.
constexpr Duration kLongestCountedCommit = 40ms;

}  // namespace

Committer::Committer(LogContext& context, LogEntries& entries, OwnershipProof& proof, Mutex& turn,
                     size_t size_factor)
    : context_(context),
      entries_(entries),
      proof_(proof),
      turn_(turn),
      size_factor_(size_factor),
      scope_(context.CloseOnError()) {
  scope_.Spawn(Run());
}

size_t Committer::room() const {
  const size_t usual = context_.options.commit_bytes;
  const size_t limit = std::clamp(context_.TailBytes() / 2, usual, size_factor_ * usual);
  if (next_patched_bytes_ > std::min<uint64_t>(kFullCommitBytes, context_.PatchBytes())) return 0;
  return parts_.size() < kMostParts ? limit - std::min(limit, next_commit_bytes_) : 0;
}

Task<Committer::Place> Committer::Enter() {
  while (room() == 0) {
    co_await moved_.Wait();
  }
  if (!held_.expired() && !turn_.awaited()) co_return held_.lock();
  Mutex::Guard turn = co_await turn_.Lock();
  HARBOR_CHECK(idle());
  added_ = {};  // Whoever had the turn may have changed the log.
  const Place place = std::make_shared<const Mutex::Guard>(std::move(turn));
  held_ = place;
  co_return place;
}

Future<> Committer::Add(const Place& place, Part part) {
  HARBOR_CHECK(place && place == held_.lock());
  if (const RunPtr& run = part.run) {
    // Landed entries may have overtaken it.
    HARBOR_CHECK(run->first <= end().position + 1 && run->first > added_.position);
    HARBOR_CHECK(run->first_time_ms >= added_.time_ms);
    HARBOR_CHECK(!part.chunk || (part.chunk->first == run->first && part.chunk->last == run->last));
    added_ = {run->last, run->last_time_ms};
    next_commit_bytes_ += run->entries.size();
    next_patched_bytes_ += run->patched_bytes;
  }
  if (part.run && !part.chunk && part.run->entries.size() < kTinyBytes) {
    part.chunk = PlainChunk(*part.run);
  }
  Waiting& waiting = parts_.emplace_back(std::move(part));
  if (!waiting.ready()) scope_.Spawn(Compress(waiting.part));
  ready_.Notify();
  return waiting.done;
}

// Compressing costs about what it saves in sending and writing, and a backlog takes less disk.
Task<> Committer::Compress(Part& part) {
  part.chunk = co_await BlockingIf(part.run->entries.size() > kInlineBytes,
                                   [run = part.run] { return CompressedChunk(*run); });
  ready_.Notify();
}

Task<> Committer::AwaitIdle() {
  while (!idle()) {
    co_await moved_.Wait();
  }
}

Task<> Committer::Run() {
  for (Instant began = Instant::min();;) {
    while (parts_.empty() || !parts_.front().ready()) {
      co_await ready_.Wait();
    }
    while (Now() < began + pace_ && next_commit_bytes_ < kUnpacedBytes && room() > 0) {
      co_await ready_.Wait(began + pace_);
    }
    began = Now();
    co_await CommitReady();
  }
}

Task<> Committer::CommitReady() {
  std::vector<Chunk> chunks;
  std::vector<RunPtr> runs;
  size_t count = 0;
  last_commit_bytes_ = 0;
  for (; count < parts_.size() && parts_[count].ready(); ++count) {
    Part& part = parts_[count].part;
    if (part.on_start && !context_.closed()) part.on_start();
    if (!part.run) continue;
    last_commit_bytes_ += part.run->entries.size();
    next_patched_bytes_ -= part.run->patched_bytes;
    chunks.push_back(std::move(*part.chunk));
    runs.push_back(std::move(part.run));
  }
  next_commit_bytes_ -= last_commit_bytes_;
  moved_.Notify();

  Result<> outcome = Done{};
  if (context_.closed()) {
    outcome = Error(Fault::kNotOwner, "the log is moving");
  } else if (runs.empty()) {
    outcome = co_await Try(proof_.Prove());
  } else {
    const Instant start = Now();
    const Position last = runs.back()->last;
    const uint64_t began = proof_.NextMoment();
    // Committing at full width proves ownership too.
    co_await entries_.Append(std::move(chunks), std::move(runs));
    HARBOR_CHECK(entries_.last() >= last);
    if (on_commit) on_commit(began, Now() - start);
    commit_time_ += (std::min(Now() - start, kLongestCountedCommit) - commit_time_) / 8;
  }
  for (; count > 0; --count) {
    parts_.front().done.Set(outcome);
    parts_.pop_front();
  }
  moved_.Notify();
}

}  // namespace harbor
