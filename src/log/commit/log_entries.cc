#include "log/commit/log_entries.h"

#include <algorithm>

#include "log/commit/node_tick.h"

namespace harbor {
namespace {

constexpr size_t kBookmarks = 16;
constexpr size_t kMaxReadExpansion = 8;
// Counted for each run, so that tiny ones cannot fill memory.
constexpr size_t kRunOverheadBytes = 128;
// A much longer stripe would hold up the commits that share its holders.
constexpr size_t kGoodStripeBytes = 512 * kKiB;

std::vector<Chunk> ChunksToStore(std::vector<Unpacked> parts) {
  std::vector<Chunk> chunks;
  for (Unpacked& part : JoinTiny(std::move(parts))) {
    chunks.push_back(std::move(part.chunk));
  }
  return chunks;
}

}  // namespace

LogEntries::LogEntries(LogContext& context, Directory& directory, LogWriter* writer,
                       std::vector<Unpacked> landed)
    : context_(context), directory_(directory), writer_(writer), scope_(context.CloseOnError()) {
  Absorb(std::move(landed));
  if (context.writable()) scope_.Spawn(StoreAbsorbed());
}

void LogEntries::SetLandingPath(LandingPath* path) {
  HARBOR_CHECK(path == nullptr || (landing_path_ == nullptr && writer_ != nullptr));
  landing_path_ = path;
}

Task<> LogEntries::Append(std::vector<Unpacked> batch) {
  HARBOR_CHECK(!batch.empty());
  const Position batch_last = batch.back().run->last;
  // If a stream has it too, that is harmless: an heir finds the same entries in both.
  for (Unpacked& entries : batch) {
    HARBOR_CHECK(entries.chunk.first == entries.run->first);
    HARBOR_CHECK(entries.chunk.last == entries.run->last);
    Queue(std::move(entries));
  }
  co_await Store();
  HARBOR_CHECK(stored() >= batch_last);
}

void LogEntries::Absorb(std::vector<Unpacked> landed) {
  if (landed.empty()) return;
  context_.unsure.NoteFollowing(end(), landed);
  for (Unpacked& entries : landed) {
    HARBOR_CHECK(entries.run->first <= last() + 1);
    Show(entries.run, FramesToKeep(entries));
    Queue(std::move(entries));
  }
  context_.SetMark(std::max(context_.mark(), context_.unsure.SureThrough(last())));
  grew_.Notify();
  absorbed_.Notify();
}

void LogEntries::Queue(Unpacked entries) {
  const Position next = std::max(queued_, stored()) + 1;
  HARBOR_CHECK(entries.run->first <= next);
  if (entries.run->last < next) return;
  if (entries.run->first < next) {
    entries.run = Slice(entries.run, next, entries.run->last);
    entries.chunk = CompressedChunk(*entries.run);
  }
  queued_ = entries.run->last;
  unstored_.push_back(std::move(entries));
}

// A smaller run seldom makes a batch alone. The other bound is on the memory that frames add.
Frames LogEntries::FramesToKeep(const Unpacked& entries) const {
  const size_t raw_bytes = entries.run->entries.size();
  const bool is_fit_to_ship = raw_bytes >= 8 * kKiB && 2 * entries.chunk.bytes.size() <= raw_bytes;
  if (!is_fit_to_ship || directory_.state().settings.peers.empty()) return nullptr;
  return std::make_shared<const Bytes>(entries.chunk.bytes);
}

void LogEntries::Show(RunPtr run, Frames frames) {
  if (run->last <= shown_.position) return;
  if (run->first <= shown_.position) {
    run = Slice(run, shown_.position + 1, run->last);
    frames = nullptr;
  }
  HARBOR_CHECK(recent_.empty() || recent_.back().run->last + 1 == run->first);
  shown_ = {run->last, run->last_time_ms};
  const size_t bytes = run->entries.size() + kRunOverheadBytes;
  if (HasEffects(run->entries)) {
    last_change_ = run->last;
    context_.deletes.Take(run->entries.size());
  }
  const uint64_t patched_before =
      std::exchange(bytes_patched_, bytes_patched_ + run->patched_bytes);
  recent_.push_back({std::move(run), std::move(frames), bytes_appended_, patched_before});
  bytes_appended_ += bytes;
}

std::optional<std::vector<Chunk>> LogEntries::Unstored(size_t most_bytes) const {
  std::vector<Unpacked> parts;
  size_t bytes = 0;
  for (auto recent = FindRecent(stored() + 1); recent != recent_.end(); ++recent) {
    bytes += recent->run->entries.size();
    if (bytes > most_bytes) return std::nullopt;
    const RunPtr run =
        Slice(recent->run, std::max(recent->run->first, stored() + 1), recent->run->last);
    parts.push_back({PlainChunk(*run), run});
  }
  if (parts.empty() && stored() < last()) return std::nullopt;
  return ChunksToStore(std::move(parts));
}

Task<> LogEntries::Store() {
  for (const Position wanted = queued_; stored() < wanted;) {
    const auto turn = co_await storing_.Lock();
    if (stored() >= wanted) break;
    // The log closes only a little after a stripe is fenced, and its entries have left the queue.
    if (unstored_.empty() || unstored_.front().run->first != stored() + 1) {
      Fail(Fault::kFenced, "the log's last stripe was not committed");
    }
    std::vector<Unpacked> parts;
    size_t tiny_bytes = 0;
    std::vector<std::pair<RunPtr, Frames>> runs;
    for (size_t bytes = 0; !unstored_.empty() && bytes < kFullCommitBytes; unstored_.pop_front()) {
      auto& [chunk, run] = unstored_.front();
      bytes += chunk.bytes.size();
      if (run->last > shown_.position) runs.emplace_back(run, FramesToKeep(unstored_.front()));
      if (IsTinyAndPlain(chunk)) tiny_bytes += chunk.bytes.size();
      parts.push_back(std::move(unstored_.front()));
    }
    std::vector<Chunk> chunks = co_await BlockingIf(
        tiny_bytes > kInlineBytes,
        [parts = std::move(parts)]() mutable { return ChunksToStore(std::move(parts)); });
    HARBOR_CHECK(writer_ != nullptr);
    const Position stripe_last = chunks.back().last;
    co_await writer_->Append(std::move(chunks));
    HARBOR_CHECK(stored() == stripe_last && stored() <= queued_);
    context_.unsure.NoteStored(stored());
    context_.SetMark(std::max(stored(), context_.unsure.SureThrough(last())));
    for (auto& [run, frames] : runs) {
      Show(std::move(run), std::move(frames));
    }
    while (recent_.size() > 1 && MayEvictOldest() &&
           bytes_appended_ - recent_[1].bytes_before > context_.TailBytes()) {
      recent_.pop_front();
    }
    grew_.Notify();
  }
}

// Each commit costs k+m messages whatever its size, and nobody is waiting for this one. But landers
// hold what is not stored, so a busy standby stores at each collection, and a quiet one at every
// fourth. A log's own entries come steadily, and are stored once they make a good stripe.
Task<> LogEntries::StoreAbsorbed() {
  const Duration interval = context_.options.store_interval;
  while (true) {
    while (shown_.position <= stored()) {
      co_await absorbed_.Wait();
    }
    const Instant began = Now();
    co_await Store();
    const bool are_own = directory_.state().settings.TakesWrites();
    const size_t enough_bytes = BytesToStore();
    if (!are_own) co_await SleepUntil(began + interval * 3 / 4);
    // Just after a standby's logs have collected.
    const Duration delay = interval / 8;
    const auto due = [&] {
      return NextTickOfNode(context_.cluster.self(), IntervalsToStore() * interval, began) + delay;
    };
    while (Now() < due() && BytesAfter(stored()) < enough_bytes) {
      co_await absorbed_.Wait(due());
    }
  }
}

size_t LogEntries::BytesToStore() const {
  if (directory_.state().settings.TakesWrites()) {
    return std::min(kGoodStripeBytes, context_.TailBytes() / 4);
  }
  const size_t share =
      context_.options.all_tails_bytes / 12 / std::max<size_t>(4, context_.node->logs);
  // A lander has more room for many logs.
  return context_.node->HasManyLogs() ? std::clamp(kGoodStripeBytes / 2, share, 3 * share) : share;
}

// Many logs together fill a stream as one busy log does, and a stream's heir reads what it holds.
// Their heartbeats do not, and would be most of an idle node's work.
int LogEntries::IntervalsToStore() const {
  if (!context_.node->HasManyLogs()) return 4;
  if (last_change_ <= stored()) return 32;
  const bool fills_stream = directory_.state().settings.TakesWrites() &&
                            BytesAfter(stored()) * context_.node->logs >= kGoodStripeBytes;
  return fills_stream ? 2 : 4;
}

void LogEntries::Forget(Position position) {
  while (MayEvictOldest() && recent_.front().run->last <= position) {
    recent_.pop_front();
  }
}

void LogEntries::ShedExcess() {
  while (MayEvictOldest() &&
         bytes_appended_ - recent_.front().bytes_before > context_.TailBytes()) {
    recent_.pop_front();
  }
}

bool LogEntries::SeemsLargeAt(Position position) const {
  if (position < first() || position > last()) return false;
  const auto found = FindRecent(position);
  if (found != recent_.end()) return found->run->entries.size() > kFullCommitBytes;
  return Locate(position).extent.payload_bytes > context_.options.extent_bytes + kFullCommitBytes;
}

std::deque<LogEntries::Recent>::const_iterator LogEntries::FindRecent(Position position) const {
  if (recent_.empty() || position < recent_.front().run->first) return recent_.end();
  // Most searches are for one of the last few, and each step is a miss in the cache.
  size_t back = 1;
  while (back < recent_.size() && recent_.end()[-back].run->first > position) {
    back *= 2;
  }
  return std::ranges::lower_bound(recent_.end() - std::min(back, recent_.size()), recent_.end(),
                                  position, {},
                                  [](const Recent& recent) { return recent.run->last; });
}

Frames LogEntries::FramesOf(const RunPtr& run) const {
  const auto found = FindRecent(run->first);
  return found != recent_.end() && found->run == run ? found->frames : nullptr;
}

uint64_t LogEntries::BytesAfter(Position position) const {
  if (position >= last()) return 0;
  const auto found = FindRecent(position + 1);
  return bytes_appended_ - (found == recent_.end() ? 0 : found->bytes_before);
}

uint64_t LogEntries::BytesPatchedAfter(Position position) const {
  if (position >= last()) return 0;
  const auto found = FindRecent(position + 1);
  return bytes_patched_ - (found == recent_.end() ? 0 : found->patched_before);
}

LogExtent LogEntries::Locate(Position position) const {
  const DirectoryState& state = directory_.state();
  const auto sealed = std::ranges::lower_bound(state.segments, position, {}, &Segment::last);
  if (sealed != state.segments.end()) return {state.extents.at(sealed->extent), *sealed};
  std::vector<LogExtent> unsealed = UnsealedOf(writer_);
  std::erase_if(unsealed, [&](const LogExtent& one) { return one.segment.last < position; });
  HARBOR_CHECK(!unsealed.empty());
  return std::move(unsealed.front());
}

WallMs LogEntries::TimeOf(Position position) const {
  const auto found = FindRecent(position);
  return found != recent_.end() ? found->run->first_time_ms
                                : Locate(position).segment.first_time_ms;
}

Task<> LogEntries::CheckStored(Position from, Position through) {
  for (from = std::max(from, first()); from <= std::min(through, stored());) {
    const LogExtent holding = Locate(from);
    for (uint64_t offset = 0; offset < holding.extent.length;) {
      const auto stripes =
          co_await ReadStripes(context_.cluster, holding.extent, offset, kFullCommitBytes,
                               Priority::kRead, context_.ReportDamage());
      offset = stripes.back().next_offset;
    }
    from = holding.segment.last + 1;
  }
}

Task<std::vector<RunPtr>> LogEntries::Read(Position from, size_t byte_limit, Priority priority) {
  if (from < first()) {
    Fail(Fault::kNotFound, "position {} is trimmed; log {} starts at {}", from,
         Raw(context_.claim.log()), first());
  }
  std::vector<RunPtr> runs;
  if (from > last()) co_return runs;
  size_t bytes = 0;
  for (auto recent = FindRecent(from); recent != recent_.end() && bytes < byte_limit; ++recent) {
    bytes += recent->run->entries.size();
    runs.push_back(recent->run);
  }
  if (runs.empty()) {
    std::vector<Chunk> chunks = co_await ReadStored(from, byte_limit, priority);
    runs = co_await RunsOf(std::move(chunks));
  }
  runs.front() = Slice(runs.front(), from, runs.front()->last);
  co_return runs;
}

Task<std::vector<Chunk>> LogEntries::ReadStored(Position from, size_t byte_limit,
                                                Priority priority) {
  const LogExtent stored = Locate(from);
  Bookmark place{.extent = stored.extent.id, .next = stored.segment.first};
  for (const Bookmark& mark : bookmarks_) {
    if (mark.extent == place.extent && mark.next <= from && mark.next > place.next) place = mark;
  }
  std::vector<Chunk> chunks;
  size_t bytes = 0;
  size_t packed_bytes = 0;
  while (chunks.empty()) {
    HARBOR_CHECK(place.offset < stored.extent.length);
    const size_t wanted =
        place.next == from ? byte_limit / read_expansion_ : context_.options.extent_bytes;
    const auto stripes = co_await ReadStripes(context_.cluster, stored.extent, place.offset, wanted,
                                              priority, context_.ReportDamage());
    for (const Stripe& stripe : stripes) {
      if (bytes >= byte_limit && !chunks.empty()) break;
      Position next = place.next;
      bool whole = true;
      for (Chunk& chunk : UnpackStripe<LogStripe>(context_.cluster.stripe_keys(), stripe).chunks) {
        HARBOR_CHECK(chunk.first == next);
        next = chunk.last + 1;
        if (chunk.last < from) continue;
        // A stripe is bounded only as it is compressed. The next read goes on within it.
        whole = bytes < std::max(byte_limit, kFullCommitBytes);
        if (!whole) break;
        packed_bytes += chunk.bytes.size();
        bytes += EntryBytesOf(chunk);
        chunks.push_back(std::move(chunk));
      }
      if (!whole) break;
      place.next = next;
      place.offset = stripe.next_offset;
    }
  }
  read_expansion_ = std::clamp<size_t>(bytes / (packed_bytes + 1), 1, kMaxReadExpansion);
  bookmarks_.push_back(place);
  if (bookmarks_.size() > kBookmarks) bookmarks_.pop_front();
  co_return chunks;
}

Task<Position> LogEntries::LastBefore(WallMs time_ms) {
  const DirectoryState& state = directory_.state();
  if (state.trimmed.position > 0 && state.trimmed.time_ms >= time_ms) {
    Fail(Fault::kNotFound, "log {} is trimmed past that time", Raw(context_.claim.log()));
  }
  const auto sealed = std::ranges::lower_bound(state.segments, time_ms, {}, &Segment::last_time_ms);
  Position next = sealed != state.segments.end() ? sealed->first : state.SealedEnd().position + 1;
  while (next <= last()) {
    for (const RunPtr& run : co_await Read(next, kMiB, Priority::kRead)) {
      BytesView rest = run->entries;
      while (const auto entry = TakeEntry(rest)) {
        if (entry->time_ms >= time_ms) co_return next - 1;
        ++next;
      }
    }
  }
  co_return next - 1;
}

uint64_t LogEntries::stored_bytes() const {
  const DirectoryState& state = directory_.state();
  uint64_t bytes = state.log_bytes;
  for (const LogExtent& unsealed : UnsealedOf(writer_)) {
    if (!state.extents.contains(unsealed.extent.id)) bytes += unsealed.extent.payload_bytes;
  }
  return bytes;
}

}  // namespace harbor
