#include "log/rocks/flushed_rows.h"

#include <algorithm>
#include <future>

#include "core/base/error.h"
#include "log/rocks/needless_deletes.h"

namespace harbor {
namespace {

constexpr size_t kMostListedRows = 256;
constexpr size_t kMostListedKeyBytes = 64 * kKiB;
constexpr size_t kMostListedValueBytes = kMiB;
// For all of a flush, whose table stays in memory until it ends.
constexpr size_t kLeastListedBytes = kMiB;
constexpr size_t kKeysAtOnce = 512;
constexpr size_t kListingThreads = 8;
constexpr size_t kLeastPrefixesPerThread = 8;

// Nothing, if the prefix has too many rows or they cannot be read.
using Listing = std::optional<std::vector<Bytes>>;

Listing ListFewRows(const Snapshot& tables, BytesView prefix) try {
  Listing keys(std::in_place);
  size_t key_bytes = 0;
  size_t value_bytes = 0;
  tables.Scan(prefix, PrefixEnd(prefix), [&](BytesView key, BytesView value) {
    key_bytes += keys->emplace_back(key).size();
    value_bytes += value.size();
    if (keys->size() > kMostListedRows || key_bytes > kMostListedKeyBytes ||
        value_bytes > kMostListedValueBytes) {
      keys.reset();
    }
    return keys.has_value();
  });
  return keys;
} catch (const Error&) {
  return std::nullopt;
}

// Each thread takes one stretch, since neighbours often share a block.
std::vector<Listing> ListSideBySide(const Snapshot& tables, std::span<const Bytes> prefixes) {
  std::vector<Listing> listings(prefixes.size());
  const size_t stretch = std::max(kLeastPrefixesPerThread, prefixes.size() / kListingThreads);
  std::vector<std::future<void>> threads;
  for (size_t first = 0; first < prefixes.size(); first += stretch) {
    threads.push_back(std::async(std::launch::async, [&, first] {
      for (size_t i = first; i < std::min(first + stretch, prefixes.size()); ++i) {
        listings[i] = ListFewRows(tables, prefixes[i]);
      }
    }));
  }
  std::ranges::for_each(threads, &std::future<void>::get);
  return listings;
}

bool TakeRoom(const Listing& listing, size_t& room) {
  if (!listing) return false;
  size_t bytes = 0;
  for (const Bytes& key : *listing) {
    bytes += key.size();
  }
  if (bytes > room) return false;
  room -= bytes;
  return true;
}

template <class Visit>
void InGroups(std::span<const Bytes> keys, Visit visit) {
  for (size_t first = 0; first < keys.size(); first += kKeysAtOnce) {
    visit(keys.subspan(first, std::min(kKeysAtOnce, keys.size() - first)));
  }
}

// The rows that the buffer itself puts and deletes, between which the others are visited.
class OwnRows {
 public:
  OwnRows(const RowLayer& changes, const Snapshot& tables, const FlushedRowVisitor& visit,
          bool may_stand_alone)
      : cursor_(changes.Seek("", "")),
        needless_(changes, tables),
        visit_(visit),
        may_stand_alone_(may_stand_alone) {}

  // Visits those below `end`, or all if it is empty. Yields whether the next is `end` itself.
  bool VisitBelow(BytesView end) {
    for (; cursor_->valid() && (end.empty() || cursor_->key() < end); cursor_->Next()) {
      const RowLayer::Value value = cursor_->value();
      if (value || !needless_.Includes(cursor_->key()))
        visit_(cursor_->key(), value, may_stand_alone_);
    }
    return cursor_->valid() && cursor_->key() == end;
  }
  void Skip() { cursor_->Next(); }

 private:
  const std::unique_ptr<RowLayer::Cursor> cursor_;
  NeedlessDeletes needless_;
  const FlushedRowVisitor& visit_;
  const bool may_stand_alone_;
};

}  // namespace

std::vector<Bytes> VisitFlushedRows(const WriteBuffer::View& changes,
                                    std::shared_ptr<const Snapshot> tables,
                                    const FlushedRowVisitor& visit, bool disks_are_full) {
  const std::vector<Bytes> prefixes = changes.DeletedPrefixes();
  OwnRows own(changes, *tables, visit, prefixes.empty());

  std::vector<Bytes> unlisted;
  size_t room = kLeastListedBytes + prefixes.size() * WriteBuffer::kReadCostBytes;
  InGroups(prefixes, [&](std::span<const Bytes> group) {
    std::vector<Listing> listings =
        disks_are_full ? std::vector<Listing>(group.size()) : ListSideBySide(*tables, group);
    for (size_t i = 0; i < group.size(); ++i) {
      if (!TakeRoom(listings[i], room)) listings[i].reset();
      if (!listings[i]) unlisted.push_back(group[i]);
      // RocksDB cuts tables only between rows, so a range delete gets one at its start. Otherwise
      // a table of them could only be merged whole, with all that it spans.
      for (const Bytes& key : std::move(listings[i]).value_or(std::vector{group[i]})) {
        if (!own.VisitBelow(key)) visit(key, std::nullopt, false);
      }
    }
  });

  // Only strings are patched, and they sort after all fields.
  const auto whole = Layered(tables, {tables, &changes}, tables->applied());
  InGroups(changes.PatchedRows(), [&](std::span<const Bytes> group) {
    FetchedRows fetched = whole->GetMany({group.begin(), group.end()});
    for (const Bytes& key : group) {
      auto found = fetched.extract(key);
      const std::optional<Bytes> value = found ? std::move(found.mapped()) : whole->Get(key);
      if (!value) continue;
      if (own.VisitBelow(key)) own.Skip();
      visit(key, *value, false);
    }
  });
  own.VisitBelow("");
  return unlisted;
}

}  // namespace harbor
