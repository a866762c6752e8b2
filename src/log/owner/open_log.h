#pragma once

#include "log/execute/executor.h"
#include "log/execute/sweeper.h"
#include "log/format/owed.h"
#include "log/owner/landed_entries.h"
#include "log/owner/log_store.h"
#include "log/owner/receipt_numbers.h"
#include "log/owner/served_log.h"
#include "log/owner/trimmer.h"

namespace harbor {

// As OpenLog::LastConfirmedBy, for a log that ends at `last` and is not open yet.
Position StoredWatermark(const DirectoryState& state, Position last, std::string_view peer);

// A log that has been taken over, with all of its parts. Callers that may outlive it go through
// Start(scope, ...), or through `served`.
class OpenLog : public LogStore {
  Watermarks watermarks_;  // Before the trimmer, which reads it.

 public:
  OpenLog(LogContext& own_context, TakenOver taken, EngineFactory& engines, Repairer& repairer);
  ~OpenLog();

  bool whole() const { return MayBeShown(state(), entries.last()); }
  // The era of its last entry, or a later one in which it is the primary.
  uint64_t era() const;

  const Watermarks& watermarks() const { return watermarks_; }
  // The one place that moves a watermark. A position must be of an entry that is committed here,
  // and that the peer holds on the same history. `receipt` is the number that the request drew.
  void MoveWatermark(const std::string& peer, WatermarkMove move,
                     uint64_t receipt = kOldestReceipt);
  // As Watermarks'.
  void SetSeedReach(const std::string& peer, Position position);
  void SetSeedStart(const std::string& peer, Position position);
  // The peer's watermark, or one that was withdrawn or stored, which tells it how much it has lost.
  Position LastConfirmedBy(std::string_view peer) const;
  // The most that the peer can have confirmed to this owner or an earlier one. No answer of the
  // peer's lowers it, so a peer that has forgotten entries may ask at any time.
  Position MayHaveConfirmed(std::string_view peer) const;
  // Whether it is a standby that puts reads off for its `arrears`.
  bool IsInArrears() const;
  // Whether it is a standby that is short of what it was `told`, by a loss that nobody has
  // accepted.
  bool Lacks(const KnownLack& told) const;
  // Null unless the directory has some of the cluster that has this name now.
  const PeerEvidence* EvidenceOf(std::string_view peer) const;
  // As it last told this owner or an earlier one. Null if that is not known.
  const Filter* FilterToldBy(std::string_view peer) const;
  // False from a promotion until ForgetWatermarks. Clients see none meanwhile.
  bool WatermarksAreOfThisEra() const;
  // No answer that a peer gave before this may set a watermark afterwards.
  void ForgetWatermarks();
  // Serves clients no more, even before the cluster has recorded this later reign.
  void YieldTo(const Reign& later);
  // Whether it gets no entries, and knows of a later reign than that of its own.
  bool IsOutranked() const;
  // The last committed position, linearizably.
  Task<Position> ConfirmLast();
  // Flushes, trims all that no peer needs, and waits until the space is free.
  Task<> Checkpoint();
  // Drops the entries after `last` and closes; the next takeover finishes the work. Position 0
  // empties the log. Only a deposed cluster may do this. Throws kRefused.
  Task<> Rewind(Position last, uint64_t settings_version);
  // Throws kRefused if the log cannot go back so far.
  void RequireCheckpointAt(Position last) const;
  // Finishes the commit in flight and starts no other.
  Task<> Quiesce();

  LogEntries entries;
  Mutex turn;  // Held by whoever is adding to the log, or changing who may.
  Signal receipts_wanted;
  uint64_t receipts_wanted_after = 0;      // A receipt's number.
  uint64_t reads = 0;                      // Of clients, which placement counts as load.
  Instant confirming_at = Instant::min();  // When a reply last looked for its peers' receipts.
  std::map<std::string, Filter, std::less<>> peer_filters;  // As told to this owner.
  Arrears arrears{OwedBy(state())};
  Applier applier;
  LandedEntries landed;
  Executor executor;
  Sweeper sweeper{context, *directory, entries, applier, executor};
  Trimmer trimmer;

  // Outlives the open log, and then fails every call.
  std::shared_ptr<ServedLog> served() const;
  Scope scope;

 private:
  class Served;

  Task<> BindSettings();

  const Position inherited_ = entries.last();
  Reign yielded_to_;
  std::shared_ptr<Served> served_;
  Mutex::Guard quiesced_;
};

}  // namespace harbor
