#pragma once

#include "cluster/members/records/view.h"
#include "log/format/relayed_watermark.h"
#include "log/state/job.h"

namespace harbor {

class KeyWaiters;

// A log that this node owns, as clients use it. It may close at any time; calls then fail with
// kNotOwner if nothing was done, and otherwise with kUnknownOutcome.
class ServedLog {
 public:
  virtual ~ServedLog() = default;

  // Runs a job that may write, after all that its sender submitted before it. Yields, once its
  // entries are committed and all it read is certain, the log's position after it. Also fails, with
  // nothing done, with kReadOnly, kNoSpace or kUnavailable; and with kUnknownOutcome if its commit
  // is stuck. Once one fails with kNotOwner, so do all later ones. Callers bound the bytes they
  // have waiting.
  virtual Future<Position> Submit(std::shared_ptr<Job> job) = 0;

  // Runs a job that only reads, beside other jobs, on a state that has all committed before the
  // call.
  virtual Future<Position> Read(std::shared_ptr<Job> job) = 0;
  // The next multiple of `period` on the clock by which commits begin, if it has one.
  virtual Instant TickAfter(Instant /*time*/, Duration /*period*/) const { return {}; }

  // Where clients wait for its keys to change.
  virtual std::shared_ptr<KeyWaiters> waiters() = 0;

  // The last position that this owner has committed, with no proof that it still is the owner.
  virtual Position committed() const = 0;
  // The last committed position, linearizably.
  virtual Task<Position> ConfirmLast() = 0;
  // For a caller that will wait anyway. If ownership is likely to be proved meanwhile, this
  // names the present moment, and `committed` is confirmed once AwaitProof returns.
  virtual std::optional<uint64_t> ExpectProof() { return std::nullopt; }
  virtual Task<Done> AwaitProof(uint64_t /*moment*/) {
    co_await ConfirmLast();
    co_return {};
  }

  // Committed entries from `from` on: about `byte_limit` at most, at least one if there is one.
  // Throws kNotFound below the first retained entry.
  virtual Task<std::vector<std::shared_ptr<const Run>>> ReadLog(Position from, size_t byte_limit,
                                                                Priority priority) = 0;
  // The term of the entry there, which a log that has gone back never uses again. 0 past the end.
  virtual TermId TermAt(Position /*position*/) const { return {}; }
  // As DirectoryState's.
  virtual bool MayHaveForkedBy(Position /*position*/) const { return false; }
  virtual bool KeptKeyAt(BytesView /*key*/, Position /*position*/) const { return true; }
  // As History's.
  virtual LogTime DatesAt(Position /*position*/, WallMs time_ms) const { return time_ms; }
  // Throws kUnavailable once another cluster has been promoted, or may have been under a
  // witness's grant. Read checks this itself.
  virtual void RequireNotOutranked() const {}

  // Empty until the peer has answered this owner. A closed log keeps its last.
  virtual std::optional<Position> Watermark(std::string_view peer) const = 0;
  // The peer is being seeded, and has recorded that it cannot be promoted before it holds this.
  virtual Position SeedReach(std::string_view /*peer*/) const { return 0; }
  // The keys that the peer's watermark speaks for. Its copy may be narrower than the settings ask.
  virtual const Filter& FilterAt(const Peer& peer) const = 0;
  // False if the peer has told no owner its filter, so that FilterAt is only what the settings ask.
  virtual bool KnowsFilterOf(std::string_view peer) const = 0;
  // Whether the peer's promotion would depose this cluster.
  virtual bool MayLead(std::string_view /*peer*/) const { return false; }
  // See cluster/members/records/alone_rules.h. It covers all that is committed now.
  virtual bool AnswersAlone() const { return false; }
  // The number of the receipt that gave its watermark: see receipt_numbers.h. 0 for none.
  virtual uint64_t LastReceiptFrom(std::string_view peer) const = 0;
  // Has an entry committed soon, even if nothing is written. False if the log takes no writes.
  virtual bool Beat() = 0;
  // Has every peer in reach give a receipt soon, even if no entry can be committed.
  virtual void AskForReceipts() { Beat(); }
  virtual const Settings& settings() const = 0;
  virtual bool closed() const = 0;
  // Notified when a watermark or a seed's reach moves, and on closing.
  virtual Signal& watermark_moved() = 0;
};

// What this node knows of the watermarks of other nodes' logs.
class RelayedWatermarks {
 public:
  virtual ~RelayedWatermarks() = default;

  // It may fall, or become empty, from one call to the next.
  virtual std::optional<RelayedWatermark> Find(LogId log, std::string_view peer) const = 0;
  // The node that hears the receipts of the log's present owner. Null if none does.
  virtual const Member* RelayOf(LogId log) const = 0;
  // Notified when any may have risen.
  virtual Signal& moved() = 0;
};

// The logs of this node.
class LogRouter {
 public:
  struct Wait {
    Instant since;
    std::string reason;
  };

  virtual ~LogRouter() = default;

  // Null unless this node serves the log now.
  virtual std::shared_ptr<ServedLog> Find(LogId log) = 0;
  // Set while this node's takeover of the log waits for other nodes.
  virtual std::optional<Wait> WaitOf(LogId /*log*/) const { return std::nullopt; }
  // Null for a branch.
  virtual RelayedWatermarks* relayed() { return nullptr; }
  virtual const View& view() const = 0;
  virtual NodeId self() const = 0;
  // Whether this node is of a primary that serves on a lease, and has none.
  virtual bool LacksLease() const { return false; }
  // The date by which keys expire.
  virtual WallMs Date() const = 0;
  // Notified when the view changes, and when a log opens or closes here.
  virtual Signal& changed() = 0;
};

}  // namespace harbor
