#pragma once

// RDB has no plain encoding of a stream's messages. It has *nodes* of neighbouring ones. A node is
// its first id and a *listpack*, which is a packed list of numbers and strings:
//
//   messages, deleted messages, the number of shared fields, those fields, 0
//   for each message: flags, its id less the node's as two numbers, its values if it has the shared
//   fields or else its number of fields and its pairs, and how many items all that was

#include <functional>

#include "front/rdb/encoding.h"

namespace harbor::rdb {

// Servers differ in how a listpack holds a string of just 16,378 or 2,097,146 bytes, and neither
// kind reads the other's. Redis 7.0 and Valkey 9.0 have the old form, and 8.8 and 9.1 the new.
enum class ListpackForm : uint8_t { kEither, kOld, kNew };

// Takes the messages of one node off the front. Yields whether it has such a string, or with
// kEither throws kRefused.
bool AppendNode(Bytes& out, std::span<const KeyItem>& messages, ListpackForm form);
void TakeNode(BytesView& in, const std::function<void(KeyItem)>& add);

}  // namespace harbor::rdb
