// The sink's side of seeding.

#include "log/state/rows.h"
#include "mirror/sink.h"

namespace harbor {
namespace {

// How much of a seed a crash may cost.
constexpr size_t kFlushBytes = 32 * kMiB;

// Leaves room for all the entries that could ever follow.
constexpr Position kMaxSeedStart = Position{1} << 62;

Rows CheckedRows(BytesView compressed) {
  auto rows = Unpack<Rows>(Decompress(compressed));
  for (const auto& [key, value] : rows) {
    ParseRow(key, value);
  }
  return rows;
}

}  // namespace

Future<Empty> Sink::Take(SeedRows rows) { return Start(scope_, Load(std::move(rows))); }

const Bytes& Sink::WantedRow() {
  if (loaded_.engine_failures != open_log_.applier.failures()) {
    loaded_ = {open_log_.applier.failures(), open_log_.state().seed.next_row};
  }
  return loaded_.next_row;
}

Task<> Sink::BeginSeed(const SeedRows& piece) {
  if (piece.term.first == 0 || piece.term.first > piece.start.position) {
    Fail(Fault::kInvalid, "a seed starts outside its own term");
  }
  if (piece.start.position > kMaxSeedStart || piece.start.time_ms < 0) {
    Fail(Fault::kInvalid, "a seed starts at an impossible position or time");
  }
  const auto no_trimming = co_await open_log_.trimmer.turn().Lock();
  Edit edit{.term = piece.term,
            .origin = OriginOf(piece.route.from, piece.filter),
            .start_after = piece.start,
            .seed = Seed{.copying = true,
                         .source = piece.route.from,
                         .source_era = piece.era,
                         .ready_at = piece.start.position,
                         .ready_term = piece.term.id}};
  co_await open_log_.directory->Commit(std::move(edit)).Get();
  open_log_.writer->StartAfter(piece.start);
}

Task<Empty> Sink::Load(SeedRows piece) {
  bytes_received_ += piece.rows.size();
  if (piece.row_format != kRowFormatVersion) {
    Fail(Fault::kRefused, "a seed has row format {}; this build reads {}", piece.row_format,
         kRowFormatVersion);
  }
  const auto turn = co_await open_log_.turn.Lock();
  CheckTakesEntries(piece.reign, open_log_.entries.last());
  if (open_log_.entries.last() == 0) co_await BeginSeed(piece);
  Seed seed = open_log_.state().seed;
  const bool same_seed = seed.copying && seed.source == piece.route.from &&
                         open_log_.entries.last() == piece.start.position &&
                         open_log_.state().origin.filter == piece.filter;
  if (!same_seed) Fail(Fault::kRefused, "the peer holds other data");

  Rows rows = co_await Blocking([bytes = std::move(piece.rows)] { return CheckedRows(bytes); });
  size_t bytes = 0;
  for (const auto& [key, value] : rows) {
    bytes += key.size() + value.size();
  }
  const bool follows = piece.follows == seed.ready_at && piece.follows_term == seed.ready_term &&
                       piece.newest.position >= seed.ready_at;
  if (!follows || piece.from_row != WantedRow()) {
    Fail(Fault::kRefused, "a seed's rows are out of order");
  }
  // The engine may put rows into files at any time, so their age is recorded first.
  if (piece.newest.position != seed.ready_at || piece.newest_term != seed.ready_term) {
    seed.ready_at = piece.newest.position;
    seed.ready_term = piece.newest_term;
    co_await open_log_.directory->Commit({.seed = seed}).Get();
  }
  const bool finished = piece.next_row.empty();
  const bool flush = finished || loaded_.unflushed_bytes + bytes >= kFlushBytes;
  const uint64_t engine_failures = *loaded_.engine_failures;
  co_await open_log_.applier.Load(std::move(rows));
  if (flush) co_await open_log_.applier.Flush();
  if (engine_failures != open_log_.applier.failures()) {
    Fail(Fault::kUnavailable, "the peer lost part of its seed, and will ask for it again");
  }
  if (flush) {
    seed.copying = !finished;
    seed.next_row = piece.next_row;
    Edit edit{.seed = std::move(seed)};
    if (finished)
      edit.checkpoint = Checkpoint{piece.start.position, piece.newest,
                                   open_log_.context.cluster.clock().Steady()};
    co_await open_log_.directory->Commit(std::move(edit)).Get();
  }
  loaded_ = {engine_failures, piece.next_row, flush ? 0 : loaded_.unflushed_bytes + bytes};
  co_return {};
}

}  // namespace harbor
