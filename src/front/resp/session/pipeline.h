#pragma once

#include "front/resp/session/log_queue.h"

namespace harbor::resp {

// One connection's unanswered requests, over all logs. Puts their replies in order.
class Pipeline {
 public:
  // `wake` asks for Advance to be called soon.
  Pipeline(Node& node, uint64_t client_id, Budget::Account& account, std::function<void()> wake,
           std::shared_ptr<Presence> presence, Redirector redirect)
      : node_(node),
        client_id_(client_id),
        account_(account),
        wake_(std::move(wake)),
        presence_(std::move(presence)),
        redirect_(std::move(redirect)) {}
  // Its jobs may outlive it.
  ~Pipeline() { presence_->End(); }

  // The list to which the caller must add one request for `slot`. Throws a Rejection if the
  // slot's log is elsewhere.
  RequestList& Extend(uint16_t slot, Service service, bool may_block = false);
  // The client will send no more, and may be gone.
  void EndInput() {
    input_ended_ = true;
    presence_->End();
  }
  // A request that is already answered.
  void AddReply(BytesView reply);
  // A request that the caller will answer later, by filling the result. Until it is sent, it counts
  // as `bytes`.
  std::optional<Bytes>& AddLateReply(size_t bytes);

  // These return once the requests added before the call have run: one log's, or all.
  Task<> AwaitEarlier(LogId log);
  Task<> AwaitEarlier();
  RefusedWrites& refused_writes() { return refused_writes_; }
  // How many requests it has had for a log.
  uint64_t AddedTo(LogId log) const;
  // Grows with each request.
  uint64_t expected() const { return expected_; }

  // Appends the replies that are due to `out`, and sends jobs unless `out` has reached `out_limit`.
  void Advance(Bytes& out, size_t out_limit);

  const Budget::Account& account() const { return account_; }
  bool empty() const { return order_.empty(); }
  // As LogQueue's, if the last request is for a log.
  HeldInput held() const;
  // For the jobs from now on. See Job::kept_until.
  void set_kept_until(Instant time) { kept_until_ = time; }
  // Every request for a log has run, though its reply may be behind a late one.
  bool queues_idle() const;
  // The last request may wait for a key, so nothing more should be added yet.
  bool blocked() const { return blocking_ != nullptr; }
  // As LogQueue's, for that request.
  size_t asleep_bytes() const { return blocked() ? blocking_->asleep_bytes() : 0; }
  void RefuseAsleep(std::string_view error) { blocking_->RefuseAsleep(error); }
  bool has_late_replies() const { return !late_.empty(); }
  // A write's outcome is unknown, so nothing more should be added.
  bool broken() const;
  // That write's reply is the next one due.
  bool stuck() const;
  // For each log that the connection has used, the position after its last command.
  std::map<LogId, Position> Seen() const;
  // Whether the cluster has been a standby since one of its commands, so that what it saw may have
  // been dropped.
  bool UsedInFormerRole() const;
  size_t request_bytes() const;
  size_t reply_bytes() const;

 private:
  // Consecutive replies from one queue, or with no queue, bytes of `ready_`. With no count either,
  // the first of `late_`.
  struct Stretch {
    LogQueue* queue;
    size_t count;
  };

  struct Late {
    size_t bytes;
    std::optional<Bytes> reply;
  };

  void Expect(LogQueue* queue, size_t count);
  void Emit(Bytes& out);

  Node& node_;
  const uint64_t client_id_;
  Budget::Account& account_;
  const std::function<void()> wake_;
  const std::shared_ptr<Presence> presence_;
  const Redirector redirect_;
  RefusedWrites refused_writes_;
  std::map<LogId, LogQueue> queues_;
  std::deque<Stretch> order_;
  LogQueue* blocking_ = nullptr;
  bool input_ended_ = false;
  Instant kept_until_{};
  Bytes ready_;
  size_t ready_taken_ = 0;
  std::deque<Late> late_;
  size_t late_bytes_ = 0;
  // The sums of the stretches that were added and emitted, with one for each late reply.
  uint64_t expected_ = 0;
  uint64_t emitted_ = 0;
};

}  // namespace harbor::resp
