#include "rocks/get_many.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "rocks/thread_role.h"

namespace harbor {
namespace {

constexpr size_t kMaxFetchedBytes = 4 * kMiB;
constexpr size_t kReadsPerHelper = 2;
constexpr int kMaxHelpers = 16;

// In the whole process, since each may hold a value of the largest size.
std::atomic<int> helpers_running = 0;

class Fetch {
 public:
  explicit Fetch(const Snapshot& tables) : tables_(tables) {}

  // Returns the keys that it could not answer.
  std::vector<Bytes> FromCaches(std::vector<Bytes> row_keys) {
    const ScopedRole role(ThreadRole::kCacheProber);
    std::vector<Bytes> cold;
    fetched_.reserve(row_keys.size());
    for (Bytes& key : row_keys) {
      if (bytes_ > kMaxFetchedBytes) return {};
      if (!TryGet(key)) cold.push_back(std::move(key));
    }
    return cold;
  }

  void FromFiles(std::vector<Bytes> row_keys) {
    std::atomic<size_t> next = 0;
    const auto work = [&] {
      for (size_t i = next++; i < row_keys.size() && bytes_ <= kMaxFetchedBytes; i = next++) {
        // After one failure more are likely, and each may take long.
        if (!TryGet(row_keys[i])) next = row_keys.size();
      }
    };
    std::vector<std::jthread> helpers;
    while ((helpers.size() + 1) * kReadsPerHelper < row_keys.size() &&
           helpers_running < kMaxHelpers) {
      ++helpers_running;
      helpers.emplace_back([&] {
        work();
        --helpers_running;
      });
    }
    work();
  }

  FetchedRows Take() { return std::move(fetched_); }

 private:
  // Takes the key if it succeeds.
  bool TryGet(Bytes& key) {
    try {
      std::optional<Bytes> value = tables_.Get(key);
      bytes_ += value ? value->size() : 0;
      const std::lock_guard lock(mutex_);
      fetched_.emplace(std::move(key), std::move(value));
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  const Snapshot& tables_;
  std::atomic<size_t> bytes_ = 0;
  std::mutex mutex_;
  FetchedRows fetched_;
};

}  // namespace

FetchedRows GetManyFromTables(const Snapshot& tables, std::vector<Bytes> row_keys) {
  Fetch fetch(tables);
  fetch.FromFiles(fetch.FromCaches(std::move(row_keys)));
  return fetch.Take();
}

}  // namespace harbor
