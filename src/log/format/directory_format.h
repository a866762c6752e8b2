#pragma once

// A directory extent is a run of records: a snapshot, and then lists of edits. The first list is
// written once the pointer has moved here, which lets the pointer be rebuilt from the blocks. A
// record takes as many stripes as it needs, and counts only if it is whole. See
// docs/internals/formats.md.

#include "log/format/formats.h"

namespace harbor {

struct DirectoryStripe {
  Bytes part;
  bool more = false;           // The record goes on in the next stripe.
  std::optional<Extent> self;  // In stripe 0.
  HARBOR_FIELDS(part, more, self);
};

// The payload of the stripe that holds the next `limit` bytes of a record.
StoredPayload TakeDirectoryStripe(const StripeKeys& keys, BytesView& record, size_t limit,
                                  std::optional<Extent> self = {});

// Leaves out the incarnations of sealed extents' holders, which no later epoch needs.
Bytes PackSnapshot(const DirectoryState& state);

struct DirectorySnapshot {
  Extent self;  // As the pointer first named it: up to the end of the snapshot.
  DirectoryState state;
};

// Adds up a directory extent's stripes, in order.
class DirectoryReplay {
 public:
  // Throws kRefused for another version, and kCorrupt.
  void Add(const StripeKeys& keys, const Stripe& stripe);

  uint64_t offset() const { return offset_; }  // Of the next stripe.
  size_t records() const { return records_; }
  // Its state is empty until there is a record.
  DirectorySnapshot& directory() { return directory_; }
  const DirectorySnapshot& directory() const { return directory_; }

 private:
  uint64_t offset_ = 0;
  size_t records_ = 0;
  Bytes unfinished_;
  DirectorySnapshot directory_;
};

// The stripes must hold the whole snapshot.
DirectorySnapshot ReplayDirectory(const StripeKeys& keys, std::span<const Stripe> stripes);

}  // namespace harbor
