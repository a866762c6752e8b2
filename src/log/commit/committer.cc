#include "log/commit/committer.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kMostParts = 256;
// As many ticks as this outlast a hedge.
constexpr size_t kMostUnderWay = 8;
// Behind a commit that is stuck, a write that has not left can still be refused for certain.
constexpr Duration kStuckCommit = 250ms;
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
  SendAhead();
  ready_.Notify();
  return waiting.done;
}

// Compressing costs about what it saves in sending and writing, and a backlog takes less disk.
Task<> Committer::Compress(Part& part) {
  part.chunk = co_await BlockingIf(part.run->entries.size() > kInlineBytes,
                                   [run = part.run] { return CompressedChunk(*run); });
  SendAhead();
  ready_.Notify();
}

Task<> Committer::AwaitIdle() {
  while (!idle()) {
    co_await moved_.Wait();
  }
}

bool Committer::GatherReady() {
  for (size_t i = parts_under_way_ + next_.parts; i < parts_.size() && parts_[i].ready(); ++i) {
    ++next_.parts;
    Part& part = parts_[i].part;
    if (!part.run) continue;
    next_.bytes += part.run->entries.size();
    next_.batch.push_back({std::move(*part.chunk), part.run});
  }
  return next_.parts > 0;
}

bool Committer::HasPlaceAhead() const {
  if (!under_way_.empty() && Now() >= under_way_.front().began_at + kStuckCommit) return false;
  const LandingPath* path = entries_.landing_path();
  return under_way_.size() < kMostUnderWay && path != nullptr && path->TakesBatchesAhead();
}

void Committer::OfferNext() {
  LandingPath* path = entries_.landing_path();
  if (path == nullptr || next_.batch.empty() || context_.closed()) return;
  next_.sent = path->Offer(next_.batch, bytes_under_way_);
}

void Committer::BeginNext() {
  for (size_t i = 0; i < next_.parts; ++i) {
    Part& part = parts_[parts_under_way_ + i].part;
    if (part.on_start && !context_.closed()) part.on_start();
    if (part.run) next_patched_bytes_ -= std::exchange(part.run, nullptr)->patched_bytes;
  }
  parts_under_way_ += next_.parts;
  bytes_under_way_ += next_.bytes;
  next_commit_bytes_ -= next_.bytes;
  last_commit_bytes_ = next_.bytes;
  next_.moment = proof_.NextMoment();
  next_.began_at = Now();
  under_way_.push_back(std::exchange(next_, {}));
  moved_.Notify();
}

// What the path declines waits for the others, and then shares a stripe with all that has come.
void Committer::SendAhead() {
  if (under_way_.empty() || !parts_.back().part.may_go_ahead) return;
  if (!HasPlaceAhead() || !GatherReady()) return;
  OfferNext();
  if (next_.sent) BeginNext();
}

Task<> Committer::Run() {
  for (Instant began = Instant::min();;) {
    while (!GatherReady()) {
      co_await ready_.Wait();
    }
    while (Now() < began + pace_ && next_commit_bytes_ < kUnpacedBytes && room() > 0) {
      co_await ready_.Wait(began + pace_);
    }
    began = Now();
    GatherReady();
    OfferNext();
    BeginNext();
    // Only a commit that has not begun is sure to take no effect.
    if (context_.closed()) EndFirst(Error(Fault::kNotOwner, "the log is moving"));
    while (!under_way_.empty()) {
      co_await FinishFirst();
      SendAhead();
    }
  }
}

Task<> Committer::FinishFirst() {
  Commit& first = under_way_.front();
  if (first.batch.empty()) co_return EndFirst(co_await Try(proof_.Prove()));
  const bool is_confirmed = first.sent && co_await first.sent->is_confirmed.Get();
  const bool has_landed = is_confirmed && entries_.landing_path()->Counts(first.sent->under);
  // A stripe takes the later batches too, which may be as late as this one.
  const size_t count = has_landed ? 1 : under_way_.size();
  std::vector<Unpacked> batch;
  for (size_t i = 0; i < count; ++i) {
    std::ranges::move(std::exchange(under_way_[i].batch, {}), std::back_inserter(batch));
  }
  const Position last = batch.back().run->last;
  if (has_landed) {
    HARBOR_CHECK(batch.front().run->first == entries_.last() + 1);
    entries_.Absorb(std::move(batch));
  } else {
    co_await entries_.Append(std::move(batch));
  }
  HARBOR_CHECK(entries_.last() >= last);
  for (size_t i = 0; i < count; ++i) {
    const Duration took = Now() - under_way_.front().began_at;
    // Committing at full width proves ownership too.
    if (on_commit) on_commit(under_way_.front().moment, took);
    commit_time_ += (std::min(took, kLongestCountedCommit) - commit_time_) / 8;
    EndFirst(Done{});
  }
}

void Committer::EndFirst(const Result<>& outcome) {
  const Commit& first = under_way_.front();
  for (size_t i = 0; i < first.parts; ++i) {
    parts_.front().done.Set(outcome);
    parts_.pop_front();
  }
  parts_under_way_ -= first.parts;
  bytes_under_way_ -= first.bytes;
  under_way_.pop_front();
  moved_.Notify();
}

}  // namespace harbor
