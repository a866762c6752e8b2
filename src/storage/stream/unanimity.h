#pragma once

#include "core/runtime/signal.h"
#include "core/runtime/task.h"

namespace harbor {

// While it binds, a commit in any extent of one log needs every holder, and not just a quorum. The
// owner says so in etcd, and a takeover can then do without one more holder.
//
// Invariant: while the log's pointer says that it is unanimous, every holder of its open, spare and
// directory extents has synced each stripe that anything has relied on. So this binds before etcd
// is told, and is lifted only after etcd has been told otherwise. See testkit/model/unanimity.pml.
class Unanimity {
 public:
  bool binds() const { return state_ != State::kLifted; }
  // Whether a commit is waiting for it to be lifted.
  bool is_in_the_way() const { return state_ == State::kInTheWay; }
  Signal& changed() { return changed_; }

  void Bind() { Become(State::kBinding); }
  void Lift() { Become(State::kLifted); }

  // For a commit that lacks only late holders. It gives them so long first.
  Task<> AskToLift(Duration grace) {
    const Instant ask_at = Now() + grace;
    while (binds()) {
      const bool is_due = Now() >= ask_at;
      if (is_due && !is_in_the_way()) Become(State::kInTheWay);
      co_await changed_.Wait(is_due ? kNever : ask_at);
    }
  }

 private:
  enum class State : uint8_t { kLifted, kBinding, kInTheWay };

  void Become(State state) {
    state_ = state;
    changed_.Notify();
  }

  State state_ = State::kLifted;
  Signal changed_;
};

}  // namespace harbor
