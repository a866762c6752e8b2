#pragma once

#include "core/base/types.h"

namespace harbor {

struct LogOptions {
  Duration retention = 60s;  // How long entries stay readable when no peer needs them.
  Duration heartbeat_interval = 1s;
  Duration commit_interval = 500us;    // The shortest tick of commits. See CommitTick.
  Duration flush_interval = 10min;     // How long a quiet log keeps entries only in memory.
  Duration slow_holder = 300ms;        // How far a holder may trail the others before it is left.
  Duration store_interval = 500ms;     // Between collections of a log's landed entries.
  Duration hand_over_after = 2ms;      // For whole copies. See FeedOptions.
  size_t commit_bytes = 2 * kMiB;      // A commit takes no more entries once it is this large.
  size_t extent_bytes = 4 * kMiB;      // Of log. Takeover reads the open extent whole.
  size_t directory_bytes = 1 * kMiB;   // Of edits, before the directory is written afresh.
  size_t tail_bytes = 16 * kMiB;       // Of recent entries kept in memory.
  size_t all_tails_bytes = 64 * kMiB;  // Shared by the logs of a node, by their rates.
  size_t census_fanout = 16;           // How many nodes a census asks through one. See CensusTree.
  // A primary's log keeps its heir warm once a takeover would have to replay so many entries.
  uint64_t warm_from_entries = 2000;
  // Whether a standby lets landers confirm small batches. Without, its reads are quicker, but each
  // batch waits for its log's owner and costs k+m messages. See journal/landing.md.
  bool landing = true;
  // The largest batch, once compressed, that a log which takes writes commits in a landing stream.
  // With 0, every batch makes a stripe of the log's own.
  size_t landing_bytes = 32 * kKiB;
  // Whether, on `3x`, batches land even if no other log is likely to share their commit. That costs
  // a lone client a third of its rate, so only tests turn it on. See journal/shared-commits.md.
  bool lands_alone = false;
};

}  // namespace harbor
