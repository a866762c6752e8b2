#include "log/rocks/get_many.h"

#include <algorithm>
#include <latch>
#include <mutex>
#include <set>

#include "log/rocks/cache_probe.h"
#include "log/rocks/thread_role.h"

namespace harbor {
namespace {

constexpr size_t kMaxFetchedBytes = 4 * kMiB;
constexpr int kMaxHelpers = 16;
constexpr size_t kMinLoneReadsPerThread = 2;
// A lookup takes CPU, for its filters and to unpack its block, so many are shared among threads.
constexpr size_t kMaxLookupThreads = 4;
constexpr size_t kMinLookupsPerThread = 96;
// A lookup may lack a filter in each run, and an index and a block in more than one.
constexpr int kMaxRounds = 32;
constexpr size_t kMaxRemembered = 4096;

// A row that the caches cannot answer, and the block that would help.
struct Cold {
  Bytes key;
  FileRange block;
};

struct ColdRows {
  std::vector<Cold> local;
  std::vector<Cold> remote;
};

}  // namespace

class RowFetcher::Fetch {
 public:
  Fetch(RowFetcher& owner, bool from_holders)
      : owner_(owner), helpers_(owner.helpers_), from_holders_(from_holders) {}

  FetchedRows Run(std::vector<Bytes> row_keys) {
    std::ranges::sort(row_keys);
    row_keys.erase(std::unique(row_keys.begin(), row_keys.end()), row_keys.end());
    fetched_.reserve(row_keys.size());
    const size_t per_thread =
        std::max(kMinLookupsPerThread, row_keys.size() / kMaxLookupThreads + 1);
    Share(row_keys, per_thread, &Fetch::ReadInRounds);
    if (from_holders_) Share(lone_, kMinLoneReadsPerThread, &Fetch::ReadInTurn);
    return std::move(fetched_);
  }

 private:
  // After one failure more are likely, and each may take long.
  bool Stopped() const { return failed_ || bytes_ > kMaxFetchedBytes; }

  // Each thread takes one stretch of the sorted rows, since neighbours often share a block.
  void Share(std::span<Bytes> rows, size_t least_stretch, void (Fetch::*read)(std::span<Bytes>)) {
    if (rows.empty() || Stopped()) return;
    const size_t idle = std::max(0, kMaxHelpers - helpers_.busy);
    const size_t stretch = std::max(least_stretch, rows.size() / (idle + 1) + 1);
    const auto done = std::make_shared<std::latch>((rows.size() - 1) / stretch);
    for (; rows.size() > stretch; rows = rows.subspan(stretch)) {
      ++helpers_.busy;
      helpers_.threads.Run(
          [this, read, some = rows.first(stretch)] {
            (this->*read)(some);
            --helpers_.busy;
          },
          [done] { done->count_down(); });
    }
    (this->*read)(rows);
    done->wait();
  }

  void ReadInRounds(std::span<Bytes> row_keys) {
    ColdRows cold;
    for (Bytes& key : row_keys) {
      if (std::optional<FileRange> block = Recall(key)) {
        cold.remote.push_back({std::move(key), std::move(*block)});
      } else {
        Probe(std::move(key), {}, nullptr, cold);
      }
    }
    for (int round = 0; round < kMaxRounds; ++round) {
      // Local blocks come first, since those rows mostly go on to need a remote one.
      if (cold.local.empty() && from_holders_) ReadRemote(std::exchange(cold.remote, {}), cold);
      for (Cold& row : std::exchange(cold.local, {})) {
        Probe(std::move(row.key), {}, &row.block, cold);
      }
    }
    if (!from_holders_) Remember(std::exchange(cold.remote, {}));
    for (std::vector<Cold>* left : {&cold.local, &cold.remote}) {
      for (Cold& row : *left) {
        LeaveAlone(std::move(row.key));
      }
    }
  }

