#include "mirror/seeder.h"

#include "state/rows.h"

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

bool CanFinishSeed(const Partition& partition, const SinkState& sink) {
  const Seed& seed = sink.seed;
  if (!seed.copying && sink.last >= seed.ready_at) return true;
  const Settings& own = partition.state().settings;
  if (partition.log.last() < seed.ready_at) {
    if (own.role != Role::kStandby) return false;
    Fail(Fault::kUnavailable, "the peer's seed is newer than this copy");
  }
  return seed.EndsIn(partition.state().history.IdAt(seed.ready_at), own.id, partition.era());
}

Task<Seeder> Seeder::For(Partition& partition, Route route, SinkState sink, Filter filter) {
  SeedRows first{.route = route,
                 .era = partition.era(),
                 .filter = std::move(filter),
                 .row_format = kRowFormatVersion};
  if (sink.seed.copying) {
    if (sink.seed.source != route.from) {
      Fail(Fault::kRefused, "the peer is part-way through a seed from another source");
    }
    first.start.position = sink.last;
    first.from_row = sink.seed.next_row;
  } else {
    first.start = (co_await partition.applier.SnapshotFrom(partition.log.last()))->applied();
  }
  const Term* term = partition.state().history.At(first.start.position);
  if (term == nullptr) Fail(Fault::kRefused, "the peer's seed starts before this log's history");
  first.term = *term;
  first.term.tags.push_back(route.from);
  first.follows = sink.seed.copying ? sink.seed.ready_at : first.start.position;
  first.follows_term = sink.seed.copying ? sink.seed.ready_term : term->id;
  co_return Seeder(partition, std::move(first));
}

Task<SeedRows> Seeder::NextPiece(size_t byte_limit) {
  auto snapshot = co_await partition_->applier.SnapshotFrom(partition_->log.last());
  next_.newest = partition_->log.end();
  next_.newest_term = partition_->state().history.IdAt(next_.newest.position);
  SeedRows piece = co_await Blocking([next = next_, snapshot = std::move(snapshot), byte_limit] {
    return Fill(next, *snapshot, byte_limit);
  });
  next_.from_row = piece.next_row;
  next_.follows = piece.newest.position;
  next_.follows_term = piece.newest_term;
  finished_ = piece.next_row.empty();
  co_return piece;
}

}  // namespace harbor
