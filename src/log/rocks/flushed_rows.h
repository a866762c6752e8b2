#pragma once

#include "log/state/write_buffer.h"

namespace harbor {

// `may_stand_alone` says that the row's bytes last as long as the changes, and that no deleted
// prefix could span a cut beside it.
using FlushedRowVisitor =
    std::function<void(BytesView key, RowLayer::Value value, bool may_stand_alone)>;

// Visits, in order, the rows that a table needs in order to hold `changes` above `tables`. Entries
// are applied without reads, so what they leave open is read here, side by side:
//
// - A patched row becomes a whole one, so compaction can judge any row's expiry by itself.
// - A deleted prefix with few rows becomes their deletes, since RocksDB keeps every range delete
//   of a table in memory. Not if the disks are full: those deletes can take twenty times the space
//   of the entries, by which they are rationed.
// - Of many deletes in one collection, those that hide no stored row are left out. A queue's rows
//   mostly come and go within one buffer.
//
// Yields the other deleted prefixes, in order. Blocks, and throws kUnavailable.
std::vector<Bytes> VisitFlushedRows(const WriteBuffer::View& changes,
                                    std::shared_ptr<const Snapshot> tables,
                                    const FlushedRowVisitor& visit, bool disks_are_full = false);

}  // namespace harbor
