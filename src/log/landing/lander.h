#pragma once

#include "log/landing/found_pieces.h"
#include "log/landing/landing_hold.h"
#include "log/owner/log_store.h"

namespace harbor {

// The owner of a landing stream. It commits the small batches of many logs in one stripe and
// confirms them, so that a watermark waits for no log's owner. The owners collect them later.
//
// Invariant, which testkit/model/stream_trim.pml checks: a record is trimmed only once each of its
// pieces is stored by its log, or is in a later record that is committed.
// All records that are under way have at most kMaxRecordBytes together, since an heir may have to
// keep them in etcd.
class Lander : public LogStore {
 public:
  static Task<std::unique_ptr<Lander>> Open(LogContext& context, Repairer& repairer,
                                            FoundPieces& found);
  Lander(LogContext& own_context, TakenOver& taken, Repairer& repairer);

  // Succeeds once the piece is committed, if its grant is still open then. kRefused: it is not open
  // here. kUnavailable: too much is held. A piece that fails may have been committed all the same.
  Future<> Take(NewPiece batch, Round round = {});
  // Takes each. It uses the lander only until it first waits.
  Task<Appended> Append(AppendPieces request);
  Future<Collected> Answer(Collect request);
  // As LandingHold::Void.
  void Void(LogId lost);

  // Begins no more commits, and returns at a moment when no stripe is under way. If its ends were
  // recorded short of what the holders have, its heir could not be sure of them, and every log of
  // the stream would be taken over again.
  Task<> Quiesce();

  // The worst lag that a source reported a moment ago, or 0.
  Duration lag() const;
  void NoteLag(Duration lag);

  Scope scope;  // For callers that may outlive it.

 private:
  struct Waiting {
    Piece piece;
    TermId term{};
    Promise<> receipt;
  };

  Task<> Replay(FoundPieces& found);
  void ReplayLastRecords(const TakenOver& taken);
  Task<> TryToComplete(std::shared_ptr<const TornExtent> torn);
  Task<> KeepCompleting(std::shared_ptr<const TornExtent> torn);
  Task<> WaitWhileLost();
  std::optional<Error> WhyNotTake(const NewPiece& batch);
  Future<> Enqueue(NewPiece batch);
  Task<> CommitBatches();
  Instant NextCommitDue(Instant last_began) const;
  bool MayOverlap() const;
  std::vector<Waiting> TakeWaiting();
  Task<> CommitAndConfirm(std::vector<Waiting> batches);
  // No other commit is under way while the guard lives.
  Task<Mutex::Guard> CommitAlone();
  Position NextRecord() const { return writer->end().position + under_way_.size() + 1; }
  // Yields the record's position.
  Task<Position> Commit(const std::vector<Piece>& pieces);
  Task<Collected> AnswerNow(Collect request);
  Task<> RemindOwners();
  // Pieces through it are committed again, so that their extents can go. 0 if none are.
  Position LastRecordToMove() const;
  Task<> MovePiecesThrough(Position record);
  Task<> KeepTrimmed();

  LandingHold hold_;
  std::vector<Piece> unsure_;  // Below full width, those that are on too few disks.
  Patience completing_{5s, 1min};
  std::deque<Waiting> waiting_;
  Rounds<LogId> from_peers_;
  Rounds<NodeId> from_owners_;
  size_t waiting_bytes_ = 0;      // Those under way too.
  std::deque<size_t> under_way_;  // For each record, the most bytes that it has.
  Position last_change_ = 0;
  Duration worst_lag_{};
  Instant worst_lag_at_{};
  Mutex beginning_;  // Of a commit.
  Mutex::Guard quiesced_;
  Signal arrived_;  // Or a commit has ended.
  Signal held_more_;
  Scope tasks_;
};

}  // namespace harbor
