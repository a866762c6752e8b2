#include "log/rocks/get_many.h"

#include <algorithm>
#include <latch>
#include <mutex>
#include <set>

#include "log/rocks/thread_role.h"
#include "log/state/large_rows.h"

namespace harbor {
namespace {

constexpr size_t kMaxFetchedBytes = 4 * kMiB;
constexpr int kMaxHardReadHelpers = 16;
constexpr size_t kMinHardReadsPerThread = 2;
// A lookup takes CPU, for its filters and to unpack its block, so many are shared among threads.
constexpr int kMaxLookupHelpers = 6;
constexpr size_t kMinLookupsPerThread = 96;
constexpr size_t kMaxRemembered = 4096;
// To unpack them takes the loop about 0.3 ms.
constexpr size_t kMostLoopBlocks = 24;

}  // namespace

class RowFetcher::Fetch {
 public:
  enum class Effort : uint8_t { kThisNode, kEasyRows, kAllRows };

  Fetch(RowFetcher& owner, Effort effort)
      : owner_(owner), helpers_(owner.helpers_), tree_(owner.snapshot_.Tree()), effort_(effort) {}

  FetchedRows Run(std::vector<Bytes> row_keys) {
    std::ranges::sort(row_keys);
    row_keys.erase(std::unique(row_keys.begin(), row_keys.end()), row_keys.end());
    fetched_.reserve(row_keys.size());
    if (tree_) {
      Share(row_keys, kMinLookupsPerThread, kMaxLookupHelpers, &Fetch::ReadInRounds);
    } else {
      hard_ = std::move(row_keys);
    }
    // Here no helper is at work, and RocksDB, which cannot throw, has not been asked.
    if (met_large_row_) LargeRowTurn::Foresee(kMaxValueBytes);
    if (effort_ == Effort::kAllRows) {
      Share(hard_, kMinHardReadsPerThread, kMaxHardReadHelpers, &Fetch::ReadInTurn);
    }
    LargeRowTurn::Foresee(0);
    return std::move(fetched_);
  }

 private:
  struct Unfinished {
    std::vector<Lookup> local;
    std::vector<Lookup> remote;
  };

  // After one failure more are likely, and each may take long.
  bool GivenUp() const { return failed_ || bytes_ > kMaxFetchedBytes; }

  // Each thread takes one stretch of the sorted rows, since neighbours often share a block.
  void Share(std::span<Bytes> rows, size_t least_stretch, int most_helpers,
             void (Fetch::*read)(std::span<Bytes>)) {
    if (rows.empty() || GivenUp()) return;
    const size_t idle = std::max(0, most_helpers - helpers_.busy);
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
    Unfinished left;
    for (Bytes& key : row_keys) {
      if (std::optional<Lookup> stopped = Recall(key)) {
        left.remote.push_back(std::move(*stopped));
      } else {
        GoOn(Lookup(std::move(key)), {}, left);
      }
    }
    // Local blocks come first, since those rows mostly go on to need a remote one.
    while (!left.local.empty() || (effort_ != Effort::kThisNode && !left.remote.empty())) {
      if (left.local.empty()) ReadRemote(std::exchange(left.remote, {}), left);
      for (Lookup& row : std::exchange(left.local, {})) {
        GoOn(std::move(row), {}, left);
      }
    }
    if (!left.remote.empty()) Remember(std::move(left.remote));
  }

  void Remember(std::vector<Lookup> rows) {
    const std::lock_guard lock(owner_.mutex_);
    if (owner_.stopped_.size() >= kMaxRemembered) owner_.stopped_.clear();
    for (Lookup& row : rows) {
      Bytes key = row.key;
      owner_.stopped_.emplace(std::move(key), Stopped{tree_, std::move(row)});
    }
  }

  std::optional<Lookup> Recall(const Bytes& key) {
    if (effort_ == Effort::kThisNode) return std::nullopt;
    const std::lock_guard lock(owner_.mutex_);
    auto taken = owner_.stopped_.extract(key);
    if (!taken || taken.mapped().tree.lock() != tree_) return std::nullopt;
    return std::move(taken.mapped().lookup);
  }

  void ReadRemote(std::vector<Lookup> all, Unfinished& left) {
    ++helpers_.fetching;
    for (std::span<Lookup> rows = all; !rows.empty() && !GivenUp();) {
      rows = rows.subspan(ReadBatch(rows, left));
    }
    --helpers_.fetching;
  }

