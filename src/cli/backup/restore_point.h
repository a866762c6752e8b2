#pragma once

// Chooses where each log of a restored cluster is to end.

#include "cli/backup/trail.h"
#include "cli/operate/past_moment.h"

namespace harbor {

struct RestorePoint {
  struct Log {
    RoundId chain;
    LogPoint end;
    // The log's time at the moment, if it is one. 0.4.0 did not store it.
    // Invariant: no key is restored that had expired by then. An empty entry takes the log there.
    Added<WallMs> time_ms;

    // Of the restored log.
    Position last() const { return end.position + (time_ms ? 1 : 0); }
    HARBOR_FIELDS(chain, end, time_ms);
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

// With neither set, see FindDefaultPoint.
struct RestoreWish {
  std::optional<WallMs> date_ms;
  bool ends = false;
};

struct FoundPoint {
  RestorePoint point;
  std::vector<Trail> trails;         // By log.
  std::vector<WallMs> log_times_ms;  // Likewise: its own time at the point's date.
  // For a date that was asked for, as in log/format/unnamed_losses.h.
  std::optional<std::string> doubt_of_loss;

  // Why it may be a state that never existed, as in cli/backup/promotions.h.
  std::optional<std::string> Doubt() const;
};

// One moment is as in FindPastMoment. Throws kNotFound if the backup does not have it, and kRefused
// if it is ambiguous.
Task<FoundPoint> FindRestorePoint(ObjectStore& store, const BackupContents& contents,
                                  RestoreWish wish, Transfer& progress);

}  // namespace harbor
