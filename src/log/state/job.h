#pragma once

#include "log/state/transaction.h"

namespace harbor {

// Whom a log charges for a job: a client's connection. Numbers are not used again.
enum class Account : uint64_t {};

// Some commands for one log. It runs at most once, on any thread, so it owns all it touches. Its
// replies may be shown only after its future succeeds.
class Job {
 public:
  // Foresee may stop at this many.
  static constexpr size_t kMostHints = 8192;

  // A batch takes no further job once it has run for this long, and a job of several commands
  // should start no further one.
  static constexpr Duration kTurn = 10ms;

  virtual ~Job() = default;

  // May throw kUnavailable from a read, if it has ended no entry yet.
  virtual void Run(Transaction& transaction) = 0;

  // True if Run only calls SetString and EndEntry.
  virtual bool blind() const { return false; }

  // True if Run does little besides reading and writing, so that it may start on the loop. It must
  // then let NeedsThread pass, and when called again go on after the last entry that it ended.
  virtual bool brief() const { return blind(); }

  // How long Run has kept the log.
  virtual Duration time_taken() const { return 0s; }

  // Whether it is the log's own work, which must keep pace with all clients together.
  virtual bool upkeep() const { return false; }

  // The size of its arguments, which is about the most that it usually writes.
  virtual size_t input_bytes() const { return 0; }

  // Tells one client's jobs from another's. Only those of one client must run in order.
  virtual const void* sender() const { return this; }

  // The same for all jobs of one sender.
  virtual Account account() const { return {}; }

  // Adds the keys that Run is likely to use. Called on any thread, never beside Run.
  virtual void Foresee(std::vector<ReadHint>& /*hints*/) const {}

  // Set by a log that is unlikely to start the job sooner. Later jobs that it gets by then are as
  // quickly answered as if it got them now.
  Instant starts_at{};
  Duration tick{};  // Set with that: the same holds again so much later.
  // Set by a sender that had the job during the last commit, and has kept it until such a moment.
  Instant kept_until{};
  // Set by the sender of a read that may wait some milliseconds for a commit to be its proof.
  bool is_patient = false;
  // Likewise if its client sends on meanwhile, so that even a slow commit may be.
  bool is_open_loop = false;
};

// Has the transaction fetch the job's rows side by side.
void PrefetchFor(const Job& job, Transaction& transaction);

}  // namespace harbor
