#include "log/rocks/table_keeper.h"

#include <algorithm>

#include "core/runtime/for_each.h"

namespace harbor {
namespace {

// Until a new owner has them, each lookup asks holders for a piece of filter from every run.
constexpr size_t kTailsAtOnce = 8;
constexpr Duration kLookInterval = 2s;
constexpr Duration kRetryInterval = 10s;
// A small read of a lost range costs about what decoding this much of it in one piece does. So
// the whole is decoded once the small reads have cost as much, which at worst doubles the work.
constexpr size_t kBytesPerRead = 64 * kKiB;
constexpr size_t kLeastReads = 2;
constexpr Duration kCountingPeriod = 1min;
constexpr size_t kMaxCountedRanges = 16384;

std::vector<std::shared_ptr<LocalTable>> WithoutTails(const LocalTables& tables) {
  std::vector<std::shared_ptr<LocalTable>> all = tables.All();
  std::erase_if(all, [](const auto& table) { return !table->WantsTail(); });
  std::ranges::reverse(all);
  return all;
}

Task<Done> FetchInTurn(std::shared_ptr<FileBridge> bridge, std::shared_ptr<LocalTable> table,
                       const AdmitFill& admit) {
  const std::optional<TableEnd> end = table->KnownEnd();
  if (!end || !table->WantsTail()) co_return {};
  co_await admit(table->size() - end->tail_offset);
  co_await BlockingOnTables([=] { table->FetchTail(*bridge, Priority::kCompaction); });
  co_return {};
}

}  // namespace

Task<bool> FetchTails(std::shared_ptr<FileBridge> bridge, std::shared_ptr<LocalTables> tables,
                      AdmitFill admit) {
  // Finding all first keeps a fetch from displacing a tail that is here, as if nobody wanted it.
  std::vector<std::shared_ptr<LocalTable>> wanting = WithoutTails(*tables);
  co_await ForEach<Done>(wanting.size(), kTailsAtOnce, [&](size_t i) {
    return BlockingOnTables([bridge, table = wanting[i]] {
      table->FindTail(*bridge, Priority::kFlush);
      return Done{};
    });
  });
  wanting = WithoutTails(*tables);
  co_await ForEach<Done>(wanting.size(), kTailsAtOnce,
                         [&](size_t i) { return FetchInTurn(bridge, wanting[i], admit); });
  const bool has_all = WithoutTails(*tables).empty();
  co_return has_all;
}

TableKeeper::TableKeeper(FileStore& files, std::shared_ptr<FileBridge> bridge,
                         std::shared_ptr<LocalTables> tables, Mutex& decoding, AdmitFill admit)
    : files_(files), bridge_(std::move(bridge)), tables_(std::move(tables)), decoding_(decoding) {
  bridge_->on_client_read = std::bind_front(&TableKeeper::NoteRead, this);
  scope_.Spawn(KeepTails(std::move(admit)));
  scope_.Spawn(KeepStandIns());
}

Task<> TableKeeper::KeepTails(AdmitFill admit) {
  while (true) {
    const bool all_here = co_await FetchTails(bridge_, tables_, admit);
    co_await Sleep(all_here ? kLookInterval : kRetryInterval);
  }
}

void TableKeeper::NoteRead(const FileRange& read) {
  const std::optional<FileRange> lost = files_.LostRangeAt(read.name, read.offset);
  if (!lost) return hot_.NoteRead(read);
  if (reads_of_lost_.size() >= kMaxCountedRanges || Now() > counting_since_ + kCountingPeriod) {
    reads_of_lost_.clear();
    counting_since_ = Now();
  }
  const size_t enough = std::max(kLeastReads, lost->size / kBytesPerRead);
  if (++reads_of_lost_[*lost] != enough || wanted_.size() >= kMaxCountedRanges) return;
  wanted_.push_back(*lost);
  wanted_more_.Notify();
}

Task<> TableKeeper::KeepStandIns() {
  for (Instant next_look = Now();;) {
    if (wanted_.empty()) co_await wanted_more_.Wait(stand_ins_.empty() ? kNever : next_look);
    if (!wanted_.empty()) {
      FileRange lost = std::move(wanted_.front());
      wanted_.pop_front();
      co_await FetchStandIn(std::move(lost));
    }
    if (Now() < next_look) continue;
    co_await DropNeedlessStandIns();
    next_look = Now() + kLookInterval;
  }
}

Task<> TableKeeper::FetchStandIn(FileRange lost) {
  const Mutex::Guard turn = co_await decoding_.Lock();
  const std::shared_ptr<LocalTable> table = tables_->Find(lost.name);
  if (!table || !files_.LostRangeAt(lost.name, lost.offset)) co_return;
  stand_ins_.insert(lost);
  co_await BlockingOnTables(
      [table, lost, bridge = bridge_] { table->FetchStandIn(*bridge, lost.offset, lost.size); });
}

// Their holders are back, or repair has rebuilt them.
Task<> TableKeeper::DropNeedlessStandIns() {
  std::vector<FileRange> needless;
  for (const FileRange& range : stand_ins_) {
    if (!files_.LostRangeAt(range.name, range.offset)) needless.push_back(range);
  }
  if (needless.empty()) co_return;
  for (const FileRange& range : needless) {
    stand_ins_.erase(range);
    reads_of_lost_.erase(range);
  }
  co_await BlockingOnTables([tables = tables_, needless = std::move(needless)] {
    for (const FileRange& range : needless) {
      if (const auto table = tables->Find(range.name)) table->DropStandIn(range.offset);
    }
  });
}

}  // namespace harbor
