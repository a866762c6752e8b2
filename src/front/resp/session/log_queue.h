#pragma once

#include <deque>

#include "front/resp/guards/refused_writes.h"
#include "front/resp/session/blocked_request.h"
#include "front/resp/session/due_replies.h"
#include "front/resp/session/node.h"

namespace harbor::resp {

// When a log will next take a client's requests. One that is fed earlier is not answered sooner.
struct HeldInput {
  Instant until{};
  Instant then_until{};  // The time after that. Only if it is likely to send nothing but writes.
};

// Gives the error for a request whose log is elsewhere.
using Redirector = std::function<std::string(uint16_t slot, const Address& owner)>;

// One connection's requests for one log. They take effect, and are answered, in the order added.
//
// In flight there is either one Read or any number of Submits, all on one ServedLog. So a read
// behind a write goes through Submit, a write never passes a read, and reads never go back in time.
// When a job fails or stops early, nothing more is sent until all in flight have landed.
class LogQueue {
 public:
  // `wake` asks for Land and Launch to be called soon.
  LogQueue(Node& node, LogId log, uint64_t client_id, Budget::Account& account,
           const std::function<void()>& wake, std::shared_ptr<Presence> presence,
           const Redirector& redirect, RefusedWrites& refused_writes)
      : node_(node),
        log_(log),
        client_id_(client_id),
        account_(account),
        wake_(wake),
        presence_(std::move(presence)),
        redirect_(redirect),
        refused_writes_(refused_writes) {}

  // The list to which the next request must be added. One that may block gets a list of its own,
  // so that it keeps no others in memory.
  RequestList& OpenList(Service service, bool may_block);
  // Takes in the jobs that have finished.
  void Land();
  // Sends what may be sent. Unless its replies `may_pile_up`, a few that are not taken stop it.
  // For `kept_until`, see Job.
  void Launch(bool may_pile_up, Instant kept_until = {});
  // Appends the next replies, at most `count`, and returns how many.
  size_t TakeReplies(size_t count, Bytes& out) { return replies_.Take(count, out); }

  // How many requests have been added so far.
  uint64_t added() const { return added_; }
  // Returns once that many have their replies, whether or not those have been taken.
  Task<> AwaitAnswered(uint64_t count);

  // Gives up a request that waits for a key, since its client is gone. It will never be answered.
  // A try that is in flight finds that out for itself.
  void AbandonBlocked();
  // For after Launch: if a woken request could not be sent, another client gets its element.
  void StepAsideIfHeldUp();
  // What a request holds that waits for a key to change, or 0 if there is none.
  size_t asleep_bytes() const { return asleep() ? blocked_bytes_ : 0; }
  // Ends the wait of that request.
  void RefuseAsleep(std::string_view error);

  bool idle() const { return waiting_.empty() && flying_.empty(); }
  // As Job::starts_at, of the last job.
  HeldInput held() const;
  // The same, if its last requests are reads that gather for a tick. See ReadPacer.
  HeldInput held_for_reads() const;
  bool wrote_lately() const { return Now() < wrote_at_ + 1s; }
  // A write's outcome is unknown. It, and all behind it, will never be answered. That never befalls
  // a confirming user. The same holds once an abandoned request's reply is the next.
  bool broken() const { return broken_ || (abandoned_ && replies_.empty()); }
  // The log's position after the last command that was not answered as a standby, or 0.
  Position seen() const { return seen_; }
  // Whether the cluster has been a standby, or been promoted, since the first such command.
  bool UsedInFormerRole() const;
  size_t request_bytes() const;
  // Of a request that waits for a key, which is no part of the log's backlog.
  size_t blocked_bytes() const { return blocked_ ? blocked_bytes_ : 0; }
  size_t reply_bytes() const { return replies_.bytes(); }
  // Its next reply awaits confirmation.
  bool awaits_peer() const { return replies_.awaits_peer(); }

 private:
  // What is left of a list.
  struct Work {
    std::shared_ptr<RequestList> list;
    Instant received;
    Service service;
    size_t first = 0;
    std::string refusal;  // The error for its writes, once the log has refused them.
    bool open = true;
    size_t prepaid_bytes = 0;  // For replies, after the node had no room for them.
    Instant give_up = kNever;
    bool reads_first = false;  // Its next request runs by itself, beside the log's writes.
    std::weak_ptr<ServedLog> tried_in;
    bool may_block = false;
    bool waited_for_read = false;
    Instant gathers_until{};  // Set if it is reads that wait, or have waited, for that tick.

    bool submits() const { return list->writes() && refusal.empty() && !reads_first; }
  };

  struct Flight {
    Work work;
    std::shared_ptr<RequestJob> job;
    bool reading = false;
    std::optional<Confirmation> confirmation;
    std::optional<Result<Position>> outcome;
    size_t charge = 0;

    bool succeeded() const { return outcome && outcome->ok(); }
    bool outcome_unknown() const;
    bool may_have_written() const;
  };

  bool asleep() const { return blocked_ && blocked_->asleep(); }
  void Abandon();
  bool LaunchFirst();
  bool Gathers(Work& work);
  Task<> WakeAt(Instant time);
  bool FindLog();
  void Send(Work& work);
  void Hold();
  void EndHolds();
  Task<> AwaitChange();
  Task<> AwaitOutcome(Flight& flight, Future<Position> future);
  void Recover();
  bool SettleFailure(Flight& flight, bool may_retry);
  void Accept(Flight& flight);
  void Block(Flight& flight);
  void Keep(Answers answers, std::optional<Confirmation> confirmation = {});
  void AnswerUnconfirmed(const Work& work);
  void AnswerAll(const Work& work, const std::function<std::string(uint16_t slot)>& error);

  Node& node_;
  const LogId log_;
  const uint64_t client_id_;
  Budget::Account& account_;
  const std::function<void()>& wake_;
  const std::shared_ptr<Presence> presence_;
  const Redirector& redirect_;
  RefusedWrites& refused_writes_;

  std::deque<Work> waiting_;
  std::deque<Flight> flying_;
  std::shared_ptr<ServedLog> served_;        // While anything is in flight.
  std::shared_ptr<std::atomic<bool>> halt_;  // Shared by the jobs in flight.
  DueReplies replies_{node_.counters, wake_};
  uint64_t added_ = 0;
  uint64_t answered_ = 0;
  Signal answered_more_;
  Position seen_ = 0;
  std::optional<Tenure> first_tenure_;
  std::optional<BlockedRequest> blocked_;
  size_t blocked_bytes_ = 0;
  bool abandoned_ = false;
  size_t flying_charge_ = 0;
  Instant kept_until_{};
  Instant wrote_at_{};
  bool recovering_ = false;
  bool holding_ = false;
  bool broken_ = false;
  Scope scope_;
};

}  // namespace harbor::resp
