#include "node/requests/backup_requests.h"

#include "log/format/held_keys.h"
#include "log/format/past_states.h"
#include "log/owner/past_entries.h"
#include "mirror/sites/following.h"
#include "mirror/source/seeder.h"

namespace harbor {
namespace {

// A sink takes a chunk whole, so one must not make its flushes write much more than this.
constexpr uint64_t kMostPatchedBytes = 32 * kMiB;
// With an entry of the largest size after them, so many still fit a message.
constexpr size_t kMostReplyBytes = 6 * kMiB;
constexpr size_t kMostChunks = 64;

std::string HoldName(uint64_t hold) { return fmt::format("backup/{:016x}", hold); }

[[noreturn]] void FailAsBehind() {
  Fail(Fault::kUnavailable, "it has not come as far as the backup has");
}

void RequireNoLess(const OpenLog& open_log, const BackedUp& so_far) {
  if (so_far.reign.Supersedes(ReignOf(open_log))) {
    Fail(Fault::kRefused, "the backup has entries from after a promotion that this copy lacks");
  }
  if (!open_log.state().origin.filter.Covers(so_far.filter)) {
    Fail(Fault::kRefused, "the backup has keys that this copy's filter drops; give another URL");
  }
}

void RequireFollowsOn(const OpenLog& open_log, LogPoint point, const Filter& filter) {
  const DirectoryState& state = open_log.state();
  const Position last = open_log.entries.last();
  if (last == 0 || !open_log.whole()) Fail(Fault::kRefused, "it is being seeded");
  if (point.position == 0) return;
  // A filtered copy that has been promoted has no filter, but lacks the other keys' past.
  const std::optional<Filter> held = KeysHeldAt(point.position, state.origin, state.widening);
  if (state.origin.filter != filter || !held || !held->Covers(filter)) {
    Fail(Fault::kNotFound, "its filter has changed");
  }
  if (!state.history.Has(std::min(point.position, last), point.term)) {
    Fail(Fault::kNotFound, "it lacks entries that the backup has");
  }
  if (point.position > last) FailAsBehind();
}

Task<> HoldForBase(OpenLog& open_log, std::string name) {
  const DirectoryState& state = open_log.state();
  const Position last = open_log.entries.last();
  Pinning hold{name, {last, state.history.IdAt(last)}, 0};
  if (const auto known = state.past.pins.find(name); known != state.past.pins.end()) {
    if (known->second.KeepsEntries() && known->second.kept_from <= last + 1) co_return;
    hold.backup_ms = known->second.backup_ms;
  }
  if (open_log.context.writable()) co_await open_log.directory->Commit({.pin = hold}).Get();
}

// What a sink that had come so far would say.
SinkState AsSink(const BaseCursor& cursor) {
  return {.last = cursor.start.position,
          .seed = {.copying = cursor.start.position > 0,
                   .next_row = cursor.next_row,
                   .ready_at = cursor.ready.position,
                   .ready_term = cursor.ready.term},
          .progress = {.time_ms = cursor.start.time_ms}};
}

// Small runs compress much better together. A large one goes alone.
std::vector<Chunk> InBatches(std::span<const RunPtr> runs) {
  std::vector<Chunk> chunks;
  while (!runs.empty()) {
    size_t count = 0;
    for (uint64_t bytes = 0, patched = 0; count < runs.size(); ++count) {
      bytes += runs[count]->entries.size();
      patched += runs[count]->patched_bytes;
      if (count > 0 && (bytes > kMiB || patched > kMostPatchedBytes)) break;
    }
    chunks.push_back(JoinedChunk(runs.first(count), std::vector<Frames>(count)));
    runs = runs.subspan(count);
  }
  return chunks;
}

}  // namespace

Task<BaseRows> AnswerReadBase(OpenLog& open_log, ReadBase request) {
  const auto turn = co_await open_log.context.node->past_reads.Take();
  co_await open_log.ConfirmLast();
  const DirectoryState& state = open_log.state();
  const BaseCursor& from = request.from;
  if (request.so_far) RequireNoLess(open_log, *request.so_far);
  RequireFollowsOn(open_log, from.ready, from.filter);
  if (from.start.position == 0) {
    co_await HoldForBase(open_log, HoldName(request.hold));
  } else if (!KeepsEntries(state, from.start.position, open_log.entries.last())) {
    Fail(Fault::kNotFound, "it no longer has the entries since the base began");
  }
  Seeder seeder = co_await Seeder::For(open_log, {request.log}, AsSink(from), state.origin.filter);
  BaseRows rows{co_await seeder.NextPiece(std::clamp<size_t>(request.bytes, 1, kFullCommitBytes))};
  rows.piece.level = state.settings.level;
  const SeedRows& piece = rows.piece;
  const auto [newest, newest_ms] = piece.newest;
  rows.next = {.start = piece.start,
               .filter = piece.filter,
               .next_row = piece.next_row,
               .ready = {newest, piece.newest_term},
               .ready_ms = newest_ms,
               .ready_date_ms = state.history.TimesAt(newest).DateOf(newest_ms)};
  co_return rows;
}

Task<NewEntries> AnswerReadNewEntries(OpenLog& open_log, ReadNewEntries request) {
  const Position end = co_await open_log.ConfirmLast();
  const Position last = open_log.context.unsure.SureThrough(end);
  RequireNoLess(open_log, request.so_far);
  // The backup may have come from a cluster that is a term or more ahead of this one.
  const bool may_lag =
      ReignOf(open_log) == request.so_far.reign && open_log.state().settings.TakesEntries();
  if (may_lag && request.after.position > open_log.entries.last()) FailAsBehind();
  RequireFollowsOn(open_log, request.after, request.so_far.filter);
  const Position next = request.after.position + 1;
  if (next > last && last < end) {
    Fail(Fault::kUnavailable, "its last entries are on too few disks; start more of its nodes");
  }
  if (next > last) co_return NewEntries{.last = last};

  const auto turn = co_await open_log.context.node->past_reads.Take();
  const History& history = open_log.state().history;
  NewEntries found{.term = history.TimesAt(next), .last = last};
  KeptEntries entries(open_log, next, {history.EndOfTerm(next, last), found.term.id});
  size_t bytes = 0;
  // The next call would fetch the same extent again.
  do {
    std::vector<RunPtr> runs = co_await entries.Next();
    for (Chunk& chunk : co_await Blocking([runs = std::move(runs)] { return InBatches(runs); })) {
      bytes += chunk.bytes.size();
      found.chunks.push_back(std::move(chunk));
    }
  } while (entries.has_fetched() && bytes < kMostReplyBytes && found.chunks.size() < kMostChunks);
  found.level = open_log.state().settings.level;
  co_return found;
}

Task<ReadHolds::Reply> AnswerReadHolds(OpenLog& open_log, ReadHolds request) {
  co_await open_log.ConfirmLast();
  const auto& pins = open_log.state().past.pins;
  ReadHolds::Reply found;
  for (const uint64_t hold : request.holds) {
    if (const auto pin = pins.find(HoldName(hold)); pin != pins.end()) {
      found.push_back({pin->second.at.position, pin->second.backup_ms.value_or(0)});
    }
  }
  co_return found;
}

Task<Empty> AnswerMoveHold(OpenLog& open_log, MoveHold request) {
  open_log.context.RequireWritable();
  const Pinning hold{HoldName(request.hold), request.after, request.backup_ms};
  co_await open_log.directory->Commit({.pin = hold}).Get();
  const auto& pins = open_log.state().past.pins;
  if (request.replaced && pins.contains(hold.name) && pins.contains(HoldName(*request.replaced))) {
    co_await open_log.directory->Commit({.unpin = Unpinning{HoldName(*request.replaced)}}).Get();
  }
  co_return {};
}

}  // namespace harbor
