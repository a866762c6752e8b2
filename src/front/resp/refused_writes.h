#pragma once

#include <map>

#include "core/runtime/loop.h"
#include "front/resp/request_list.h"

namespace harbor::resp {

// One connection's writes that were refused, and have not succeeded since. A library may send them
// again unseen, and its caller would take a wait that it had sent behind them to cover that.
class RefusedWrites {
 public:
  // A wait that arrives so much later was not sent together with the write.
  static constexpr Duration kMemory = 1s;

  bool empty() const { return writes_.empty(); }
  void Note(const RequestList& list, const RequestList::Request& request, bool refused);
  // One that is not kept, so that no success makes up for it.
  void NoteUnknown() { unknown_at_ = Now(); }
  // Whether any may have been sent together with a wait that arrived then.
  bool Concern(Instant wait_arrived) const;

 private:
  std::map<size_t, Instant> writes_;  // By their hashes.
  std::optional<Instant> unknown_at_;
};

}  // namespace harbor::resp
