#pragma once

#include "cli/load/dataset.h"
#include "cli/load/key.h"
#include "cli/load/reply.h"

namespace harbor::load {

// The payment transactions of one lane, as functions of their number.
//
// A transaction's keys must share a slot, so each belongs to one of the lane's branches, in turn.
// A branch has a hot balance, a journal, and its share of the accounts. Payments go through all
// accounts before they repeat one, and names are hashes, so each is as cold as it can be.
class Payments {
 public:
  static constexpr uint64_t kOrderLife = 64 * kBranches;  // Payments until an order is closed.
  static constexpr uint64_t kPageLines = 32;
  static constexpr size_t kLineBytes = 32;

  // Throws kInvalid if the plan has too few accounts.
  Payments(const Plan& plan, const LaneRecord& lane);

  const Dataset& data() const { return data_; }
  bool simple() const { return plan_.workload == Workload::kSimpleTxns; }
  bool filled() const { return plan_.accounts > 0; }
  uint64_t accounts() const { return rows_ * kBranches; }

  int64_t Amount(uint64_t payment) const;
  int64_t OpeningBalance(uint64_t account) const;
  // Whether the order of this payment ends by being deleted, and not settled.
  bool IsCancelled(uint64_t payment) const { return Amount(payment) % 2 == 0; }
  static uint64_t PageOf(uint64_t payment);
  static uint64_t PaymentAt(uint64_t page, uint64_t line);
  Bytes Line(uint64_t payment) const;

  // For the keys that are in the books.
  Bytes Name(Key key) const;
  void AppendRead(Key key, Bytes& out) const;

  size_t Commands(uint64_t payment) const;
  void Append(uint64_t payment, Bytes& out) const;

  // The requests that open the accounts.
  uint64_t openings() const;
  uint64_t OpeningOf(uint64_t account) const;
  void AppendOpening(uint64_t opening, Bytes& out) const;

 private:
  uint64_t AccountId(uint64_t account) const;
  Bytes NameIn(uint64_t branch, uint64_t id, char kind) const;

  const Plan plan_;
  const Dataset data_;
  const uint64_t log_salt_;
  const uint64_t lane_salt_;
  // A row is one account in each branch. The lanes of a log divide its rows.
  uint64_t rows_ = 0;
  uint64_t first_row_ = 0;
};

}  // namespace harbor::load
