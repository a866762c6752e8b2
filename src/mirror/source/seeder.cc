#include "mirror/source/seeder.h"

#include <algorithm>

#include "log/state/rows.h"

namespace harbor {
namespace {

struct Filled {
  SeedRows piece;
  Bytes stopped_at;  // Empty at the end of the rows.
};

Filled Fill(SeedRows piece, BytesView from, const Snapshot& snapshot, size_t byte_limit) {
  Rows rows;
  Bytes stopped_at;
  size_t scanned = 0;
  snapshot.Scan(from, {}, [&](BytesView key, BytesView value) {
    if (scanned >= byte_limit) {
      stopped_at = key;
      return false;
    }
    scanned += key.size() + value.size();
    if (!piece.filter.Keeps(ParseRow(key, value).key)) return true;
    rows.emplace_back(key, value);
    piece.tally.Add(key, value, piece.start.time_ms);
    return true;
  });
  if (!stopped_at.empty()) {
    const Bytes least(1, '\0');
    piece.next_row = rows.empty() ? std::max(piece.from_row, least) : rows.back().first + least;
  }
  piece.rows = Compress(Pack(rows));
  return {std::move(piece), std::move(stopped_at)};
}

// The end of half a seed's rows would pass for the end of all.
Task<std::shared_ptr<const Snapshot>> WholeSnapshot(OpenLog& open_log) {
  auto snapshot = co_await open_log.applier.SnapshotFrom(open_log.entries.last());
  CheckWhole(open_log, snapshot->applied().position);
  open_log.context.unsure.RequireNone();
  co_return snapshot;
}

// Of the seed's start. The rest come with the entries.
void AddPast(SeedRows& first, const DirectoryState& state) {
  first.history = state.history;
  first.history.DropAfter(first.start.position);
  for (Term& term : first.history.terms) {
    if (std::ranges::count(term.tags, first.route.from) == 0) term.tags.push_back(first.route.from);
  }
  if (!state.widening) return;
  if (const Widening* lacking = state.widening->LatestToLack(first.filter))
    first.widening = *lacking;
}

}  // namespace

void CheckWhole(const OpenLog& open_log, Position position) {
  if (!MayBeShown(open_log.state(), position)) {
    Fail(Fault::kUnavailable, "this copy is itself being seeded");
  }
}

SeedFit FitOfSeed(const OpenLog& open_log, const SinkState& sink) {
  const Seed& seed = sink.seed;
  if (!seed.copying && sink.last >= seed.ready_at) return SeedFit::kFits;
  const Settings& own = open_log.state().settings;
  if (open_log.entries.last() < seed.ready_at) {
    return own.TakesEntries() ? SeedFit::kNotYet : SeedFit::kNever;
  }
  const TermId term = open_log.state().history.IdAt(seed.ready_at);
  return seed.EndsIn(term, own.id, open_log.era()) ? SeedFit::kFits : SeedFit::kNever;
}

Task<Seeder> Seeder::For(OpenLog& open_log, Route route, SinkState sink, Filter filter) {
  SeedRows first{.route = route,
                 .era = open_log.era(),
                 .filter = std::move(filter),
                 .row_format = kRowFormatVersion};
  if (sink.seed.copying) {
    if (sink.seed.source != route.from && !sink.progress.idle) {
      Fail(Fault::kRefused, "the peer is part-way through a seed from another source");
    }
    first.start = {sink.last, sink.progress.time_ms};
    first.from_row = sink.seed.next_row;
    first.tally = sink.progress.taken;
    first.follows = sink.seed.ready_at;
    first.follows_term = sink.seed.ready_term;
  } else {
    first.start = (co_await WholeSnapshot(open_log))->applied();
    AddPast(first, open_log.state());
    first.follows = first.start.position;
    first.follows_term = first.history.IdAt(first.follows);
  }
  co_return Seeder(open_log, std::move(first));
}

Task<SeedRows> Seeder::NextPiece(size_t byte_limit) {
  auto snapshot = co_await WholeSnapshot(*open_log_);
  next_.newest = open_log_->entries.end();
  next_.newest_term = open_log_->state().history.IdAt(next_.newest.position);
  Filled filled =
      co_await BlockingOnTables([next = next_, from = scan_from_, snapshot = std::move(snapshot),
                                 byte_limit] { return Fill(next, from, *snapshot, byte_limit); });
  next_.history = {};
  next_.from_row = filled.piece.next_row;
  next_.tally = filled.piece.tally;
  next_.follows = next_.newest.position;
  next_.follows_term = next_.newest_term;
  scan_from_ = std::move(filled.stopped_at);
  finished_ = scan_from_.empty();
  co_return std::move(filled.piece);
}

}  // namespace harbor