  // Returns how many of the rows it has tried again.
  size_t ReadBatch(std::span<Lookup> rows, Unfinished& left) {
    const size_t most = std::max<size_t>(1, helpers_.window.width() / helpers_.fetching);
    std::set<FileRange> wanted;
    size_t count = 0;
    for (; count < rows.size(); ++count) {
      if (wanted.size() == most && !wanted.contains(rows[count].lacking)) break;
      wanted.insert(rows[count].lacking);
    }
    const auto start = std::chrono::steady_clock::now();
    const FileBlocks blocks = owner_.bridge_.ReadTogether({wanted.begin(), wanted.end()});
    helpers_.window.NoteReturn(
        helpers_.window.width(),
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start));
    const size_t before = left.remote.size();
    for (Lookup& row : rows.first(count)) {
      GoOn(std::move(row), blocks, left);
    }
    // A block that was not to be had is no failure if a compaction has just replaced its table.
    for (const Lookup& row : std::span(left.remote).subspan(before)) {
      if (wanted.contains(row.lacking)) failed_ = true;
    }
    return count;
  }

  void GoOn(Lookup row, const FileBlocks& fetched, Unfinished& left) {
    using enum Lookup::Outcome;
    if (GivenUp()) return;
    switch (tree_->Search(row, fetched)) {
      case kAbsent:
      case kFound:
        return Finish(std::move(row.key), std::move(row.value));
      case kLacksLocal:
        return left.local.push_back(std::move(row));
      case kLacksRemote:
        return left.remote.push_back(std::move(row));
      case kHard:
        const std::lock_guard lock(mutex_);
        met_large_row_ |= row.is_large;
        hard_.push_back(std::move(row.key));
    }
  }

  void ReadInTurn(std::span<Bytes> row_keys) {
    const ScopedRole role(ThreadRole::kPrefetcher);
    for (Bytes& key : row_keys) {
      std::optional<Bytes> value;
      if (GivenUp() || !owner_.snapshot_.GetHard(key, value)) return;
      Finish(std::move(key), std::move(value));
    }
  }

  void Finish(Bytes key, std::optional<Bytes> value) {
    bytes_ += value ? value->size() : 0;
    const std::lock_guard lock(mutex_);
    fetched_.emplace(std::move(key), std::move(value));
  }

  RowFetcher& owner_;
  ReadHelpers& helpers_;
  const std::shared_ptr<const TreeSearch> tree_;
  const Effort effort_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<bool> failed_ = false;
  std::mutex mutex_;
  FetchedRows fetched_;
  std::vector<Bytes> hard_;
  bool met_large_row_ = false;
};

FetchedRows RowFetcher::GetMany(std::vector<Bytes> row_keys) {
  return Fetch(*this, Fetch::Effort::kAllRows).Run(std::move(row_keys));
}

FetchedRows RowFetcher::GetCached(std::vector<Bytes> row_keys) {
  return Fetch(*this, Fetch::Effort::kThisNode).Run(std::move(row_keys));
}

// Once any row needs a thread, that may as well ask for the others' blocks too.
Task<FetchedRows> RowFetcher::GetOnLoop(std::shared_ptr<const TreeSearch> tree,
                                        std::vector<Bytes> row_keys) {
  using enum Lookup::Outcome;
  FetchedRows rows;
  if (!tree || !tree->FiltersFit()) co_return rows;
  std::vector<Lookup> lookups;
  lookups.reserve(row_keys.size());
  for (Bytes& key : row_keys) {
    lookups.emplace_back(std::move(key)).on_loop = true;
  }
  size_t local_reads = 0;
  for (FileBlocks blocks;;) {
    std::set<FileRange> wanted;
    for (Lookup& row : std::exchange(lookups, {})) {
      Lookup::Outcome outcome = tree->Search(row, blocks);
      while (outcome == kLacksLocal && ++local_reads <= kMostLoopBlocks) {
        std::optional<Bytes> block = tree->ReadFromMemory(row);
        if (!block) break;
        blocks.emplace(row.lacking, std::move(*block));
        outcome = tree->Search(row, blocks);
      }
      if (outcome == kLacksLocal || outcome == kHard) co_return rows;
      if (outcome == kLacksRemote) {
        wanted.insert(lookups.emplace_back(std::move(row)).lacking);
      } else {
        rows.emplace(std::move(row.key), std::move(row.value));
      }
    }
    if (wanted.empty() || wanted.size() > kMostLoopBlocks) co_return rows;
    blocks = co_await bridge_.ReadOnLoop({wanted.begin(), wanted.end()});
    if (blocks.size() < wanted.size()) co_return rows;
  }
}

FetchedRows RowFetcher::GetEasy(BytesView row_key) {
  return Fetch(*this, Fetch::Effort::kEasyRows).Run({Bytes(row_key)});
}

}  // namespace harbor
