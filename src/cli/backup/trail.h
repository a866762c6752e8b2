#pragma once

// Reads chains back. Whatever is missing or damaged throws kCorrupt, naming the object.

#include "cli/backup/contents.h"
#include "cli/backup/transfer.h"

namespace harbor {

struct StoredPart {
  RoundId round;
  PartPlace place;

  std::string object() const { return PackName(round, place.pack); }
};

// A chain, with where all of its parts are.
struct Trail {
  LogId log{};
  Chain chain;
  History history;
  std::vector<StoredPart> rows;
  std::vector<StoredPart> entries;

  // The entry before those of `entries[index]`. The index may be one past the last.
  Applied Before(size_t index) const {
    return index == 0 ? chain.base.start : entries[index - 1].place.last;
  }
};

// Fills in trails that have only their logs and chains. It reads each manifest once.
Task<std::vector<Trail>> FollowTrails(ObjectStore& store, const BackupContents& contents,
                                      std::vector<Trail> trails, Transfer& progress);

Task<BasePart> ReadRowsOf(ObjectStore& store, StoredPart part);
Task<std::vector<Chunk>> ReadChunksOf(ObjectStore& store, StoredPart part);

}  // namespace harbor
