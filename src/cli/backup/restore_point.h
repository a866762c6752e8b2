#pragma once

// Chooses where each log of a restored cluster is to end.

#include "cli/backup/trail.h"
#include "cli/operate/past_moment.h"

namespace harbor {

struct RestorePoint {
  struct Log {
    RoundId chain;
    LogPoint end;
    HARBOR_FIELDS(chain, end);
  };

  BackupSource source;
  WallMs date_ms = 0;
  // Otherwise each log has all that was stored of it, and the date is the earliest of their ends.
  bool is_one_moment = true;
  std::vector<Log> logs;
  Reign reign;                    // The latest of any entry.
  std::optional<int64_t> age_ms;  // If it was asked for so. The same age then means this point.
  HARBOR_FIELDS(source, date_ms, is_one_moment, logs, reign, age_ms);
};

// With neither set, it is the latest moment, or the ends if all logs had stopped there together.
struct RestoreWish {
  std::optional<WallMs> date_ms;
  bool ends = false;
};

struct FoundPoint {
  RestorePoint point;
  std::vector<Trail> trails;  // By log.
};

// One moment is as in FindPastMoment. Throws kNotFound if the backup does not have it, and kRefused
// if it is ambiguous.
Task<FoundPoint> FindRestorePoint(ObjectStore& store, const BackupContents& contents,
                                  RestoreWish wish, Transfer& progress);

}  // namespace harbor
