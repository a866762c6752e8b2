#pragma once

#include <nlohmann/json.hpp>

#include "log/state/transaction.h"

namespace harbor {

// A key of any type for people and tools, with the names that EntryToJson uses:
//
//   {"key": "board", "type": "zset", "count": 1, "members": [{"member": "ann", "score": "7"}]}
//
// Once the members pass `most_bytes`, it leaves out the rest, and says "truncated". A key that does
// not exist has the type "none".
nlohmann::ordered_json KeyToJson(Transaction& data, BytesView key,
                                 size_t most_bytes = kMaxValueBytes);

}  // namespace harbor
