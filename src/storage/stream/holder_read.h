#pragma once

// What all readers of extents share: whom to ask, how long to wait, and what counts as damage.

#include "storage/blocks/messages.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// Block indices, best first: healthy holders before others, then quick before slow, data before
// parity, and this node first among plain copies.
std::vector<size_t> ByPreference(const Cluster& cluster, const Extent& extent);

// How long to wait for a holder's bytes before asking others too.
Duration HedgeDelay(Priority priority, size_t bytes);

size_t TotalSize(std::span<const ByteRange> ranges);

// Reads from one copy, one range after another, or else their `sum`. Throws kCorrupt if the copy is
// missing, short or unreadable.
Task<Bytes> ReadFromHolder(Cluster& cluster, Holder holder, std::vector<ByteRange> ranges,
                           Priority priority, std::optional<CellSum> sum = {});

// The same for cells of a table's copy `block`. Also throws kCorrupt if it is not the writer's.
Task<Bytes> ReadCheckedFromHolder(Cluster& cluster, const Extent& extent, size_t block,
                                  std::vector<ByteRange> ranges, Priority priority);

CopySource SourceAt(Cluster& cluster, const Holder& holder, Priority priority);
CopySource SourceAt(Intake& intake, const Holder& holder);

[[noreturn]] void FailUnreadable(const Extent& extent, std::string_view last_problem);

}  // namespace harbor
