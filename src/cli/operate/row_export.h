#pragma once

#include "cli/operate/export.h"
#include "cli/operate/site.h"

namespace harbor {

// Whether `theirs` has every entry that the rows of our unfinished seed came from, if there is one.
bool HasEntriesOfSeed(const LogDescription& theirs, const LogDescription& ours);

// One log as two clusters hold it.
struct ForkedLog {
  LogId id{};
  const LogDescription& ours;
  const LogDescription& theirs;
  Position fork = 0;

  // Whether our entries after the fork are all that we hold and they may lack. Otherwise some are
  // trimmed, or an unfinished seed has rows from past the log's end.
  bool EntriesTellAll() const;
};

// Unless the entries tell all, exports the rows in which the deposed `site` differs from `primary`,
// and yields how many. It leaves out those that our entries after the fork tell, and those that
// only the primary has and has written since.
Task<uint64_t> ExportDifferingRows(Site& site, Site& primary, ForkedLog log, Export& out);

}  // namespace harbor