  void Remember(std::vector<Cold> rows) {
    const std::lock_guard lock(owner_.mutex_);
    if (owner_.lacking_.size() >= kMaxRemembered) owner_.lacking_.clear();
    for (Cold& row : rows) {
      owner_.lacking_.emplace(std::move(row.key), std::move(row.block));
    }
  }

  std::optional<FileRange> Recall(const Bytes& key) {
    if (!from_holders_) return std::nullopt;
    const std::lock_guard lock(owner_.mutex_);
    auto taken = owner_.lacking_.extract(key);
    return taken ? std::optional(std::move(taken.mapped())) : std::nullopt;
  }

  void ReadRemote(std::vector<Cold> all, ColdRows& still_cold) {
    if (all.empty()) return;
    ++helpers_.fetching;
    for (std::span<Cold> rows = all; !rows.empty() && !Stopped();) {
      rows = rows.subspan(ReadBatch(rows, still_cold));
    }
    --helpers_.fetching;
  }

  // Returns how many of the rows it has tried again.
  size_t ReadBatch(std::span<Cold> rows, ColdRows& still_cold) {
    const size_t most = std::max<size_t>(1, helpers_.window.blocks() / helpers_.fetching);
    std::set<FileRange> wanted;
    size_t count = 0;
    for (; count < rows.size(); ++count) {
      if (wanted.size() == most && !wanted.contains(rows[count].block)) break;
      wanted.insert(rows[count].block);
    }
    const auto start = std::chrono::steady_clock::now();
    const FileBlocks blocks = owner_.bridge_.ReadTogether({wanted.begin(), wanted.end()});
    helpers_.window.NoteBatch(
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start));
    const size_t before = still_cold.remote.size();
    for (Cold& row : rows.first(count)) {
      Probe(std::move(row.key), blocks, nullptr, still_cold);
    }
    // A block that was not to be had is no failure if a compaction has just replaced its table.
    for (const Cold& row : std::span(still_cold.remote).subspan(before)) {
      if (wanted.contains(row.block)) failed_ = true;
    }
    return count;
  }

  void Probe(Bytes key, const FileBlocks& blocks, const FileRange* awaited, ColdRows& cold) {
    CacheProbe probe(blocks, awaited);
    if (Stopped() || TryGet(key)) return;
    if (std::optional<CacheProbe::Miss> miss = probe.TakeMiss()) {
      (miss->local ? cold.local : cold.remote).push_back({std::move(key), std::move(miss->block)});
    } else {
      LeaveAlone(std::move(key));
    }
  }

  void LeaveAlone(Bytes key) {
    const std::lock_guard lock(mutex_);
    lone_.push_back(std::move(key));
  }

  void ReadInTurn(std::span<Bytes> row_keys) {
    const ScopedRole role(ThreadRole::kPrefetcher);
    for (Bytes& key : row_keys) {
      if (Stopped() || !TryGet(key)) return;
    }
  }

  // Takes the key if it succeeds.
  bool TryGet(Bytes& key) {
    std::optional<Bytes> value;
    if (!owner_.get_(key, value)) return false;
    bytes_ += value ? value->size() : 0;
    const std::lock_guard lock(mutex_);
    fetched_.emplace(std::move(key), std::move(value));
    return true;
  }

  RowFetcher& owner_;
  ReadHelpers& helpers_;
  const bool from_holders_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<bool> failed_ = false;
  std::mutex mutex_;
  FetchedRows fetched_;
  std::vector<Bytes> lone_;  // Rows that no batch can serve.
};

FetchedRows RowFetcher::GetMany(std::vector<Bytes> row_keys) {
  return Fetch(*this, /*from_holders=*/true).Run(std::move(row_keys));
}

FetchedRows RowFetcher::GetCached(std::vector<Bytes> row_keys) {
  return Fetch(*this, /*from_holders=*/false).Run(std::move(row_keys));
}

}  // namespace harbor
