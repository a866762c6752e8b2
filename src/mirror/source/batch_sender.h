#pragma once

#include "log/owner/open_log.h"
#include "mirror/relay/relay_feed.h"
#include "mirror/source/backlog_reader.h"
#include "mirror/source/batches_in_flight.h"
#include "mirror/source/lag_meter.h"
#include "mirror/wire/clock_comparison.h"
#include "mirror/wire/options.h"

namespace harbor {

constexpr Duration kLeastPatience = 2s;

// Cuts a log's entries into batches for one peer, paces them, and collects their receipts.
class BatchSender {
 public:
  // What the shipper has agreed with the sink.
  struct Terms {
    Location& sink;  // Updated when the log moves at the peer.
    Route route;
    Filter filter;
    Position next = 0;
    Position held_when_asked = 0;
    FormatLevel sink_level{};
    Grant grant;
    bool has_sink = true;  // If not, it only lands batches, and ends at one that cannot land.
    uint64_t probe_number = kOldestReceipt;
  };
  using Confirmed = std::function<void(Position, uint64_t receipt_number)>;

  // `confirmed` is told each position through which the peer holds the log, only during Run.
  // All that is passed by reference must outlive it.
  BatchSender(OpenLog& open_log, const Peer& peer, PeerLink& link, const MirrorOptions& options,
              Confirmed confirmed);

  // Probes compare clocks too. So the first batch tells the log's time, and a pause hides no gap.
  ClockComparison& clocks() { return clocks_; }
  RelayFeed& relay_feed() { return relay_feed_; }
  // Sends the log from `terms.next` on, in order, and only what is committed. Returns when the sink
  // should be asked again, and throws on trouble. Either way it drops what is in flight, which the
  // peer may or may not take. One runs at a time.
  Task<> Run(Terms terms);

  // Told twice a second of the grant in use.
  std::function<void(const Grant&)> on_grant = [](const Grant&) {};

  bool running() const { return in_flight_.has_value(); }
  uint64_t bytes_sent() const { return *bytes_sent_; }
  Instant receipt_at() const { return receipt_at_; }
  // For a receipt, or for the answer to a probe.
  Duration patience() const;
  // While `seeding`, batches in flight say nothing about the oldest entry that the peer may lack.
  std::optional<int64_t> LagMs(bool seeding) const;

 private:
  Task<> Send();
  bool ShipsAtOnce() const;
  bool CommitsGatherARound() const;
  Duration CommitTickOfNode() const;
  Task<> GatherBatch(Instant last_sent);
  bool WindowIsFull() const;
  size_t FullBatchBytes() const;
  Task<Chunk> NextChunk(Position term_end, size_t& raw_bytes);
  int64_t LagForSink() const;
  Task<> CollectReceipts();
  Task<> UntilProbeIsNeeded();
  Task<> CheckInWhileLanding();
  Task<bool> CheckInAt(Address sink, Position due, Instant deadline = kNever);
  Task<CheckedIn> CallToCheckIn(Callee sink, CheckIn request, Duration timeout);
  Task<> FollowSink();
  Task<> DrainDoor();
  Duration StalledFor() const;

  OpenLog& open_log_;
  Cluster& cluster_;
  const Peer& peer_;
  PeerLink& link_;
  const MirrorOptions& options_;
  const Confirmed confirmed_;

  LagMeter lag_{open_log_, peer_.name};
  RelayFeed relay_feed_{open_log_, peer_};
  ClockComparison clocks_{open_log_};
  const std::shared_ptr<uint64_t> bytes_sent_ = std::make_shared<uint64_t>();
  Instant receipt_at_{};
  Duration patience_ = kLeastPatience;  // Grows while the link is too slow to deliver a batch.
  Duration pace_{};
  uint64_t appended_bytes_ = open_log_.entries.bytes_appended();  // By the last receipt.
  Address heir_;
  Instant ask_for_grant_at_{};

  // While it runs.
  std::optional<Terms> terms_;
  std::optional<BacklogReader> reader_;
  std::optional<LinkWindow::Share> window_;
  std::optional<BatchesInFlight> in_flight_;
  Position confirmed_through_ = 0;
  uint64_t last_asked_ = 0;     // The receipt number of the newest batch, or else of the probe.
  bool landed_ = false;         // Since the last check-in.
  bool sink_is_quiet_ = false;  // The last check-in failed.
  bool link_is_quick_ = false;  // By the last large batch.
  bool changing_address_ = false;
  Signal window_changed_;
  Scope scope_;
};

}  // namespace harbor
