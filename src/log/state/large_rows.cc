#include "log/state/large_rows.h"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "core/base/types.h"

namespace harbor {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kLargeBytes = 256 * kKiB;
constexpr size_t kAllTurnsBytes = 32 * kMiB;
// Those with a turn may be waiting for a dead node, or for a lock of RocksDB's that a waiter holds.
constexpr Duration kLongestStandstill = 1s;

std::mutex mutex;
std::condition_variable turn_ended;
size_t all_held = 0;
Clock::time_point last_admitted;

thread_local LargeRowTurn* current = nullptr;

}  // namespace

LargeRowTurn::LargeRowTurn() { current = this; }

LargeRowTurn::~LargeRowTurn() {
  current = nullptr;
  if (held_ == 0) return;
  const std::lock_guard lock(mutex);
  all_held -= held_;
  turn_ended.notify_all();
}

void LargeRowTurn::Await(size_t bytes) {
  if (bytes < kLargeBytes || current == nullptr || bytes <= current->held_) return;
  std::unique_lock lock(mutex);
  // It lets go first, or two threads could wait for each other.
  all_held -= std::exchange(current->held_, bytes);
  while (all_held >= kAllTurnsBytes && Clock::now() < last_admitted + kLongestStandstill) {
    turn_ended.wait_until(lock, last_admitted + kLongestStandstill);
  }
  all_held += bytes;
  last_admitted = Clock::now();
}

}  // namespace harbor
