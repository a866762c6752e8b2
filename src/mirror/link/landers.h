#pragma once

#include "cluster/members/records/peer.h"
#include "log/commit/hedging.h"
#include "mirror/link/bundler.h"
#include "mirror/link/trip_record.h"

namespace harbor {

class PeerLink;

// Gets batches to a peer's landers, for all who ship from this node. Each goes to the quicker
// lander, and to a second if that fails or is late. While the first has been stalling and the link
// has room, it goes to both at once. All of that decides only how soon a batch is durable: a grant
// lets any of its streams take any batch, any number of times. See journal/second-copies.md.
class Landers {
 public:
  // It must outlive this.
  explicit Landers(PeerLink& link);

  // Starts finding and connecting to the landers of these streams that it does not know, or
  // that may have been replaced.
  void Prepare(const Peer& peer, std::span<const LogId> streams);
  // Doors pass batches on while a lander is cold, since finding it and connecting take four round
  // trips or more. Those of an earlier release do not.
  enum class Reach : uint8_t { kDirectly, kOrByDoor };
  // Whether one of them is in reach, and has not just failed that log.
  bool CanTake(LogId log, std::span<const LogId> streams, Reach reach);

  struct Request {
    Bundler::Parcel parcel;      // Its stream is chosen here.
    std::vector<LogId> streams;  // The grant's. They must be prepared, and CanTake must hold.
    Reach reach = Reach::kDirectly;
    Duration time_to_cross{};    // That the bytes ahead of it need, under a rate limit.
    bool has_many_logs = false;  // This node. It then takes longer to be stuck.
    // Called once a lander has refused it or is very late. Copies that are under way may still
    // land.
    std::function<void()> on_stuck = [] {};
  };
  // Yields the first receipt's time on the link, or throws once all copies have failed. The first
  // copy is with the bundler before this first waits, and the caller has paid the rate limit for
  // it. Cancelled, it sends no more.
  Task<Duration> Land(Request request);

 private:
  struct Lander {
    Address address;  // Empty until one is connected.
    Epoch epoch{};
    Instant reached_at = Instant::min();  // When it last answered at that address.
    std::map<LogId, Instant> failed_until;
    // When the latest copies were sent that it has let fall overdue, and that it has answered.
    Instant overdue_copy = Instant::min();
    Instant answered_copy = Instant::min();
    Instant answered_at{};
    TripRecord trips;
    Instant warms_until = Instant::min();
    Instant last_sent_at = Instant::min();

    // It may have moved, and its connection may be closed.
    bool is_cold() const;
    bool is_silent() const { return overdue_copy > answered_copy; }
  };
  struct Stream {
    std::shared_ptr<Lander> lander = std::make_shared<Lander>();  // Replaced with each new one.
    bool is_sought = false;
  };
  struct Landing {
    Request request;       // With the streams that are yet to be tried.
    LogId first_stream{};  // Of the grant.
    Instant began_at = Now();
    size_t under_way = 0;  // Copies, as is the next.
    size_t overdue = 0;
    Future<Duration> outcome;
    Scope awaiting_turns;  // At the rate limit.
  };
  using LandingPtr = std::shared_ptr<Landing>;

  Lander& LanderOf(LogId stream) { return *streams_[stream].lander; }
  bool GoesByDoor(const Lander& lander, Reach reach) const;
  const Address& DoorFor(const Landing& landing, LogId stream) const;
  static bool IsBetter(const Lander& lander, const Lander& earlier_choice);
  std::optional<LogId> Choose(LogId log, std::span<const LogId> streams, Reach reach);
  std::optional<LogId> ChooseNext(const Landing& landing);
  bool WantsEarlyCopy(const Landing& landing, const Lander& first, const Lander& second);
  void KeepWarm(LogId stream);
  Task<> CheckOn(LogId stream);
  enum class Copy : uint8_t { kFirst, kFurther };
  void Send(const LandingPtr& landing, LogId stream, Copy copy);
  Task<> PayAndDeliver(std::weak_ptr<Landing> landing, size_t bytes, LogId stream);
  Task<> Deliver(std::weak_ptr<Landing> weak, LogId stream);
  // Yields when to try again.
  Instant Hedge(const LandingPtr& landing);
  void NoteLanded(Landing& landing, Duration round_trip, Duration held);
  void NoteFailure(const LandingPtr& landing, const Error& error);
  // Looks for a moment whether the stream has another lander, and connects to that.
  void Seek(LogId stream);
  Task<> Locate(LogId stream);

  PeerLink& link_;
  Peer peer_;
  std::map<LogId, Stream> streams_;
  HedgeTimer timer_;
  Instant timed_at_{};
  Scope scope_;
};

}  // namespace harbor
