#pragma once

#include "front/resp/guards/lost_watches.h"
#include "front/resp/guards/refused_writes.h"
#include "front/resp/jobs/blocking.h"
#include "front/resp/jobs/budget.h"
#include "front/resp/jobs/cursors.h"
#include "front/resp/jobs/keepers.h"
#include "front/resp/jobs/request_list.h"
#include "front/resp/protocol/presence.h"
#include "front/resp/scripting/scripts.h"
#include "log/state/job.h"

namespace harbor::resp {

// The part of a node that jobs use, from any thread. It may outlive the server.
struct JobContext {
  const size_t max_reply_bytes;
  const SizeLimits sizes;
  Budget budget;
  Budget confirming_budget;
  Cursors cursors;
  Scripts scripts;
  LostWatches lost_watches;

  Budget& BudgetFor(bool confirms) { return confirms ? confirming_budget : budget; }
  size_t used_bytes() const { return budget.used() + confirming_budget.used(); }
};

// The replies to consecutive requests.
struct Answers {
  Bytes text;
  std::vector<size_t> ends;
  uint32_t errors = 0;
  uint32_t writes = 0;
  std::vector<size_t> changed_keys;  // Their hashes, if the plan asks.
  // Likewise, each with the index of its reply. A reply with an error has none.
  std::vector<std::pair<size_t, size_t>> used_keys;
  // Up to the last that a library may send again.
  std::vector<RefusedWrites::Fate> fates;
  // If the plan has keepers: for each reply, those that must confirm it.
  std::vector<Keepers::Need> keepers;
  // If the client is to be told it: the log's position after them all.
  std::optional<Position> position;
};

// One attempt at a list. It stops early rather than hold too many reply bytes, overfill a commit
// or keep the log beyond its turn, and then so do the jobs behind it, so that the rest can be
// tried again in order.
class RequestJob final : public Job, private Reply::Bound {
 public:
  // After this many reply bytes a job starts no further request.
  static constexpr size_t kFullBytes = kMiB;

  struct Plan {
    std::shared_ptr<const RequestList> list;
    size_t first = 0;          // The requests before it are answered.
    std::string refusal;       // If set, the error that answers each write.
    size_t prepaid_bytes = 0;  // The room that the caller has set aside for replies.
    bool notes_keys = false;
    std::shared_ptr<const Keepers> keepers;  // For a confirming user.
    Account account{};
    bool only_first = false;
    // A read-only user comes into the log's turn only to have its watches checked. What would take
    // long there is then done beside the writes.
    enum class Reader : uint8_t { kNo, kInTurn, kBeside } reader = Reader::kNo;
    // If the list is one command that may block: its client, and what its last try left.
    std::shared_ptr<Presence> waiter;
    BlockingState blocking;
    // If it runs beside the log's writes, where no limit ends a read: its client.
    std::shared_ptr<Presence> listener;
  };

  RequestJob(Plan plan, std::shared_ptr<JobContext> context,
             std::shared_ptr<std::atomic<bool>> halt)
      : plan_(std::move(plan)), context_(std::move(context)), halt_(std::move(halt)) {}
  ~RequestJob() override { budget().Give(borrowed_bytes_); }

  void Run(Transaction& transaction) override;
  bool blind() const override { return plan_.list->blind(); }
  bool brief() const override { return !plan_.list->has_script(); }
  Duration time_taken() const override { return time_taken_; }
  size_t input_bytes() const override { return plan_.list->bytes(); }
  const void* sender() const override { return halt_.get(); }
  Account account() const override { return plan_.account; }
  void Foresee(std::vector<ReadHint>& hints) const override;

  // These may be used once its future has succeeded.
  Answers& answers() { return answers_; }
  bool complete() const;
  // If it stopped because the node had no room for a reply, what to set aside next time. Else 0.
  size_t room_wanted() const { return room_wanted_; }
  // It stopped at a request that only reads, and is too long for the log's turn.
  bool met_long_read() const { return met_long_read_; }
  // It did not run its blocking command, since nobody would get the reply.
  bool found_client_gone() const { return found_client_gone_; }
  // It has a wish if that command is to wait.
  BlockingState& blocking() { return blocking_; }

 private:
  struct Starved {
    size_t buffer_bytes;
  };

  Budget& budget() const { return context_->BudgetFor(plan_.keepers != nullptr); }
  void Answer(const RequestList::Request& request, Transaction& transaction);
  bool HasChanged(const KeyWatch& watch, Transaction& transaction) const;
  void RunMulti(const Multi& multi, Transaction& transaction, Reply& reply);
  void RunCommand(const RequestList& list, const RequestList::Request& request,
                  Transaction& transaction, Reply& reply);
  void StopIfAbandoned();
  void NoteError(std::string_view error);
  void EndEntry(Transaction& transaction);
  void Allow(size_t buffer_bytes) override;

  const Plan plan_;
  const std::shared_ptr<JobContext> context_;
  const std::shared_ptr<std::atomic<bool>> halt_;
  Answers answers_;
  std::vector<BytesView> args_;
  size_t reply_start_ = 0;
  size_t longest_value_ = 0;  // Of the present reply.
  size_t borrowed_bytes_ = 0;
  Duration time_taken_{};
  std::chrono::steady_clock::time_point look_for_client_at_;
  Duration script_time_{};            // Of the present request.
  std::vector<size_t> used_keys_;     // Likewise.
  std::optional<KeeperTally> tally_;  // Likewise.
  size_t room_wanted_ = 0;
  bool met_long_read_ = false;
  bool found_client_gone_ = false;
  BlockingState blocking_ = plan_.blocking;
};

}  // namespace harbor::resp
