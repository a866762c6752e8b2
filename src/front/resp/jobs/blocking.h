#pragma once

#include "log/state/kinds.h"
#include "log/state/members.h"

namespace harbor::resp {

// What a blocking command carries from one try to the next. Each try is an ordinary request, so it
// holds no turn in between, and takes an element only in the entry that its reply tells of.
struct BlockingState {
  // Set by a try that has found nothing, and written no reply.
  struct Wish {
    KeyType type{};
    std::vector<Bytes> keys;
    Duration timeout{};          // Zero is for ever.
    std::optional<Bytes> group;  // The consumer group as which it reads.
  };

  // It has waited, so a key of another type is one that is not ready yet.
  bool again = false;
  bool timed_out = false;
  // For each of XREAD's keys, the id after which it reads. "$" means the last one at the first try.
  std::vector<MessageId> after;
  std::optional<Wish> wish;
};

}  // namespace harbor::resp
