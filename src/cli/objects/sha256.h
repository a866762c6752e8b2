#pragma once

#include "core/base/types.h"

namespace harbor {

constexpr size_t kSha256Bytes = 32;

Bytes Sha256(BytesView bytes);
// Its first eight bytes.
uint64_t ShortSha256(BytesView bytes);

}  // namespace harbor
