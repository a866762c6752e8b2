#pragma once

#include "log/owner/open_log.h"
#include "mirror/loss/evidence_keeper.h"
#include "mirror/sites/catch_up.h"
#include "mirror/source/batch_sender.h"
#include "mirror/wire/peer_status.h"

namespace harbor {

// Ships one log to one peer. It keeps no queue: after any trouble it asks the sink where to go on,
// and reads the log from there.
class Shipper {
 public:
  Shipper(OpenLog& open_log, Peer peer, PeerLink& link, const MirrorOptions& options);

  const Peer& peer() const { return peer_; }
  // Whether the log's settings have changed the peer, or since when it is awaited.
  bool IsOutdated() const;
  Future<> StoreWatermark() { return Start(scope_, evidence_.StoreWatermark()); }
  PeerStatus status() const;
  bool streaming() const { return sender_.running(); }
  // The lag, while entries are flowing; otherwise 0.
  Duration active_lag() const;

 private:
  struct Problem {
    std::string text;
    Obstacle obstacle = Obstacle::kOther;
  };

  Task<> Run();
  Task<> AwaitNextProbe();
  void NoteProblem(Problem problem);
  Task<> Converse(Locate locate);
  Task<SinkState> FirstAnswer(Position last);
  Task<SinkState> Ask(Position last, Reign to_join);
  Task<> FailOnceSinkMoves();
  Task<bool> GetFollowed(SinkState sink);
  bool IsKnownPeer();
  Task<> RecordPeer();
  bool HoldsEndOf(const SinkState& sink) const;
  Position SharedPosition(const SinkState& sink, Position asked_last);
  Position FirstShippable(const SinkState& sink) const;
  Filter ChooseFilter(const SinkState& sink);
  [[noreturn]] void Refuse(Obstacle obstacle, const std::string& why);
  Task<> Seed(SinkState sink);
  Task<Empty> NoteReach(Task<Empty> receipt, Position newest);
  void Advance(Position position);
  Instant progress_at() const { return std::max(seeded_at_, sender_.receipt_at()); }

  OpenLog& open_log_;
  Cluster& cluster_;
  const Peer peer_;
  PeerLink& link_;
  const MirrorOptions& options_;
  // Each change of the peer, or of the log's owner, starts a new shipper.
  const Position end_at_start_ = open_log_.entries.last();
  const Added<CatchUpGoal> goal_ = GoalFor(open_log_, peer_, end_at_start_);
  EvidenceKeeper evidence_{open_log_, peer_};

  std::optional<EarlyProbe> early_;
  BatchSender sender_;
  uint64_t seed_bytes_ = 0;
  Instant seeded_at_{};  // When the sink last took a piece.

  // Of the present conversation with the sink.
  std::optional<Location> sink_;
  Route route_;
  Filter filter_;
  Position ready_at_ = 0;    // A seeded sink claims nothing before this.
  Position shown_from_ = 0;  // No lower watermark is shown.
  Obstacle ended_by_ = Obstacle::kOther;

  bool sink_takes_entries_ = true;  // By its last answer.
  Duration probe_patience_{};       // Grows while a live sink is too slow to answer one.
  bool seeding_ = false;
  bool asked_while_outranked_ = false;  // For the watermark.
  bool awaits_room_ = false;            // The last conversation ended because the peer is full.
  Problem problem_;
  Instant logged_at_ = Instant::min();
  Obstacle logged_obstacle_ = Obstacle::kOther;
  Scope scope_;
};

}  // namespace harbor
