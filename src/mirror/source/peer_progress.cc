#include "mirror/source/peer_progress.h"

namespace harbor {

void PeerProgress::OnProbe() {
  HARBOR_CHECK(!IsSending());
  state_ = ShipState::kProbing;
  answered_ = false;
  ended_by_ = Obstacle::kOther;
}

WatermarkMove PeerProgress::OnAnswer(const SinkState& sink, const Answer& answer) {
  HARBOR_CHECK(state_ == ShipState::kProbing && !answered_);
  HARBOR_CHECK(sink.damage.empty());
  answered_ = true;
  ready_at_ = sink.seed.ready_at;
  shown_from_ = answer.shown_from;
  sink_takes_entries_ = sink.takes_entries;
  seeding_ =
      sink.seed.copying || (sink.last == 0 && answer.needs_seed) || answer.shared < ready_at_;
  const bool is_rival = answer.source_takes_writes && !sink.takes_entries;
  const bool promises = !seeding_ && !sink.may_go_back && !is_rival;
  promised_ = promises ? answer.shared : 0;
  if (!promises || answer.shared < shown_from_) return WatermarkMove::Clear();
  return WatermarkMove::Set(answer.shared);
}

void PeerProgress::Follow(const ShipDecision& decision) {
  HARBOR_CHECK(state_ == ShipState::kProbing && answered_);
  HARBOR_CHECK(decision.next == ShipState::kBlocked || (decision.filter && !decision.error));
  state_ = decision.next;
  problem_ = decision.problem;
  ended_by_ = decision.error_obstacle;
  HARBOR_CHECK(!IsSending() || sink_takes_entries_);
  HARBOR_CHECK(state_ != ShipState::kSeeding || seeding_);
}

void PeerProgress::OnRefusal(Obstacle obstacle) {
  HARBOR_CHECK(state_ == ShipState::kProbing);
  state_ = ShipState::kBlocked;
  ended_by_ = obstacle;
}

std::optional<WatermarkMove> PeerProgress::OnReceipt(Position position) {
  HARBOR_CHECK(state_ == ShipState::kStreaming);
  seeding_ = seeding_ && position < ready_at_;
  if (seeding_ || position < shown_from_) return std::nullopt;
  return WatermarkMove::Raise(position);
}

std::optional<WatermarkMove> PeerProgress::OnEnd(const Result<>& ended) {
  HARBOR_CHECK(ended_by_ == Obstacle::kOther || !ended.ok());
  if (IsSending()) state_ = ShipState::kProbing;
  awaits_room_ = ended.Is(Fault::kNoSpace);
  // What answers has lost data, or is not what gave the watermark. Silence says neither.
  const bool is_other = ended_by_ == Obstacle::kFork || ended_by_ == Obstacle::kStranger;
  if (!ended.Is(Fault::kCorrupt) && !is_other) return std::nullopt;
  return WatermarkMove::Withdraw();
}

}  // namespace harbor
