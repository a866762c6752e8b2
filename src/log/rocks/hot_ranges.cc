#include "log/rocks/hot_ranges.h"

#include <algorithm>

#include "core/runtime/future.h"

namespace harbor {
namespace {

// Each is a file, and the cache keeps few open.
constexpr uint64_t kRangeBytes = 16 * kMiB;
// A small read of a holder costs about what copying this much does. So a range is copied once its
// reads have cost as much, which at worst doubles the work.
constexpr size_t kBytesPerRead = 32 * kKiB;
// Small tables are soon merged away.
constexpr size_t kLeastReads = 384;

}  // namespace

HotRanges::HotRanges(std::shared_ptr<FileBridge> bridge, std::shared_ptr<LocalTables> tables,
                     Mutex& turn, Duration period)
    : bridge_(std::move(bridge)), tables_(std::move(tables)), turn_(turn) {
  scope_.Spawn(CopyWanted());
  scope_.Spawn(DropUnused(period));
}

void HotRanges::NoteRead(const FileRange& read) {
  const std::shared_ptr<LocalTable> table = tables_->Find(read.name);
  const uint64_t rows_end = table ? table->TailOffset() : 0;
  // A scan or a large value has fetched its bytes in bulk already.
  if (read.offset >= rows_end || read.size > kBytesPerRead) return;
  const uint64_t offset = read.offset / kRangeBytes * kRangeBytes;
  FileRange range{read.name, offset, std::min(kRangeBytes, rows_end - offset)};
  if (++reads_[range] != std::max(kLeastReads, range.size / kBytesPerRead)) return;
  wanted_.push_back(std::move(range));
  wanted_more_.Notify();
}

Task<> HotRanges::CopyWanted() {
  while (true) {
    while (wanted_.empty()) {
      co_await wanted_more_.Wait();
    }
    const FileRange range = std::move(wanted_.front());
    wanted_.pop_front();
    const Mutex::Guard turn = co_await turn_.Lock();
    const std::shared_ptr<LocalTable> table = tables_->Find(range.name);
    if (!table) continue;
    const Instant began = Now();
    co_await BlockingOnTables(
        [table, range, bridge = bridge_] { table->FetchHot(*bridge, range.offset, range.size); });
    may_have_copies_ = true;
    // Ranges often turn hot together. A busy node copies slowly, and so rests longer.
    co_await Sleep(Now() - began);
  }
}

Task<> HotRanges::DropUnused(Duration period) {
  while (true) {
    co_await Sleep(period);
    reads_.clear();
    wanted_.clear();
    if (!std::exchange(may_have_copies_, false)) continue;
    const bool has_kept_any = co_await BlockingOnTables([tables = tables_] {
      size_t kept = 0;
      for (const std::shared_ptr<LocalTable>& table : tables->All()) {
        kept += table->DropUnusedHot();
      }
      return kept > 0;
    });
    may_have_copies_ |= has_kept_any;
  }
}

}  // namespace harbor
