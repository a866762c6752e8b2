#pragma once

#include "core/runtime/thread_credit.h"

namespace harbor {

// A read has a thread of its own, and learns a row's size only as it copies the row. So the
// threads that meet large rows take turns, and the process holds few such copies at once.
class LargeRowTurn {
 public:
  // While this exists, its thread takes part. Other threads never wait. One that
  // `is_for_small_rows` gives up its read at a large row.
  explicit LargeRowTurn(bool is_for_small_rows = false);
  LargeRowTurn(const LargeRowTurn&) = delete;
  ~LargeRowTurn();

  // Call it before making room for a row, or for a block of rows.
  static void Await(size_t bytes);
  // Call it before that, wherever an exception may pass. Throws NeedsThread to give up the read,
  // which then goes on in a later state.
  static void Foresee(size_t bytes);
  // The same where none may pass. If it is true, fail the read, and then call Foresee.
  static bool GivesUpAt(size_t bytes);

 private:
  const bool is_for_small_rows_;
  bool has_given_up_ = false;
  size_t held_ = 0;  // The size of the largest that this thread has met.
  ThreadCredit::Loan loan_;
};

}  // namespace harbor
