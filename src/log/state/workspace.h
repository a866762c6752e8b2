#pragma once

#include <limits>

#include "log/state/job.h"
#include "log/state/prefetched.h"

namespace harbor {

// A Transaction that only reads.
class Reading {
 public:
  // It throws NeedsThread rather than hide a key that expired after `stop_after_ms`.
  static std::unique_ptr<Reading> Create(std::shared_ptr<const Snapshot> snapshot, LogTime time,
                                         std::optional<WallMs> stop_after_ms = {});
  virtual ~Reading() = default;

  virtual Transaction& transaction() = 0;
  // While it has `rows`, which are of its snapshot, a read that could wait or take long throws
  // NeedsThread.
  virtual void SetOnLoop(std::shared_ptr<const Prefetched> rows) = 0;
  // The latest sure end of a deadline that hid a key, or 0. The log must reach it before a reply is
  // shown, or an owner with a slower clock could bring the key back.
  virtual WallMs latest_expiry_seen() const = 0;
  // The present time if the job has asked for it, as TTL does, or else 0. It must have passed
  // before a reply is shown.
  virtual WallMs time_told() const = 0;
};

// What entries have done to the number of collections that expire.
struct DeadlineChanges {
  int64_t added = 0;  // By clients, less those that they have deleted or made to last.
  int64_t swept = 0;
};

// Where a primary's writes become entries, one batch after another. Remembers entries until the
// engine has applied them. Used by one thread at a time.
class Workspace {
 public:
  // `snapshot` is at the end of the log. Blocks.
  static std::unique_ptr<Workspace> Create(const Snapshot& snapshot);
  virtual ~Workspace() = default;

  // Starts a batch after the last one. Its time never goes back. Entries after `oldest_fetch`
  // stay remembered even if they are applied.
  virtual Transaction& Begin(std::shared_ptr<const Snapshot> snapshot, LogTime time,
                             Position oldest_fetch) = 0;
  Transaction& Begin(std::shared_ptr<const Snapshot> snapshot, LogTime time) {
    return Begin(std::move(snapshot), std::move(time), std::numeric_limits<Position>::max());
  }
  // Reads from `rows` where it can, until the next call or batch. False if they are null, or older
  // than what it remembers.
  virtual bool Use(std::shared_ptr<const Prefetched> rows) = 0;
  // While it is set, a read that could wait or take long throws NeedsThread.
  virtual void SetOnLoop(bool on_loop) = 0;
  // While it is set, entries may only delete, and change the expiry of hashes and short strings.
  virtual void SetDisksFull(bool full) = 0;
  // While it is set, they may not even do that.
  virtual void SetDeletesWait(bool wait) = 0;
  // An entry with a kind of effect above this level is refused. At first it is the newest.
  virtual void SetLevel(FormatLevel level) = 0;
  // The term of the entries to come.
  virtual void SetTerm(TermId term) = 0;
  // A commit is full once it patches more than this, besides its longest string.
  virtual void SetPatchBytes(uint64_t bytes) = 0;
  // Whether SetString would now neither read nor block.
  virtual bool SetsAreBlind() const = 0;
  // The last entry ended.
  virtual Position last() const = 0;
  // The bytes of this batch's entries so far, and of the strings that they patch. The longest of
  // those is left out: many changes to one string cost a flush no more than one does.
  virtual size_t batch_bytes() const = 0;
  // The same, with the longest.
  virtual uint64_t bytes_to_flush() const = 0;
  // As Reading's, for this batch.
  virtual WallMs latest_expiry_seen() const = 0;
  // As ComingRows::Take.
  virtual std::vector<Bytes> TakeComingRows() = 0;
  // Since the last call. Abandoned entries count too.
  virtual DeadlineChanges TakeDeadlineChanges() = 0;
  // Ends the batch. With no entries it yields null, or a heartbeat if asked for one.
  virtual std::shared_ptr<const Run> Finish(bool heartbeat) = 0;
};

}  // namespace harbor
