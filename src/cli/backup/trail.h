#pragma once

// Reads chains back. Whatever is missing or damaged throws kCorrupt, naming the object.

#include "cli/backup/contents.h"
#include "cli/backup/transfer.h"
#include "log/format/past_times.h"

namespace harbor {

struct StoredPart {
  RoundId round;
  PartPlace place;
  FormatLevel level{};  // Of its chain by then. Below kSafeguards, 0.4.0 may have given it.

  std::string object() const { return PackName(round, place.pack); }
};

// A chain, with where all of its parts are.
struct Trail {
  LogId log{};
  Chain chain;
  History history;
  std::vector<StoredPart> rows;
  std::vector<StoredPart> entries;
  std::string source;                   // The cluster that its last part came from.
  Position exact_through = UINT64_MAX;  // Less only if it is among the Widenings.
  // After this position it came from another cluster, which may have been a filtered copy.
  struct Doubt {
    Position after = 0;
    std::string cluster;
  };
  std::optional<Doubt> doubt;

  bool Gives(LogPoint state) const {
    return state.position >= chain.base.ready.position && Has(state);
  }
  // Whether that entry is in its history.
  bool Has(LogPoint point) const {
    return point.position <= chain.end.position && history.Has(point.position, point.term);
  }
  // The entry before those of `entries[index]`. The index may be one past the last.
  Applied Before(size_t index) const {
    return index == 0 ? chain.base.start : entries[index - 1].place.last;
  }
};

// One for each chain of these logs, with only its log and chain.
std::vector<Trail> TrailsOf(const Chains& chains, LogRange logs = {0, UINT32_MAX});

// Fills in trails that have only their logs and chains. It reads each manifest once.
Task<std::vector<Trail>> FollowTrails(ObjectStore& store, const BackupContents& contents,
                                      std::vector<Trail> trails, Transfer& progress);

// The same, but only the trails that meet damage fail.
Task<std::vector<Result<Trail>>> FollowEach(ObjectStore& store, const BackupContents& contents,
                                            std::vector<Trail> trails, Transfer& progress);

// The furthest chain of each log, which must have one.
Task<std::vector<Trail>> FollowFurthest(ObjectStore& store, const BackupContents& contents,
                                        Transfer& progress);

// Throws kNotFound unless the trail is whole at the moment, and has an entry after it.
Task<LogCut> CutTrail(ObjectStore& store, const Trail& trail, LogMoment moment);
[[noreturn]] void FailAsLackingTime();

Task<BasePart> ReadRowsOf(ObjectStore& store, StoredPart part);
Task<std::vector<Chunk>> ReadChunksOf(ObjectStore& store, StoredPart part);

}  // namespace harbor
