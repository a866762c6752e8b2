// The sink's side of seeding.

#include <algorithm>

#include "cluster/members/placement/placement.h"
#include "cluster/members/records/levels.h"
#include "log/state/rows.h"
#include "mirror/sink/sink.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

// How much of a seed a crash may cost.
constexpr size_t kFlushBytes = 32 * kMiB;

// Leaves room for all the entries that could ever follow.
constexpr Position kMaxSeedStart = Position{1} << 62;

// Longer than a source takes to change hands.
constexpr Duration kIdleSeed = 10s;

struct Received {
  std::shared_ptr<Rows> rows;
  RowTally tally;
  size_t bytes = 0;
};

Received CheckedRows(BytesView compressed, WallMs time_ms) {
  Received received{std::make_shared<Rows>(Unpack<Rows>(Decompress(compressed)))};
  for (const auto& [key, value] : *received.rows) {
    ParseRow(key, value);
    received.tally.Add(key, value, time_ms);
    received.bytes += key.size() + value.size();
  }
  return received;
}

void CheckStart(const SeedRows& piece) {
  const std::vector<Term>& terms = piece.history.terms;
  if (terms.empty()) Fail(Fault::kRefused, "a seed's first piece has not come");
  const bool ascend =
      std::ranges::adjacent_find(terms, std::greater_equal(), &Term::first) == terms.end();
  if (!ascend || terms.front().first == 0 || terms.back().first > piece.start.position) {
    Fail(Fault::kInvalid, "a seed starts outside its own terms");
  }
  if (piece.start.position > kMaxSeedStart || piece.start.time_ms < 0) {
    Fail(Fault::kInvalid, "a seed starts at an impossible position or time");
  }
}

}  // namespace

Future<Empty> Sink::Take(SeedRows rows) { return Start(scope_, Load(std::move(rows))); }

const Sink::Loaded& Sink::LoadedNow() {
  if (loaded_.engine_failures != open_log_.applier.failures()) {
    loaded_ = {open_log_.applier.failures(), open_log_.state().seed.next_row};
  }
  return loaded_;
}

SeedProgress Sink::ProgressOfSeed() {
  return {LoadedNow().taken, open_log_.entries.end().time_ms, Now() >= piece_at_ + kIdleSeed};
}

Task<> Sink::BeginSeed(const SeedRows& piece) {
  CheckStart(piece);
  CheckFills(open_log_.state().settings, piece.filter);
  sources_.RequireMayFill(piece.route.from);
  const auto no_trimming = co_await open_log_.trimmer.turn().Lock();
  Edit edit{.origin = sources_.OriginAfter(piece.route.from, piece.filter),
            .start_after = piece.start,
            .seed = Seed{.copying = true,
                         .source = piece.route.from,
                         .source_era = piece.era,
                         .ready_at = piece.start.position,
                         .ready_term = piece.history.terms.back().id},
            .history = piece.history,
            .widening = piece.widening,
            .sole_source = piece.route.from};
  co_await open_log_.directory->Commit(std::move(edit)).Get();
  open_log_.writer->StartAfter(piece.start);
}

// Of the state's rows in [from, to), leaving out those with a key in `but`, which is sorted.
Task<RowTally> Sink::TallyStored(Bytes from, Bytes to, std::shared_ptr<const Rows> but) {
  if (from == to && !to.empty()) co_return {};
  auto snapshot = co_await open_log_.applier.SnapshotFrom(0);
  co_return co_await BlockingOnTables(
      [snapshot, from, to, but, time_ms = open_log_.entries.end().time_ms] {
        RowTally tally;
        snapshot->Scan(from, to, [&](BytesView key, BytesView value) {
          const auto key_of = [](const auto& row) -> BytesView { return row.first; };
          if (!but || !std::ranges::binary_search(*but, key, {}, key_of)) {
            tally.Add(key, value, time_ms);
          }
          return true;
        });
        return tally;
      });
}

