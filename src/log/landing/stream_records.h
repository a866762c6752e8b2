#pragma once

// Reading what a landing stream has stored. Each of its commits is one record: a list of pieces.

#include "log/commit/collection.h"
#include "log/directory/log_context.h"

namespace harbor {

// Each with its record's position.
using StoredPieces = std::vector<std::pair<Piece, Position>>;

std::vector<Piece> PiecesOf(const Chunk& record);
StoredPieces PiecesIn(const Stripe& stripe);
// In any order. Throws kUnavailable.
Task<StoredPieces> ReadPieces(LogContext& context, std::vector<Extent> extents);

}  // namespace harbor
