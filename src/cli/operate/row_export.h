#pragma once

#include <set>

#include "cli/operate/export.h"
#include "cli/operate/role_change.h"
#include "log/state/clients_write.h"
#include "log/state/rows.h"

namespace harbor {

// Exports a string's row, or a hash's with its fields, if it exists in a log that stays at `end`.
// It tries only once.
Task<> ExportRowsOfKey(Site& site, LogId log, Applied end, Bytes row_key, bool certain,
                       Export& out);

// Whether `theirs` has every entry that the rows of our unfinished seed came from, if there is one.
bool HasEntriesOfSeed(const LogDescription& theirs, const LogDescription& ours);

// One log as two clusters hold it.
struct ForkedLog {
  LogId id{};
  const LogDescription& ours;
  const LogDescription& theirs;
  Position fork = 0;
  // If not, the two remember no term in common, and the fork may be anywhere up to `fork`.
  bool fork_is_known = true;

  // Whether our entries after the fork are all that we hold and they may lack. Otherwise some are
  // trimmed, the fork is unknown, or an unfinished seed has rows from past the log's end.
  bool EntriesTellAll() const;
  Fork LastShared() const { return {fork, fork_is_known ? ours.history.IdAt(fork) : TermId{}}; }
};

// Those of these strings' and hashes' rows whose keys `primary` has surely not written since the
// fork.
Task<std::set<Bytes>> UnwrittenSinceFork(Site& primary, LogId log, Fork fork,
                                         std::set<Bytes> row_keys);

// Doubts the rows of earlier runs whose keys `primary` may have written by now.
Task<> ReviewExport(Site& primary, LogId log, Export& out);

// Unless the entries tell all, exports the rows in which the deposed cluster differs from
// `primary`, and yields how many. It leaves out those that our entries after the fork tell, and
// those that only the primary has and has written since.
Task<uint64_t> ExportDifferingRows(RoleChange& change, Site& primary, ForkedLog log, Export& out);

}  // namespace harbor
