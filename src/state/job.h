#pragma once

#include "state/transaction.h"

namespace harbor {

// Some commands for one log. Run is called at most once, on any thread, so a job owns all it
// touches. Its replies may be shown only after its future succeeds.
class Job {
 public:
  virtual ~Job() = default;

  // May throw kUnavailable from a read, if it has ended no entry yet.
  virtual void Run(Transaction& transaction) = 0;

  // True if Run only calls SetString and EndEntry, so that it need not leave the loop.
  virtual bool blind() const { return false; }

  // Whether Run kept the log for so long that its batch should end.
  virtual bool ran_long() const { return false; }

  // The size of its arguments, which is about the most that it usually writes.
  virtual size_t input_bytes() const { return 0; }

  // Tells one client's jobs from another's. Only those of one client must run in order.
  virtual const void* sender() const { return nullptr; }

  // Adds the keys that Run is likely to use. Called just before it, on the same thread.
  virtual void Foresee(std::vector<ReadHint>& /*hints*/) const {}
};

// Prefetches for the first few of these jobs, and returns for how many: at least one, if any.
size_t PrefetchFor(std::span<const std::shared_ptr<Job>> jobs, Transaction& transaction);

}  // namespace harbor
