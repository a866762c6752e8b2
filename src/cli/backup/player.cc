#include "cli/backup/player.h"

#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"
#include "log/format/date_cuts.h"
#include "log/format/unnamed_losses.h"

namespace harbor {
namespace {

// Those of real clusters are odd.
constexpr ClusterId kBackupAsSource{2};
constexpr CallOptions kBulkCall{Priority::kRepair, 60s};
// For reading ahead, and for messages in flight.
constexpr size_t kWindowBytes = 6 * kMiB;
constexpr size_t kWindowCount = 16;

// Work that ends in the order in which it began.
template <class T>
class Window {
 public:
  bool empty() const { return running_.empty(); }
  bool full() const { return bytes_ >= kWindowBytes || running_.size() >= kWindowCount; }

  void Add(size_t bytes, Task<T> task) {
    bytes_ += bytes;
    running_.emplace_back(bytes, Start(scope_, std::move(task)));
  }

  Task<T> TakeOldest() {
    HARBOR_CHECK(!empty());
    const auto [bytes, future] = running_.front();
    running_.pop_front();
    bytes_ -= bytes;
    return future.Get();
  }

 private:
  std::deque<std::pair<size_t, Future<T>>> running_;
  size_t bytes_ = 0;
  Scope scope_;
};

class Player {
 public:
  Player(Site& site, const Settings& restoring, ObjectStore& store, const Trail& trail,
         const RestorePoint::Log& goal, Transfer& progress)
      : site_(site),
        settings_(restoring),
        store_(store),
        trail_(trail),
        base_(trail.chain.base),
        last_(goal.end.position),
        time_ms_(goal.time_ms),
        progress_(progress),
        route_{trail.log, kBackupAsSource, restoring.id},
        history_(trail.history) {
    for (Term& term : history_.terms) {
      term.id = IdThatTellsTheSame(term.id, Mix(Raw(term.id) ^ Raw(restoring.id)));
      term.continues.reset();
      LearnLengths(term.gaps, trail.history.terms.back().gaps);
      term.founder = restoring.id;
      term.tags = {kBackupAsSource};
    }
  }

  Task<> Run() {
    for (Backoff backoff(100ms, 1s);; co_await backoff.Wait()) {
      const uint64_t receipts = receipts_;
      Result<> played = co_await Try(PlayTheRest());
      if (played.ok()) co_return;
      if (!give_up_ || receipts_ > receipts) give_up_ = Now() + Site::kPatience;
      const bool lasts = played.Is(Fault::kCorrupt) || played.Is(Fault::kIo) ||
                         !site_.settings().role.Is<roles::Restoring>();
      if (lasts || Now() >= give_up_) *played;
    }
  }

 private:
  Task<> PlayTheRest() {
    co_await site_.Describe(trail_.log, settings_.version);
    const SinkState sink = co_await site_.CallOwnerOf(trail_.log, Probe{route_});
    if (sink.last == 0 || sink.seed.copying) co_await PlayRows(sink);
    co_await PlayEntries(std::max(sink.last, base_.start.position));
    if (time_ms_ && sink.last <= last_) co_await PassTime(*time_ms_);
  }

  // Reads the parts ahead, and sends the requests that `convert` makes of each.
  template <class Request, class Contents, class Convert>
  Task<> Play(std::span<const StoredPart> parts, Task<Contents> (*read)(ObjectStore&, StoredPart),
              Convert convert) {
    Window<Contents> reads;
    Window<typename Request::Reply> calls;
    for (size_t begun = 0, done = 0; done < parts.size(); ++done) {
      for (; begun < parts.size() && !reads.full(); ++begun) {
        reads.Add(parts[begun].place.size, read(store_, parts[begun]));
      }
      std::vector<Request> requests = convert(co_await reads.TakeOldest());
      for (Request& request : requests) {
        for (; calls.full(); ++receipts_) {
          co_await calls.TakeOldest();
        }
        // Sent again, it would overtake or miss the others.
        calls.Add(parts[done].place.size / requests.size(),
                  site_.CallOwnerOf(trail_.log, std::move(request), kBulkCall, /*patience=*/0s));
      }
      progress_.bytes += parts[done].place.size;
    }
    for (; !calls.empty(); ++receipts_) {
      co_await calls.TakeOldest();
    }
  }

