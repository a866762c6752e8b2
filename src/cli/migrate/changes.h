#pragma once

#include <unordered_set>

#include "cli/migrate/source.h"

namespace harbor::migrate {

// The names of the keys that change in a source, from when this is made. Redis reports them to a
// client that tracks all keys, and Harbor's logs list them. A thread of its own listens, so that
// the source need not keep them for long.
class Changes {
 public:
  // Shows at least the keys that changed before the last call to it. Yields the flushes so far.
  using Poll = std::function<int64_t(const std::function<void(const Bytes&)>& note)>;

  explicit Changes(Source& source);

  // Whether it is time to take them, for the memory that they hold.
  bool are_many() const;
  // Has every key that changed before the call, and since it was last taken. Throws kUnavailable
  // or the like if any may have been missed.
  std::unordered_set<Bytes> Take();
  // How many flushes have been reported, of any database. Their keys are not listed.
  int64_t flushes() const { return flushes_; }

 private:
  void Listen(const std::stop_token& stop);
  void Add(const Bytes& key);

  const Poll poll_;
  mutable std::mutex mutex_;
  std::condition_variable_any moved_;
  std::unordered_set<Bytes> keys_;
  size_t bytes_ = 0;
  std::atomic<int64_t> flushes_ = 0;
  uint64_t polls_begun_ = 0;
  uint64_t polls_ended_ = 0;
  uint64_t polls_wanted_ = 0;
  std::optional<Error> failure_;
  std::jthread listener_;
};

}  // namespace harbor::migrate
