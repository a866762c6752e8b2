#pragma once

#include "log/owner/open_log.h"
#include "mirror/loss/evidence_keeper.h"
#include "mirror/sites/catch_up.h"
#include "mirror/source/batch_sender.h"
#include "mirror/source/peer_progress.h"
#include "mirror/source/seed_line.h"

namespace harbor {

// Ships one log to one peer. It keeps no queue: after any trouble it asks the sink where to go on,
// and reads the log from there. Each conversation is a probe, a decision, and then a seed or a
// stream of batches. This does the I/O, and PeerProgress keeps the state.
class Shipper {
 public:
  // Starts at once. The log, the link and the options must outlive it. No watermark moves after it
  // is destroyed, whatever answers are on their way.
  Shipper(OpenLog& open_log, Peer peer, PeerLink& link, const MirrorOptions& options);

  const Peer& peer() const { return peer_; }
  // Whether the log's settings have changed the peer, or since when it is awaited.
  bool IsOutdated() const;
  // As EvidenceKeeper's.
  Future<> StoreWatermark() { return Start(scope_, evidence_.StoreWatermark()); }
  PeerStatus status() const;
  bool streaming() const { return progress_.state() == ShipState::kStreaming; }
  SeedStanding seed_standing() const { return seed_pace_.standing(Now()); }
  // The lag, while entries are flowing; otherwise 0.
  Duration active_lag() const;

 private:
  Task<> Run();
  Task<> AwaitNextProbe();
  void NoteProblem(const Error& error);
  // Returns when the sink should be asked again, and throws on trouble.
  Task<> Converse(Locate locate);
  Task<> FindSink(Locate locate);
  // The answer to a probe from before the takeover, if that will do for a log that ends at `last`.
  Task<std::optional<SinkState>> EarlyAnswer(Position last);
  Task<SinkState> Ask(Position last, Reign to_join);
  Task<> FailOnceSinkMoves();
  // Moves the watermark by the sink's answer, and stores what an heir must know of it.
  Task<> TakeAnswer(const SinkState& sink, PeerProgress::Answer answer, bool was_outranked,
                    uint64_t receipt_number);
  // Gives any state but kProbing, and enters it. Throws the decision's error.
  Task<ShipDecision> Decide(const SinkState& sink, PeerProgress::Answer answer, Position held);
  bool IsKnownPeer();
  Task<> RecordPeer();
  bool HoldsEndOf(const SinkState& sink) const;
  Position SharedPosition(const SinkState& sink, Position asked_last);
  Position FirstShippable(const SinkState& sink) const;
  [[noreturn]] void Refuse(Obstacle obstacle, const std::string& why);
  Task<> Seed(SinkState sink, Filter filter, Position held);
  Task<Empty> NoteReach(Task<Empty> receipt, size_t bytes, Position newest);
  void OnReceipt(Position position, uint64_t number);
  void MoveWatermark(std::optional<WatermarkMove> move, uint64_t receipt_number = kOldestReceipt);
  Instant moved_at() const { return std::max(seeded_at_, sender_.receipt_at()); }

  OpenLog& open_log_;
  Cluster& cluster_;
  const Peer peer_;
  PeerLink& link_;
  const MirrorOptions& options_;
  // Each change of the peer, or of the log's owner, starts a new shipper.
  const Position end_at_start_ = open_log_.entries.last();
  const Added<CatchUpGoal> goal_ = GoalFor(open_log_, peer_, end_at_start_);
  EvidenceKeeper evidence_{open_log_, peer_};

  PeerProgress progress_;
  std::optional<EarlyProbe> early_;
  BatchSender sender_;
  SeedLine seed_line_{open_log_, peer_.name, options_.window_bytes};
  SeedPace seed_pace_;
  uint64_t seed_bytes_ = 0;
  Instant seeded_at_{};  // When the sink last took a piece.

  // Of the present conversation with the sink.
  std::optional<Location> sink_;
  Route route_;

  Duration probe_patience_{};           // Grows while a live sink is too slow to answer one.
  bool asked_while_outranked_ = false;  // For the watermark.
  Instant logged_at_ = Instant::min();
  Obstacle logged_obstacle_ = Obstacle::kOther;
  Scope head_start_;  // Until the sink first answers.
  Scope scope_;
};

}  // namespace harbor
