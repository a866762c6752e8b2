#pragma once

#include "log/directory/node_share.h"
#include "mirror/link/peer_link.h"

namespace harbor {

// The batches of one conversation with a sink that no watermark covers yet. A small one goes to the
// landers if it can, and any other to the sink itself. If either way is late, it takes the other
// too. While a copy is still under way, another needs room in the link's CopyBudget.
class BatchesInFlight {
 public:
  // What the conversation begins with.
  struct Start {
    Grant grant;
    Landers::Reach reach = Landers::Reach::kDirectly;
    bool has_sink = true;  // If not, a batch that cannot land fails.
  };
  struct Sent {
    Position last = 0;
    WallMs first_time_ms = 0;
    size_t raw_bytes = 0;
    Instant at{};
    uint64_t receipt_number = 0;          // Drawn before its first copy left.
    std::optional<BatchReceipt> receipt;  // Empty if a lander confirmed it.
    Duration on_link{};            // The round trip, less the time that the peer took to commit it.
    std::string_view why_at_sink;  // As a stage's name, if it went there.
  };

  // Every byte that the peer has answered is added to `bytes_sent`. All that is passed by reference
  // must outlive it, and `sink` and `peer` are read anew at each use.
  BatchesInFlight(Network& network, PeerLink& link, const Location& sink, const Peer& peer,
                  std::shared_ptr<uint64_t> bytes_sent, const NodeShare& node, uint32_t site_logs,
                  Start start);

  // The batch begins after the last one's end. There may be a gap, if the sink has those entries.
  // The caller has paid the link for one copy. Any further one waits for its own turn.
  void Send(Batch batch, size_t raw_bytes, Credit::Loan large_turn, Added<RelayBase> base = {});
  // Waits until the oldest is durable at the peer, as all before it are. Throws the sink's error.
  // One caller at a time.
  Task<Sent> TakeOldest();

  size_t size() const { return flying_.size(); }
  size_t raw_bytes() const { return raw_bytes_; }
  const Sent* oldest() const { return flying_.empty() ? nullptr : &flying_.front()->sent; }
  const Sent* newest() const { return flying_.empty() ? nullptr : &flying_.back()->sent; }
  // Whether the next batch is likely to go to a lander.
  bool lands() const { return grant_ && Now() >= land_from_; }
  const Grant& grant() const { return grant_; }
  // If it is the grant in use, changes to its streams once one of their landers is connected.
  void FollowGrant(LogId log, const Grant& grant);
  // The most that the next batch should have, if the window allows `batch_bytes`.
  size_t Capped(size_t batch_bytes) const;
  // Whether the sink itself has a batch that it has not answered.
  bool awaits_sink() const { return sink_calls_.size() > 0; }
  // When the peer's rate limit last held up the oldest batch. That is no silence of the peer's.
  Instant held_until() const;
  // Once `sink` has changed: sends it what the former one has not answered. Throws kNotOwner if
  // that includes a large batch.
  void SendAgainToSink();

 private:
  struct Flying {
    Sent sent;
    Credit::Loan large_turn;
    std::optional<Batch> batch;     // A large one is kept only until it is sent.
    std::optional<GrantId> landed;  // Under which a lander has confirmed it.
    size_t bytes = 0;               // On the link.
    bool is_large = false;          // For a lander.
    size_t copies = 0;
    bool awaits_turn = false;  // At the peer's rate limit.
    Instant held_until{};
    std::optional<GrantId> landing;  // Under which a copy is on its way to a lander.
    std::optional<GrantId> tried;    // Under which one last was.
    bool at_sink = false;
    std::optional<Error> failure;  // The sink's.
    Added<RelayBase> base;
  };
  using FlyingPtr = std::shared_ptr<Flying>;

  bool HasLanded(const Flying& flying) const { return grant_ && flying.landed == grant_.id; }
  // Charges the bytes either way.
  bool IsWithinLandingRate(Instant& paid_until, size_t bytes) const;
  bool HasLanderFor(const Batch& batch);
  // Empty if it may land.
  std::string_view WhyNotLand(const Flying& flying);
  // For a batch that the sink has yet to answer. Yields when to try again.
  Instant LandBesideSink(const FlyingPtr& flying);
  Duration TimeToCross() const;
  // Ends once the batch has landed, or is on its way to the sink.
  Task<> LandOrSendOn(FlyingPtr flying);
  void SendToSinkThrough(Position last);
  // Yields false if the batch has landed meanwhile.
  Task<bool> AwaitTurnAtSink(Flying& flying);
  Task<> UntilLanded(const Flying& flying);
  Task<> CallSink(FlyingPtr flying);

  Network& network_;
  PeerLink& link_;
  const Location& sink_;
  const Peer& peer_;
  const std::shared_ptr<uint64_t> bytes_sent_;
  const NodeShare& node_;
  const uint32_t site_logs_;
  const Landers::Reach reach_;
  const bool has_sink_;
  std::deque<FlyingPtr> flying_;
  size_t raw_bytes_ = 0;
  Position sent_through_ = 0;
  Position taken_through_ = 0;
  Grant grant_;
  Instant paid_until_{};  // When all that was sent would have gone at the rate that may land.
  Instant copies_paid_until_{};  // The same, for what lands beside the sink.
  Instant land_from_{};
  Instant copy_paid_at_{};  // The last one for the sink, at the peer's rate limit.
  Signal answered_;
  Mutex sink_order_;  // Keeps a first copy behind an earlier batch that waits for its turn.
  Scope sink_calls_;
  Scope scope_;
};

}  // namespace harbor
