#pragma once

#include <array>
#include <functional>

#include "cli/load/payments.h"

namespace harbor::load {

// What the keys of a lane's payments may hold. With no failures, that is one value for each.
class Books {
 public:
  // The acknowledged requests below `promised` must show. `lane` outlives this, and may grow.
  Books(const Plan& plan, const LaneRecord& lane, uint64_t promised);

  const Payments& payments() const { return payments_; }

  // Judges the reply to the EXEC of the lane's latest payment.
  bool IsRight(uint64_t payment, const Reply& reply);

  // These are for after the run, and leave out the idempotency keys.
  void ForEachKey(const std::function<void(Key)>& visit) const;
  Verdict Judge(Key key, const Reply& found) const;

 private:
  // The sums of what was surely done, and of what may have been.
  struct Bounds {
    int64_t least = 0;
    int64_t most = 0;

    void Add(Bounds times, int64_t amount);
    Verdict Judge(int64_t sum) const;
    // A sum that a reply has shown never falls again.
    bool Confirm(int64_t sum);
  };

  Bounds TimesDone(uint64_t sequence) const;
  Bounds TimesPaid(uint64_t payment) const;
  void PostBelow(uint64_t end);
  // How much the payments have moved an account that holds `balance`.
  int64_t Moved(uint64_t account, int64_t balance) const;
  bool IsRightClosing(uint64_t order, const Reply& reply) const;
  Verdict OfOpening(uint64_t account, const Reply& found) const;
  Verdict OfOrder(uint64_t payment, const Reply& found) const;
  Verdict OfJournal(uint64_t page, BytesView lines) const;

  const Payments payments_;
  const bool opening_;  // The run opens accounts, and makes no payment.
  const LaneRecord& lane_;
  const uint64_t promised_;
  uint64_t posted_ = 0;
  std::vector<Bounds> cold_;
  std::array<Bounds, kBranches> hot_;
  std::array<Bounds, kBranches> page_bytes_;
};

}  // namespace harbor::load
