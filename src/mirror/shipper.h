#pragma once

#include "log/owner/open_log.h"
#include "mirror/batches_in_flight.h"
#include "mirror/clock_comparison.h"
#include "mirror/lag_meter.h"
#include "mirror/options.h"
#include "mirror/peer_link.h"
#include "mirror/peer_status.h"
#include "mirror/window.h"

namespace harbor {

// Ships one log to one peer. It keeps no queue: after any trouble it asks the sink where to go on,
// and reads the log from there.
class Shipper {
 public:
  Shipper(OpenLog& open_log, Peer peer, PeerLink& link, const MirrorOptions& options);

  const Peer& peer() const { return peer_; }
  PeerStatus status() const;
  // Whether the sink takes this log's entries, as far as is known.
  bool shipping() const { return streaming() || (problem_.text.empty() && status().watermark); }
  bool streaming() const { return in_flight_.has_value(); }
  // The lag, while entries are flowing; otherwise 0.
  Duration active_lag() const;

 private:
  struct Problem {
    std::string text;
    Obstacle obstacle = Obstacle::kOther;
  };

  Task<> Run();
  void NoteProblem(Problem problem);
  Task<> Converse(Locate locate);
  Task<> Ask(Position last, Reign to_join, SinkState& answer);
  Task<> UntilSinkMoves();
  Task<bool> CheckSinkStays();
  Task<bool> GetFollowed(SinkState sink);
  Position SharedPosition(const SinkState& sink, Position asked_last);
  Position FirstShippable(const SinkState& sink) const;
  Filter ChooseFilter(const SinkState& sink);
  [[noreturn]] void Refuse(Obstacle obstacle, const std::string& why);
  Task<> Seed(SinkState sink);
  Task<> Send(Position held_when_asked);
  Task<> GatherBatch(Instant last_sent);
  bool WindowIsFull() const;
  size_t FullBatchBytes() const;
  Task<Chunk> NextChunk(Position term_end, size_t& raw_bytes);
  Task<> CollectReceipts();
  Task<> CheckInWhileLanding();
  Task<> FollowSink();
  bool UsesDoor() const { return sink_ && sink_->epoch == Epoch{} && !sink_->owner.empty(); }
  Task<> WatchForStall();
  void Advance(Position position);
  std::optional<int64_t> LagMs() const;

  OpenLog& open_log_;
  Cluster& cluster_;
  const Peer peer_;
  PeerLink& link_;
  const MirrorOptions& options_;

  Landers landers_{link_, peer_};
  uint64_t bytes_sent_ = 0;

  // Of the present conversation with the sink.
  std::optional<Location> sink_;
  Address heir_;
  Route route_;
  Filter filter_;
  Position ready_at_ = 0;  // A seeded sink claims nothing before this.
  Position next_ = 0;
  std::optional<BatchesInFlight> in_flight_;  // Set while entries are streaming.
  bool changing_address_ = false;
  bool landed_ = false;         // Since the last check-in.
  bool link_is_quick_ = false;  // By the last large batch.
  Duration pace_{};
  Instant progress_at_{};
  Obstacle ended_by_ = Obstacle::kOther;
  Signal window_changed_;

  Window window_;
  Duration patience_;  // For a receipt. Grows while the link is too slow to deliver one.
  LagMeter lag_{open_log_, peer_.name};
  ClockComparison clocks_{open_log_};
  bool seeding_ = false;
  Problem problem_;
  Instant logged_at_ = Instant::min();
  Obstacle logged_obstacle_ = Obstacle::kOther;
  Scope scope_;
};

}  // namespace harbor
