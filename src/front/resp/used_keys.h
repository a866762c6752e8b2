#pragma once

#include <memory>

#include "cluster/members/view.h"

namespace harbor::resp {

// A bounded summary of the keys that a connection has named, to tell whether a filter keeps them
// all. When unsure it says no. A copy is cheap, and does not change with the original.
class UsedKeys {
 public:
  void Add(BytesView key, const std::vector<Peer>& peers);
  // Before the first key only a filter that keeps everything passes, since any key may be meant.
  bool KeptBy(const Filter& filter) const;

 private:
  std::shared_ptr<const Filter> summary_;  // Keeps every key that was added.
};

}  // namespace harbor::resp