  Task<size_t> FindPartFrom(Bytes row) {
    size_t low = 0;
    for (size_t high = row.empty() ? 0 : trail_.rows.size(); low < high;) {
      const size_t middle = (low + high) / 2;
      const BasePart part = co_await ReadRowsOf(store_, trail_.rows[middle]);
      part.from_row < row ? low = middle + 1 : high = middle;
    }
    co_return low;
  }

  Task<> PlayRows(const SinkState& sink) {
    SeedRows next{.route = route_,
                  .era = settings_.followed.era,
                  .start = base_.start,
                  .history = history_,
                  .filter = base_.filter,
                  .newest = {base_.ready.position, base_.ready_ms},
                  .newest_term = history_.IdAt(base_.ready.position),
                  .follows = sink.seed.copying ? sink.seed.ready_at : base_.start.position,
                  .reign = settings_.followed,
                  .tally = sink.progress.taken,
                  .level = trail_.chain.level};
    next.history.DropAfter(base_.start.position);
    const auto convert = [&](BasePart part) {
      next.tally = next.tally + part.tally;
      next.follows_term = history_.IdAt(next.follows);
      std::vector<SeedRows> one = {next};
      one[0].row_format = part.row_format;
      one[0].from_row = std::move(part.from_row);
      one[0].next_row = std::move(part.next_row);
      one[0].rows = std::move(part.rows);
      next.history = {};
      next.follows = base_.ready.position;
      return one;
    };
    const size_t first = co_await FindPartFrom(sink.seed.next_row);
    co_await Play<SeedRows>(std::span(trail_.rows).subspan(first), ReadRowsOf, convert);
  }

  Batch BatchOf(Chunk chunk, const Term& term) const {
    return {.route = route_,
            .term_before = history_.IdAt(chunk.first - 1),
            .term = term,
            .filter = base_.filter,
            .chunk = std::move(chunk),
            .reign = settings_.followed,
            .level = trail_.chain.level};
  }

  Task<> PassTime(WallMs time_ms) {
    const Term& term = history_.TimesAt(last_);
    Bytes heartbeat;
    AppendEntry(heartbeat, time_ms - term.doubted_ms, "");
    Chunk chunk = CompressedChunk(ParseRun(last_ + 1, std::move(heartbeat)));
    co_await site_.CallOwnerOf(trail_.log, BatchOf(std::move(chunk), term), kBulkCall,
                               /*patience=*/0s);
  }

  Task<> PlayEntries(Position after) {
    if (after >= last_) co_return;
    const auto convert = [&](std::vector<Chunk> chunks) {
      std::vector<Batch> batches;
      for (Chunk& chunk : chunks) {
        if (chunk.last <= after || chunk.first > last_) continue;
        if (chunk.last > last_) chunk = CompressedChunk(*Slice(RunOf(chunk), 0, last_));
        const Term& term = history_.TimesAt(chunk.first);
        batches.push_back(BatchOf(std::move(chunk), term));
      }
      return batches;
    };
    const auto last_of = [](const StoredPart& part) { return part.place.last.position; };
    const auto first = std::ranges::upper_bound(trail_.entries, after, {}, last_of);
    const auto last = std::ranges::lower_bound(trail_.entries, last_, {}, last_of);
    if (last == trail_.entries.end()) {
      FailAsDamaged(ManifestName(trail_.chain.latest), "ends a chain that does not add up");
    }
    co_await Play<Batch>({first, last + 1}, ReadChunksOf, convert);
  }

  Site& site_;
  const Settings& settings_;
  ObjectStore& store_;
  const Trail& trail_;
  const BaseCursor& base_;
  const Position last_;
  const std::optional<WallMs> time_ms_;
  Transfer& progress_;
  const Route route_;
  History history_;
  uint64_t receipts_ = 0;
  std::optional<Instant> give_up_;
};

}  // namespace

Task<> PlayTrail(Site& site, const Settings& restoring, ObjectStore& store, const Trail& trail,
                 const RestorePoint::Log& goal, Transfer& progress) {
  Player player(site, restoring, store, trail, goal, progress);
  co_await player.Run();
}

}  // namespace harbor
