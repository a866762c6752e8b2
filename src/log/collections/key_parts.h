#pragma once

// Reads whole keys from a log's state, and stores them there.

#include "log/collections/whole_key.h"
#include "log/state/transaction.h"

namespace harbor {

// Where a key's next part begins. By default, its first.
struct PartCursor {
  std::optional<MemberKind> kind;
  Bytes from;
  uint64_t before = 0;
  HARBOR_FIELDS(kind, from, before);
};

// Moves `cursor` on, and after the last part resets it. Parts fit together only if the key does not
// change between them. `reserve` is told of the part's size before each item is copied, and may
// throw.
KeyPart ReadPart(
    Transaction& data, BytesView key, PartCursor& cursor,
    const std::function<void(size_t)>& reserve = [](size_t) {});
// Reads all of the key.
KeyDigest DigestOf(Transaction& data, BytesView key);

// A first part replaces the key, and the others add to it. A key whose date has passed is deleted.
// A part may be stored again before the next. The caller ends the entry, or abandons it if this
// throws: kInvalid for a part that is malformed or over a limit, or kRefused for a later part if
// the key's type or size is not what the earlier ones left.
void StorePart(Transaction& data, const KeyPart& part);

}  // namespace harbor
