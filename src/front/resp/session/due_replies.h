#pragma once

#include <list>

#include "front/resp/session/confirmation.h"

namespace harbor::resp {

// One connection's replies from one log, in order, until they are taken. One that awaits a peer
// holds up those behind it, but all wait at the same time.
class DueReplies {
 public:
  // `wake` is called when more can be taken, and must only schedule work.
  DueReplies(RespCounters& counters, const std::function<void()>& wake)
      : counters_(counters), wake_(wake) {}

  // A confirmation must have been requested.
  void Add(Answers answers, std::optional<Confirmation> confirmation);
  // Appends the next replies, at most `count`, and returns how many.
  size_t Take(size_t count, Bytes& out);

  bool empty() const { return batches_.empty(); }
  bool awaits_peer() const { return !empty() && batches_.front().confirmation; }
  size_t bytes() const { return bytes_; }

 private:
  struct Batch {
    Answers answers;
    std::optional<Confirmation> confirmation;  // Until it has succeeded or failed.

    size_t bytes() const;
  };

  Task<> Confirm(Batch& batch);
  void ReplaceUnconfirmed(Batch& batch, const Receipts& receipts);

  RespCounters& counters_;
  const std::function<void()>& wake_;
  std::list<Batch> batches_;
  size_t taken_ = 0;  // From the first batch.
  size_t bytes_ = 0;
  Scope scope_;
};

}  // namespace harbor::resp
