#pragma once

// A key of any type, apart from how a log stores it. A collection may be larger than memory, so a
// key travels in parts. Its items are, with the encodings of log/state/members.h:
//
//   type        kind        name                        value
//   hash        kField      the field                   its value
//   list        kElement                                the element, from the head on
//   set         kSetMember  the member
//   sorted set  kScore      the member                  score
//   stream      kMessage    id, ascending               fields and values
//               kGroup      the group                   GroupState: `last_delivered` and `read`
//               kConsumer   sized group, the consumer   ConsumerState: `seen_ms`
//               kPending    sized group, id             Delivery
//
// No item comes twice. A stream's messages come first, a consumer after its group, and a pending
// message after its consumer. All times are dates.

#include "core/base/pack.h"
#include "log/state/kinds.h"
#include "log/state/members.h"

namespace harbor {

struct KeyItem {
  MemberKind kind{};
  Bytes name;
  Bytes value;
  HARBOR_FIELDS(kind, name, value);

  // Whether it counts in its collection's size. A stream's groups, and what they hold, do not.
  bool is_element() const;
  // About what it takes in an entry, which repeats the key.
  size_t BytesUnder(BytesView key) const {
    return 2 * (key.size() + name.size()) + value.size() + 64;
  }
  bool operator==(const KeyItem&) const = default;
};

struct KeyPart {
  // A part takes no more items once they have this many bytes.
  static constexpr size_t kFullBytes = kMiB;

  Bytes key;
  KeyType type = KeyType::kNone;  // kNone if the key does not exist.
  bool first = true;
  bool last = true;
  uint64_t before = 0;  // How many elements the earlier parts have.
  std::vector<KeyItem> items;
  // Only the last part has these two.
  Bytes value;            // A string's value, or a stream's StreamSummary without `first`.
  WallMs expires_ms = 0;  // 0 is never.
  HARBOR_FIELDS(key, type, first, last, before, items, value, expires_ms);

  uint64_t elements() const;
  size_t bytes() const;
  bool operator==(const KeyPart&) const = default;
};

// Tells whether two keys hold the same, however they are cut into parts, and in whatever order
// unordered items come. It leaves out when consumers were seen and messages delivered. By default
// it is that of a key that does not exist.
struct KeyDigest {
  KeyType type = KeyType::kNone;
  uint64_t elements = 0;
  uint64_t contents = 0;      // A hash of the elements, or of a string.
  uint64_t stream_state = 0;  // A hash of a stream's summary and groups.
  WallMs expires_ms = 0;
  HARBOR_FIELDS(type, elements, contents, stream_state, expires_ms);

  // Takes in the key's next part.
  KeyDigest& Add(const KeyPart& part);
  // A site's date is adjusted, and its keys' dates with it. So those may differ by kDateSlackMs.
  bool Matches(const KeyDigest& other) const;
  bool operator==(const KeyDigest&) const = default;
};

}  // namespace harbor
