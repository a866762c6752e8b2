#pragma once

#include "log/owner/watermarks.h"
#include "mirror/source/ship_decision.h"

namespace harbor {

// Where the shipping of one log to one peer stands, and what the peer's answers and receipts mean
// for its watermark. No I/O: the shipper reports each event, and makes the move that it is given.
//
//   kProbing --Follow--> kSeeding, kStreaming or kBlocked --OnProbe--> kProbing
//
// Invariant: it gives no watermark for a copy that is not whole, and none below what an earlier
// owner may have shown since the sink answered.
class PeerProgress {
 public:
  // A sink's answer to a probe, in the terms of this log.
  struct Answer {
    Position shared = 0;  // Both logs are the same through here.
    bool needs_seed = false;
    bool source_takes_writes = false;
    // Not 0 for an answer from before this owner took over. The former one may have shown so much.
    Position shown_from = 0;
  };

  ShipState state() const { return state_; }
  // The peer's copy is not whole. That lasts into kStreaming, until its log reaches the seed's end.
  bool seeding() const { return seeding_; }
  // By the last answer: the position that the sink promises to keep, or 0.
  Position promised() const { return promised_; }
  bool sink_takes_entries() const { return sink_takes_entries_; }
  // The last conversation ended because the peer is full.
  bool awaits_room() const { return awaits_room_; }
  const ShipProblem& problem() const { return problem_; }

  // A conversation begins, in any state but kSeeding and kStreaming.
  void OnProbe();
  // These three come in kProbing. A decision needs an answer in the same conversation.
  [[nodiscard]] WatermarkMove OnAnswer(const SinkState& sink, const Answer& answer);
  void Follow(const ShipDecision& decision);
  // The sink is none that this log may ship to. The conversation must then fail.
  void OnRefusal(Obstacle obstacle);
  // Only in kStreaming. The peer holds the log through `position`.
  [[nodiscard]] std::optional<WatermarkMove> OnReceipt(Position position);
  // The conversation is over, so nothing is in flight.
  [[nodiscard]] std::optional<WatermarkMove> OnEnd(const Result<>& ended);
  // The error that it ended with has lasted long enough to be shown.
  void ShowError(const Error& error) { problem_ = {error.what(), ended_by_}; }

 private:
  bool IsSending() const {
    return state_ == ShipState::kSeeding || state_ == ShipState::kStreaming;
  }

  ShipState state_ = ShipState::kProbing;
  ShipProblem problem_;
  bool awaits_room_ = false;

  // By the last answer.
  bool seeding_ = false;
  bool sink_takes_entries_ = true;
  Position promised_ = 0;
  Position ready_at_ = 0;    // A seeded sink claims nothing before this.
  Position shown_from_ = 0;  // No lower watermark is shown.

  // Of the present conversation.
  bool answered_ = false;
  Obstacle ended_by_ = Obstacle::kOther;
};

}  // namespace harbor
