#pragma once

// What a landing stream stores. Each of its commits is one record: a list of pieces.

#include "log/commit/collection.h"
#include "log/directory/log_context.h"
#include "log/format/lineage.h"

namespace harbor {

// Each with its record's position.
using StoredPieces = std::vector<std::pair<Piece, Position>>;

// The most that it adds to a record.
inline size_t BytesInRecord(const Piece& piece) {
  return piece.chunk.bytes.size() + (piece.begins ? piece.begins->size() : 0) + sizeof(Piece);
}

// Keeps a record that is being filled within kMaxRecordBytes. Any one piece fits an empty record.
class RecordRoom {
 public:
  explicit RecordRoom(size_t used = 0) : used_(used) {}

  bool TryToAdd(const Piece& piece);

 private:
  size_t used_;
};

// Tiny pieces come plain, since they compress better and for less CPU together.
Chunk RecordOf(const std::vector<Piece>& pieces, Position position);
std::vector<Piece> PiecesOf(const Chunk& record);
StoredPieces PiecesIn(const StripeKeys& keys, const Stripe& stripe);
// In any order. Throws kUnavailable.
Task<StoredPieces> ReadPieces(LogContext& context, std::vector<Extent> extents);

// A stream that changed hands in the middle of a trim has pieces twice. An answer must not, or it
// could outgrow a message.
void DropRepeats(std::vector<Chunk>& chunks_of_grant);

// What to tell an heir whose grant was made in epoch `since`. A stream that does not descend from
// that epoch's directory has lost data unawares.
Mishaps MishapsToTell(Mishaps recorded, const Lineage& ancestors, Epoch since);

}  // namespace harbor
