#pragma once

#include <map>
#include <mutex>

#include "log/state/engine.h"

namespace harbor {

// Remembers the stretches of a collection's rows in which scans found only deleted ones, so that
// later scans skip them. A queue then pays for each deleted row a few times, and not at every look
// at its head. A collection is the rows that share a FieldsPrefix. Nothing here is stored.
// Thread-safe.
//
// The engine's writes are numbered, and a snapshot shows the first so many. The invariant: no write
// after a span's `since` has put a row in it, and a *proven* span had no row after write `since`.
// A scan may be of an old snapshot, so a span that it finds is at first only watched. It is proven
// by a later scan, whose snapshot shows all the writes that were not watched.
class EmptySpans : public std::enable_shared_from_this<EmptySpans> {
 public:
  // Call one of these for each write, in order, before any snapshot shows it.
  void NoteEntries(std::span<const std::shared_ptr<const Run>> runs);
  void NoteUnknownRows();

  // The same rows as `rows`, which must show exactly the first `writes`.
  std::shared_ptr<const Snapshot> Skipping(std::shared_ptr<const Snapshot> rows, uint64_t writes);

 private:
  class SkippingSnapshot;

  struct Span {
    Bytes end;
    uint64_t since = 0;
    bool proven = false;
    bool used = true;  // Since room was last made.
    uint8_t cuts = 0;
  };
  using Spans = std::map<Bytes, Span, std::less<>>;  // By first key. They never overlap.

  struct Skip {
    Bytes from;
    Bytes to;
  };

  // The next stretch that starts in [from, to) and is empty after `writes`.
  std::optional<Skip> NextSkip(BytesView from, BytesView to, uint64_t writes);
  // The same for a scan that goes down from `to`.
  std::optional<Skip> LastSkip(BytesView from, BytesView to, uint64_t writes);
  void NoteEmpty(BytesView from, BytesView to, uint64_t writes);

  // These need the lock.
  Spans::iterator FirstEndingAfter(BytesView key);
  void CutAt(BytesView key);
  void Join(BytesView from, BytesView to);
  void MakeRoom();

  std::mutex mutex_;
  Spans spans_;
  uint64_t writes_ = 0;
};

}  // namespace harbor
