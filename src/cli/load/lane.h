#pragma once

#include "cli/load/clock.h"
#include "cli/load/coverage.h"
#include "cli/load/lines.h"
#include "cli/load/router.h"
#include "cli/load/script.h"

namespace harbor::load {

// What the lanes and probes of one thread share.
struct Workplace {
  boost::asio::io_context& io;
  Router& router;
  Duration timeout;  // The silence after which a connection is given up.
  Instant start;
  Measurements measured;
  Lines lines;
  std::optional<Error> fatal;  // Ends the run.

  Duration Elapsed() const { return Now() - start; }
};

// A connection to whichever server owns a slot. It reconnects, and leaves a silent server as soon
// as it is down and the slot map names another.
class OwnerLink {
 public:
  struct Handlers {
    std::function<void(std::span<Reply>)> on_replies;
    std::function<void()> on_lost;  // No reply that is still due will come.
    std::function<void()> on_sent = [] {};
  };

  OwnerLink(Workplace& place, uint32_t slot, Lines::Channel channel, Handlers handlers)
      : place_(place), slot_(slot), channel_(channel), handlers_(std::move(handlers)) {}

  // Call this every few milliseconds. `waiting` says that replies are due.
  void Tend(bool waiting);
  // Null unless it is ready for commands.
  Connection* connection() {
    return line_ && line_->connection().ready() ? &line_->connection() : nullptr;
  }
  // How many links use that connection.
  size_t sharers() const { return line_.use_count(); }
  // After adding so many commands to its output. On a shared one they go with the others' commands.
  void Send(size_t commands);
  // Connects again, after a pause, to where this error reply points.
  void Redirect(const Reply& error);
  // Goes over to that channel's connection, if it is ready. No reply may be due.
  void Share(uint32_t channel);
  // Its next connection will be its own.
  void StopSharing() { channel_.reset(); }
  // On the connections that it makes.
  void AskForPositions() { asks_for_positions_ = true; }

 private:
  void Connect();
  void Join(std::shared_ptr<Line> line);
  void Lose(const Error& error);

  Workplace& place_;
  const uint32_t slot_;
  Lines::Channel channel_;
  const Handlers handlers_;
  std::shared_ptr<Line> line_;
  std::shared_ptr<Line::Sender> sender_;  // Set with the line.
  Instant heard_;                         // Or when nothing was due.
  Instant connect_at_;
  bool asks_for_positions_ = false;
};

// Sends a script's requests in order over one connection, and records what became of each.
// Refused requests are sent again; those with an unknown outcome are not.
class Lane {
 public:
  struct Options {
    double rate = 0;  // Requests a second, or 0 for as many as the pipeline allows.
    Duration burst;   // Requests fall due together, at multiples of this.
    size_t pipeline = 0;
    uint64_t requests = UINT64_MAX;  // The most to offer.
    bool track_coverage = false;
    bool track_positions = false;
    bool reads_beside_writes = false;  // Such a lane is measured apart.
    Lines::Channel channel;
  };
  using MakeScript = std::function<std::unique_ptr<Script>(const LaneRecord&)>;

  Lane(Workplace& place, LaneRecord record, const Options& options, const MakeScript& make_script);

  // Offers the requests that are due by `time`. Never goes back.
  void OfferThrough(Duration time);
  void StopOffering() { offering_ = false; }
  // If it is unpaced, it offers `ratio` requests for each of the other's, give or take a pipeline.
  void KeepInStepWith(const Lane& other, double ratio);
  void Tick();
  const LaneRecord& record() const { return record_; }
  bool offered_all() const { return record_.offered == requests_; }
  bool idle() const { return in_flight_.empty() && next_ == record_.offered; }
  Coverage& coverage() { return coverage_; }
  LaneRecord Finish();

 private:
  struct Request {
    Duration intended;
    size_t bytes;
  };

  bool IsAhead() const;
  void Send();
  void OnReplies(std::span<Reply> replies);
  void Settle(const Reply& reply, Duration now);
  void NoteError(const Reply& reply);
  void AbandonInFlight();
  void CloseRefusedBefore(uint64_t sequence);
  Duration IntendedTime(uint64_t sequence) const;

  Workplace& place_;
  const Options options_;
  const double phase_;  // From 0 to 1, so that the requests of slow lanes do not coincide.
  LaneRecord record_;
  const std::unique_ptr<Script> script_;
  const uint64_t requests_;
  Coverage coverage_;
  OwnerLink link_;
  const Lane* in_step_with_ = nullptr;
  double step_ratio_ = 1;
  bool offering_ = true;
  bool started_ = false;
  uint64_t next_ = 0;
  std::deque<Request> in_flight_;  // Those just below next_.
  size_t in_flight_bytes_ = 0;
  size_t replies_to_oldest_ = 0;
  // record_.sent is the first request not yet settled. Between it and those in flight are refused
  // ones, which go again unless a later one turns out to have run.
  std::optional<Reply> error_;  // Set until the pipeline has emptied.
};

}  // namespace harbor::load
