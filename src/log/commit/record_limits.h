#pragma once

// The sizes on which a landing stream's writer and its takeover agree.

#include "core/base/types.h"

namespace harbor {

// Of one batch's chunk.
constexpr size_t kMaxPieceBytes = 192 * kKiB;
// Of a record, before compression. A takeover below full width may have to keep one in etcd.
constexpr size_t kMaxRecordBytes = 1 * kMiB;
// Releases before 0.4.1 let one more new batch into a full record, and put no limit on a record of
// moved pieces. So a stripe that is larger than this has only pieces that were committed before.
constexpr size_t kMaxStripeOfNewPieces = kMaxRecordBytes + kMaxPieceBytes + 16 * kKiB;

}  // namespace harbor
