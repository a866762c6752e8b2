#pragma once

#include "front/resp/jobs/blocking.h"
#include "front/resp/session/node.h"
#include "log/state/key_waiters.h"

namespace harbor::resp {

// A blocking command, from its first try that finds nothing until it is answered. It says when the
// next try is due: when a key changes, the log leaves or changes its role, or the time is up.
class BlockedRequest {
 public:
  // `wake` is called when a try becomes due, and must only schedule work.
  BlockedRequest(Node& node, LogId log, const std::function<void()>& wake);
  ~BlockedRequest() { --node_.counters.blocked; }

  // A try has found nothing in `served`, as far as that position.
  void Sleep(BlockingState tried, std::shared_ptr<ServedLog> served, Position position);
  bool asleep() const { return asleep_; }
  // Its try must wait, so it gives its place in line to the next, until it sleeps again.
  void StepAside() { waiter_.reset(); }
  BlockingState NextTry();

 private:
  std::pair<uint64_t, uint64_t> SettingsVersions() const;
  Task<> WatchLogAndTime();
  Task<> WakeUnlessOwned();
  bool Wake();

  Node& node_;
  const LogId log_;
  const std::function<void()>& wake_;
  BlockingState state_;
  std::shared_ptr<ServedLog> served_;
  std::optional<KeyWaiters::Waiter> waiter_;
  Instant deadline_ = kNever;
  Instant slept_at_;
  std::pair<uint64_t, uint64_t> versions_;
  bool asleep_ = false;
  bool woken_ = false;  // Since the last try was sent.
  Scope proving_;
  Scope scope_;
};

}  // namespace harbor::resp
