#include "mirror/seeder.h"

#include "log/state/rows.h"

namespace harbor {
namespace {

SeedRows Fill(SeedRows piece, const Snapshot& snapshot, size_t byte_limit) {
  Rows rows;
  size_t scanned = 0;
  snapshot.Scan(piece.from_row, {}, [&](BytesView key, BytesView value) {
    if (scanned >= byte_limit) {
      piece.next_row = key;
      return false;
    }
    scanned += key.size() + value.size();
    if (piece.filter.Keeps(ParseRow(key, value).key)) rows.emplace_back(key, value);
    return true;
  });
  piece.rows = Compress(Pack(rows));
  return piece;
}

}  // namespace

bool CanFinishSeed(const OpenLog& open_log, const SinkState& sink) {
  const Seed& seed = sink.seed;
  if (!seed.copying && sink.last >= seed.ready_at) return true;
  const Settings& own = open_log.state().settings;
  if (open_log.entries.last() < seed.ready_at) {
    if (own.role != Role::kStandby) return false;
    Fail(Fault::kUnavailable, "the peer's seed is newer than this copy");
  }
  return seed.EndsIn(open_log.state().history.IdAt(seed.ready_at), own.id, open_log.era());
}

Task<Seeder> Seeder::For(OpenLog& open_log, Route route, SinkState sink, Filter filter) {
  SeedRows first{.route = route,
                 .era = open_log.era(),
                 .filter = std::move(filter),
                 .row_format = kRowFormatVersion};
  if (sink.seed.copying) {
    if (sink.seed.source != route.from) {
      Fail(Fault::kRefused, "the peer is part-way through a seed from another source");
    }
    first.start.position = sink.last;
    first.from_row = sink.seed.next_row;
  } else {
    first.start = (co_await open_log.applier.SnapshotFrom(open_log.entries.last()))->applied();
  }
  const Term* term = open_log.state().history.At(first.start.position);
  if (term == nullptr) Fail(Fault::kRefused, "the peer's seed starts before this log's history");
  first.term = *term;
  first.term.tags.push_back(route.from);
  first.follows = sink.seed.copying ? sink.seed.ready_at : first.start.position;
  first.follows_term = sink.seed.copying ? sink.seed.ready_term : term->id;
  co_return Seeder(open_log, std::move(first));
}

Task<SeedRows> Seeder::NextPiece(size_t byte_limit) {
  auto snapshot = co_await open_log_->applier.SnapshotFrom(open_log_->entries.last());
  next_.newest = open_log_->entries.end();
  next_.newest_term = open_log_->state().history.IdAt(next_.newest.position);
  SeedRows piece =
      co_await BlockingOnTables([next = next_, snapshot = std::move(snapshot), byte_limit] {
        return Fill(next, *snapshot, byte_limit);
      });
  next_.from_row = piece.next_row;
  next_.follows = piece.newest.position;
  next_.follows_term = piece.newest_term;
  finished_ = piece.next_row.empty();
  co_return piece;
}

}  // namespace harbor
