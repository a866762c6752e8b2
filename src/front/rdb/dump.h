#pragma once

// What DUMP answers and RESTORE takes: a *body* of a type's code and a value, and then RDB's
// version and a checksum. It has no expiry.

#include "log/collections/key_parts.h"

namespace harbor::rdb {

// Nothing if the key does not exist. Throws kInvalid if the dump would be too large for a value.
// `reserve` is told of the memory that the dump holds as it grows, and may throw.
std::optional<Bytes> Dump(
    Transaction& data, BytesView key, const std::function<void(size_t)>& reserve = [](size_t) {});

// Nothing if the checksum is wrong. The codes that Harbor reads mean the same in every version.
std::optional<BytesView> BodyOf(BytesView dump);
// Yields one part, which StorePart may yet refuse. Throws kCorrupt, or kInvalid if it holds more
// than an entry can.
KeyPart ParseBody(BytesView key, BytesView body);

}  // namespace harbor::rdb
