#include "storage/blocks/resting_tables.h"

namespace harbor {
namespace {

constexpr uint64_t kShortListingBytes = 1 * kGiB;
constexpr int64_t kTablesCountedPerSecond = 1000;

}  // namespace

void RestingTables::PutOldToRest() {
  for (; !new_tables_.empty(); new_tables_.pop_front()) {
    const auto [id, made] = new_tables_.front();
    const KnownCopy* copy = FindCopy(logs_, id);
    if (!copy) continue;
    if (Now() < made + rest_after_) return;
    KnownLog& log = logs_[id.log];
    if (copy->finished < copy->turns || copy->deleting || log.removing.locked()) {
      NoteNew(id);
      continue;
    }
    // A fence would call a forgotten copy of a log absent, and so could shorten the log.
    HARBOR_CHECK(IsTable(id));
    HARBOR_CHECK(copy->stored <= copy->accepted);
    Tally& tally = tallies_[id.log];
    tally.may_have_any = true;
    tally.bytes += copy->stored;
    tally.last_rested = std::max(tally.last_rested, id);
    log.copies.erase(id);
  }
}

void RestingTables::NoteRemoved(LogId log, uint64_t size) {
  Tally& tally = tallies_[log];
  const uint64_t freed = std::min(size, tally.bytes);
  tally.bytes -= freed;
  space_.GiveBack(freed);
}

std::vector<StoredCopy> RestingTables::Count(LogId log, const CopyFiles::Lengths& found) {
  const auto& known = logs_[log].copies;
  std::vector<StoredCopy> resting;
  uint64_t bytes = 0;
  for (const auto& [id, length] : found) {
    if (!IsTable(id) || known.contains(id)) continue;
    resting.push_back({id, length});
    bytes += length;
  }
  Tally& tally = tallies_[log];
  space_.Correct(std::exchange(tally.bytes, bytes), bytes);
  tally.may_have_any = !resting.empty();
  tally.counted = true;
  return resting;
}

bool RestingTables::MayHave(const CopyId& copy) {
  return IsTable(copy) && MayHaveAny(copy.log) && FindCopy(logs_, copy) == nullptr;
}

bool RestingTables::IsTooOld(const CopyId& copy) {
  return IsTable(copy) && copy <= tallies_[copy.log].last_rested;
}

bool RestingTables::QuickToList(LogId log) {
  return Counted(log) && tallies_[log].bytes < kShortListingBytes;
}

uint64_t RestingTables::TableBytes() {
  if (Now() < count_again_at_) return table_bytes_;
  count_again_at_ = Now() + 1s * (std::ssize(new_tables_) / kTablesCountedPerSecond);
  uint64_t bytes = 0;
  for (const auto& [log, tally] : tallies_) {
    bytes += tally.bytes;
  }
  for (const auto& [id, made] : new_tables_) {
    if (const KnownCopy* copy = FindCopy(logs_, id)) bytes += copy->stored;
  }
  return table_bytes_ = bytes;
}

}  // namespace harbor
