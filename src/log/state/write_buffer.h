#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "log/state/row_layer.h"
#include "log/state/rows.h"

namespace harbor {

// Changes that are not in a table yet, with every version of each row. A write is one append
// and one hash lookup. Order is paid for only by those who scan, and once by the flush.
// One thread writes at a time; views may be read from any thread meanwhile.
class WriteBuffer : public std::enable_shared_from_this<WriteBuffer> {
 public:
  // What a deleted prefix, or a row that the flush must read, counts as.
  static constexpr size_t kReadCostBytes = kKiB;

  explicit WriteBuffer(size_t expected_rows);
  ~WriteBuffer();

  // Takes encoded entries.
  void Apply(BytesView entries);
  void Apply(const Effect& effect);
  // `row_key` must be well formed.
  void Put(BytesView row_key, BytesView value);

  // These are for the thread whose turn it is to write.
  // Counts what the flush will have to read too, so that no flush is very long.
  size_t bytes() const { return bytes_; }
  size_t largest_value() const { return largest_value_; }
  // Of the strings that the flush has to write again, but for the longest.
  uint64_t patched_bytes() const { return patched_bytes_ - longest_patched_; }
  size_t rows() const { return headers_.rows + others_.rows; }

  // The changes so far. Later ones do not show.
  class View : public RowLayer {
   public:
    // Each in order.
    virtual std::vector<Bytes> DeletedPrefixes() const = 0;
    virtual std::vector<Bytes> PatchedRows() const = 0;
  };
  std::shared_ptr<const View> TakeView() const;
  // One that shows later changes too, for the thread that writes.
  std::shared_ptr<const View> TakeLiveView() const;

 private:
  struct Version;
  struct Key;
  struct Table;
  class ViewAt;
  class MergingCursor;
  using Sorted = std::vector<const Key*>;

  // The keys that start with one byte, so that a scan of hashes does not sort the strings.
  struct Range {
    char first_byte;
    std::atomic<const Key*> newest = nullptr;
    std::mutex mutex;
    const Key* newest_sorted = nullptr;
    std::vector<std::shared_ptr<const Sorted>> segments;  // Each under half of the one before.
  };

  struct Index {
    std::atomic<Table*> table = nullptr;
    std::vector<std::unique_ptr<Table>> tables;  // Readers may still be in an outgrown one.
    size_t rows = 0;
  };

  void Add(BytesView key, uint64_t hash, bool deleted, BytesView value_head, BytesView value_tail);
  void AddChange(const RowChange& change, uint64_t hash);
  void AddPatch(const RowChange& change, uint64_t hash);
  // The number of the last change up to `change` that put or deleted this key, or 0.
  uint32_t LastChange(BytesView key, uint32_t change) const;
  // The steps from `latest` back to the change `since`, in order.
  static Bytes StepsOf(const Version* latest, uint32_t since);
  Key* NewKey(BytesView bytes);
  void* Allocate(size_t size);
  void Grow(Index& index, size_t slots);
  const Key* Lookup(BytesView key) const;
  static std::vector<std::shared_ptr<const Sorted>> SortedSegments(Range& range);

  // Each SET looks for a collection's header. Those are often few, and apart they stay in the CPU's
  // cache.
  Index headers_;
  Index others_;
  mutable std::array<Range, 8> ranges_;

  std::vector<std::unique_ptr<char[]>> chunks_;
  std::span<char> free_;
  std::array<RowChange, 16> staged_;
  uint32_t changes_ = 0;
  size_t largest_value_ = 0;
  uint64_t patched_bytes_ = 0;
  size_t longest_patched_ = 0;
  size_t bytes_ = 0;
};

}  // namespace harbor
