#pragma once

#include <set>

#include "log/commit/collection.h"
#include "log/commit/commit_tick.h"
#include "log/commit/hedging.h"

namespace harbor {

// Takes the small batches of all of a node's logs to landing streams. Those of one turn of the loop
// go in one message. If that fails or is late, they go to their next stream too.
class StreamSender {
 public:
  // For a stream that this node owns.
  using Local = std::function<Task<Appended>(AppendPieces)>;

  StreamSender(Cluster& cluster, Local local);

  void SetHasManyLogs(bool many) { has_many_logs_ = many; }

  // Follows the view. Never ends.
  Task<> Run();
  // What this node's grants should name, first choice first. None while the node is stopping.
  const std::vector<LogId>& wanted() const { return wanted_; }
  // Notified when those change, or one of them has a new lander.
  Signal& changed() { return changed_; }

  // Yields true once one of `streams` has confirmed the batch, and false once all have failed or
  // are very late. Any of them may commit it either way.
  Future<bool> Send(NewPiece batch, std::vector<LogId> streams);
  // So that the batches of the node's logs come in the same turn.
  const std::shared_ptr<CommitTick::Load>& load() const { return load_; }
  // Of all batches so far, before compression.
  uint64_t raw_bytes() const { return raw_bytes_; }

 private:
  struct Parcel {
    NewPiece batch;
    std::vector<LogId> untried;
    int awaited = 0;  // Messages that may still confirm it.
    Future<bool> landed;
  };
  using Parcels = std::vector<std::shared_ptr<Parcel>>;

  // How a stream's lander has been answering.
  struct Record {
    Epoch lander{};
    std::multiset<Instant> unanswered;  // When each message was sent.
    Instant failed_until{};
  };

  const std::shared_ptr<Record>& RecordOf(LogId stream);
  std::optional<LogId> Choose(std::span<const LogId> streams);
  void SendOn(const std::shared_ptr<Parcel>& parcel);
  Task<> Deliver(LogId stream);
  // For a message that is answered, or else has failed or is given up.
  void Settle(const Parcels& parcels, const Appended* answer);
  Task<Appended> Call(LogId stream, const Parcels& parcels);
  Duration GiveUpAfter() const { return timer_.GiveUpAfter(has_many_logs_); }

  Cluster& cluster_;
  const Local local_;
  std::vector<LogId> wanted_;
  std::map<LogId, std::shared_ptr<Record>> records_;
  std::map<LogId, Parcels> next_messages_;
  HedgeTimer timer_;
  const std::shared_ptr<CommitTick::Load> load_ = std::make_shared<CommitTick::Load>();
  uint64_t raw_bytes_ = 0;
  bool has_many_logs_ = false;
  Signal changed_;
  Scope scope_;
};

}  // namespace harbor
