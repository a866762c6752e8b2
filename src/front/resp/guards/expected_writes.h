#pragma once

#include <deque>
#include <map>
#include <span>
#include <unordered_map>

#include "core/base/pack.h"
#include "core/runtime/signal.h"

namespace harbor::resp {

// A library may send a caller's wait to a log's owner before it has sent the caller's redirected
// write there. So a node tells the owner of such a write before it answers MOVED, and the owner
// holds that sender's waits on that key until the sender has written it.
class ExpectedWrites {
 public:
  // Libraries follow MOVED sooner, or never.
  static constexpr Duration kLifetime = 5s;
  using Send = std::function<Task<Empty>(NodeId, const std::vector<uint64_t>&)>;

  static uint64_t NameOf(uint64_t sender, uint32_t key_sum) { return sender ^ key_sum; }

  // Until then, no owner is told.
  void Connect(Send send) { send_ = std::move(send); }
  bool is_connected() const { return send_ != nullptr; }
  // Tries each owner once.
  Task<> Announce(std::map<NodeId, std::vector<uint64_t>> writes);

  bool empty() const { return until_.empty() || order_.back().first <= Now(); }
  void Expect(std::span<const uint64_t> writes);
  void NoteAnswered(uint64_t write);
  // Yields false if it is still expected at the deadline.
  Task<bool> Await(uint64_t write, Instant deadline);

 private:
  Instant ExpectedUntil(uint64_t write) const;

  Send send_;
  std::unordered_map<uint64_t, Instant> until_;
  std::deque<std::pair<Instant, uint64_t>> order_;
  Signal answered_;
};

}  // namespace harbor::resp