Task<Empty> Sink::Load(SeedRows piece) {
  bytes_received_ += piece.rows.size();
  if (piece.row_format != kRowFormatVersion) {
    Fail(Fault::kRefused, "a seed has row format {}; this build reads {}", piece.row_format,
         kRowFormatVersion);
  }
  const auto turn = co_await open_log_.turn.Lock();
  sources_.RequireSender(piece.route);
  CheckTakesEntries(piece.reign, open_log_.entries.last());
  RequireLevel(open_log_.state().settings, piece.level);
  if (!HasRoom(open_log_.context.cluster)) {
    unfit_after_ = open_log_.entries.last();
    throw DisksAreFull();
  }
  if (open_log_.entries.last() == 0) co_await BeginSeed(piece);
  const Seed before = open_log_.state().seed;
  // Any source that has the entry which the rows so far reach can go on. 0.1.0 did not name it.
  const bool same_seed = before.copying &&
                         (before.source == piece.route.from || before.ready_term != TermId{}) &&
                         open_log_.entries.last() == piece.start.position &&
                         open_log_.state().origin.filter == piece.filter;
  if (!same_seed) Fail(Fault::kRefused, "the peer holds other data");

  const Received received =
      co_await Blocking([bytes = std::move(piece.rows), time_ms = open_log_.entries.end().time_ms] {
        return CheckedRows(bytes, time_ms);
      });
  // A copy, since a probe starts the sink's own afresh if the engine fails meanwhile.
  Loaded loaded = LoadedNow();
  const bool follows = piece.follows == before.ready_at &&
                       piece.follows_term == before.ready_term &&
                       piece.newest.position >= before.ready_at;
  if (!follows || piece.from_row != loaded.next_row ||
      loaded.taken + received.tally != piece.tally) {
    Fail(Fault::kRefused, "a seed's rows are out of order");
  }
  piece_at_ = Now();
  Seed seed{.copying = true,
            .source = piece.route.from,
            .source_era = before.source == piece.route.from ? before.source_era : piece.era,
            .next_row = before.next_row,
            .ready_at = piece.newest.position,
            .ready_term = piece.newest_term};
  // The engine may put rows into files at any time, so their age is recorded first.
  if (Pack(seed) != Pack(before)) co_await open_log_.directory->Commit({.seed = seed}).Get();

  // An earlier try may have left rows that the source has since deleted. The replay deletes them.
  const RowTally left = co_await TallyStored(piece.from_row, piece.next_row, received.rows);
  loaded = {loaded.engine_failures, piece.next_row, piece.tally,
            loaded.unflushed + left + received.tally, loaded.unflushed_bytes + received.bytes};
  co_await open_log_.applier.Load(std::move(*received.rows));
  if (piece.next_row.empty() || loaded.unflushed_bytes >= kFlushBytes) {
    co_await Keep(loaded, std::move(seed), piece.newest);
    loaded.unflushed = {};
    loaded.unflushed_bytes = 0;
  }
  loaded_ = std::move(loaded);
  piece_at_ = Now();
  co_return {};
}

// Moves the directory's next row on, once the rows before it have been read back from the files.
// These stretches adjoin, so the last completes the proof that the seed has every row.
Task<> Sink::Keep(Loaded loaded, Seed seed, Applied newest) {
  co_await open_log_.applier.Flush();
  const RowTally stored = co_await TallyStored(seed.next_row, loaded.next_row, nullptr);
  if (loaded.engine_failures != open_log_.applier.failures() || stored != loaded.unflushed) {
    loaded_ = {};
    Fail(Fault::kUnavailable,
         "the peer lost part of its seed (it has {} rows for {}), and will ask for it again",
         stored.rows, loaded.unflushed.rows);
  }
  seed.copying = !loaded.next_row.empty();
  seed.next_row = loaded.next_row;
  Edit edit{.seed = seed};
  if (!seed.copying) {
    edit.checkpoint =
        Checkpoint{open_log_.entries.last(), newest, open_log_.context.cluster.clock().Steady()};
  }
  co_await open_log_.directory->Commit(std::move(edit)).Get();
}

}  // namespace harbor
