#include "log/rocks/local_table.h"

namespace harbor {
namespace {

using Worth = LocalCache::Worth;

// Null if the bytes cannot be had just now.
LocalCache::Held FindOrAdd(LocalCache& cache, const std::string& name, uint64_t size, Worth worth,
                           KeyId key, const LocalCache::Source& source) {
  if (LocalCache::Held found = cache.Find(name, size, worth, key)) return found;
  try {
    return cache.Add(name, size, worth, source, key);
  } catch (const Error&) {
    return nullptr;
  }
}

}  // namespace

std::optional<LocalTable::Range> LocalTable::RangeWith(uint64_t offset, size_t size) const {
  const auto covers = [&](const Range& range) {
    return range.item && !range.item->dropped() && offset >= range.offset &&
           offset + size <= range.offset + range.size;
  };
  const std::lock_guard lock(mutex_);
  if (covers(tail_)) return tail_;
  for (const auto* ranges : {&hot_, &stand_ins_}) {
    auto after = ranges->upper_bound(offset);
    if (after == ranges->begin() || !covers((--after)->second)) continue;
    after->second.was_used = true;
    return after->second;
  }
  return std::nullopt;
}

std::optional<TableEnd> LocalTable::KnownEnd() const {
  const std::lock_guard lock(mutex_);
  return end_;
}

bool LocalTable::Has(uint64_t offset, size_t size) const {
  return RangeWith(offset, size).has_value();
}

bool LocalTable::Read(uint64_t offset, std::span<char> out, bool may_wait) const {
  const std::optional<Range> range = RangeWith(offset, out.size());
  return range && cache_->Read(range->item, offset - range->offset, out, may_wait);
}

std::optional<Bytes> LocalTable::ReadFromMemory(uint64_t offset, size_t size) const {
  const std::optional<Range> range = RangeWith(offset, size);
  if (!range || !cache_->IsInMemory(range->item, offset - range->offset, size)) return std::nullopt;
  Bytes bytes(size, '\0');
  const bool is_read = cache_->Read(range->item, offset - range->offset, bytes, /*may_wait=*/false);
  return is_read ? std::optional(std::move(bytes)) : std::nullopt;
}

uint64_t LocalTable::TailOffset() const {
  const std::lock_guard lock(mutex_);
  return end_ ? end_->tail_offset : 0;
}

bool LocalTable::WantsTail() const {
  const std::lock_guard lock(mutex_);
  return cache_ && !given_up_ && (!tail_.item || tail_.item->dropped());
}

// Always from the stripes, since it decides which local files are believed.
std::optional<TableEnd> LocalTable::End(FileBridge& bridge, Priority priority) {
  std::unique_lock lock(mutex_);
  if (!cache_ || given_up_) return std::nullopt;
  if (end_) return end_;
  lock.unlock();
  try {
    key_ = bridge.KeyOf(name_);
    const size_t size = std::min(size_, kTableEndBytes);
    TableEnd end = ParseTableEnd(bridge.Read({name_, size_ - size, size}, priority), size_);
    lock.lock();
    end_ = std::move(end);
  } catch (const Error& error) {
    lock.lock();
    if (error.fault() == Fault::kCorrupt) given_up_ = true;
  }
  return end_;
}

std::string LocalTable::CacheName(const TableEnd& end, const Range& range) const {
  return fmt::format("{}-{}-{}", end.identity, range.offset, range.size);
}

void LocalTable::FindTail(FileBridge& bridge, Priority priority) {
  const std::optional<TableEnd> end = End(bridge, priority);
  if (!end) return;
  Range tail{end->tail_offset, size_ - end->tail_offset};
  tail.item = cache_->Find(CacheName(*end, tail), tail.size, Worth::kHigh, key_);
  Keep(std::move(tail), Purpose::kTail);
}

void LocalTable::FetchTail(FileBridge& bridge, Priority priority) {
  const std::optional<TableEnd> end = End(bridge, priority);
  if (!end) return;
  Range tail{end->tail_offset, size_ - end->tail_offset};
  tail.item = FindOrAdd(*cache_, CacheName(*end, tail), tail.size, Worth::kHigh, key_,
                        [&](uint64_t at, size_t size) {
                          return bridge.Read({name_, tail.offset + at, size}, priority);
                        });
  Keep(std::move(tail), Purpose::kTail);
}

void LocalTable::FetchStandIn(FileBridge& bridge, uint64_t offset, size_t size) {
  const std::optional<TableEnd> end = End(bridge, Priority::kRead);
  if (!end) return;
  Range range{offset, size};
  Bytes whole;  // A lost range decodes most cheaply in one piece.
  range.item = FindOrAdd(*cache_, CacheName(*end, range), size, Worth::kLow, key_,
                         [&](uint64_t at, size_t some) {
                           if (whole.empty())
                             whole = bridge.Read({name_, offset, size}, Priority::kRead);
                           return whole.substr(at, some);
                         });
  Keep(std::move(range), Purpose::kStandIn);
}

void LocalTable::FetchHot(FileBridge& bridge, uint64_t offset, size_t size) {
  const std::optional<TableEnd> end = End(bridge, Priority::kCompaction);
  if (!end) return;
  Range range{offset, size};
  // A stand-in may have the same bounds, but is dropped at another time.
  range.item = FindOrAdd(*cache_, CacheName(*end, range) + "-hot", size, Worth::kLow, key_,
                         [&](uint64_t at, size_t some) {
                           return bridge.Read({name_, offset + at, some}, Priority::kCompaction);
                         });
  Keep(std::move(range), Purpose::kHot);
}

size_t LocalTable::DropUnusedHot() {
  std::vector<LocalCache::Held> unused;
  std::unique_lock lock(mutex_);
  std::erase_if(hot_, [&unused](const auto& entry) {
    if (std::exchange(entry.second.was_used, false)) return false;
    unused.push_back(entry.second.item);
    return true;
  });
  const size_t left = hot_.size();
  lock.unlock();
  for (const LocalCache::Held& item : unused) {
    cache_->Drop(item);
  }
  return left;
}

void LocalTable::Keep(Range range, Purpose purpose) {
  if (!range.item) return;
  std::unique_lock lock(mutex_);
  if (given_up_) {
    lock.unlock();
    cache_->Drop(range.item);
    return;
  }
  auto& ranges = purpose == Purpose::kHot ? hot_ : stand_ins_;
  Range& place = purpose == Purpose::kTail ? tail_ : ranges[range.offset];
  place = std::move(range);
}

void LocalTable::DropStandIn(uint64_t offset) {
  std::unique_lock lock(mutex_);
  const auto taken = stand_ins_.extract(offset);
  lock.unlock();
  if (taken) cache_->Drop(taken.mapped().item);
}

void LocalTable::DropAll() {
  std::unique_lock lock(mutex_);
  given_up_ = true;
  const Range tail = std::exchange(tail_, {});
  std::multimap<uint64_t, Range> others;
  others.merge(stand_ins_);
  others.merge(hot_);
  lock.unlock();
  if (tail.item) cache_->Drop(tail.item);
  for (const auto& [offset, range] : others) {
    cache_->Drop(range.item);
  }
}

std::shared_ptr<LocalTable> LocalTables::Add(const std::string& name, uint64_t size) {
  auto table = std::make_shared<LocalTable>(cache_, name, size);
  const std::lock_guard lock(mutex_);
  HARBOR_CHECK(tables_.emplace(name, table).second);
  return table;
}

std::shared_ptr<LocalTable> LocalTables::Find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = tables_.find(name);
  return found == tables_.end() ? nullptr : found->second;
}

std::shared_ptr<LocalTable> LocalTables::Take(const std::string& name) {
  const std::lock_guard lock(mutex_);
  auto taken = tables_.extract(name);
  return taken ? std::move(taken.mapped()) : nullptr;
}

std::vector<std::shared_ptr<LocalTable>> LocalTables::All() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<LocalTable>> all;
  all.reserve(tables_.size());
  for (const auto& [name, table] : tables_) {
    all.push_back(table);
  }
  return all;
}

}  // namespace harbor
