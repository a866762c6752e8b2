#include "log/state/large_rows.h"

#include <limits>

#include "log/state/transaction.h"

namespace harbor {
namespace {

// Those with a turn may be waiting for a dead node, or for a lock of RocksDB's that a waiter holds.
ThreadCredit credit(2 * kMaxValueBytes, std::numeric_limits<size_t>::max());
// For those that see a large row too late, and drop it as soon as they have it.
ThreadCredit parting_credit(kMaxValueBytes, std::numeric_limits<size_t>::max());

thread_local LargeRowTurn* current = nullptr;

}  // namespace

LargeRowTurn::LargeRowTurn(bool is_for_small_rows) : is_for_small_rows_(is_for_small_rows) {
  current = this;
}

LargeRowTurn::~LargeRowTurn() { current = nullptr; }

void LargeRowTurn::Foresee(size_t bytes) {
  if (GivesUpAt(bytes)) throw NeedsThread();
}

bool LargeRowTurn::GivesUpAt(size_t bytes) {
  if (current == nullptr || !current->is_for_small_rows_) return false;
  if (bytes >= ThreadCredit::kFreeBytes) current->has_given_up_ = true;
  return current->has_given_up_;
}

void LargeRowTurn::Await(size_t bytes) {
  if (current == nullptr || bytes <= current->held_) return;
  current->held_ = bytes;
  // It lets go first, or two threads could wait for each other.
  current->loan_.reset();
  current->loan_ = (GivesUpAt(bytes) ? parting_credit : credit).Take(bytes);
}

}  // namespace harbor
