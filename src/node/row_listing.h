#pragma once

// Lists a log's rows, for an export of what a trimmed log no longer tells.

#include "log/owner/open_log.h"

namespace harbor {

struct ListedRow {
  Bytes key;          // The row's.
  uint64_t hash = 0;  // Of its value.
  Bytes value;        // Only if asked for.
  HARBOR_FIELDS(key, hash, value);
};

struct RowPage {
  std::vector<ListedRow> rows;
  Bytes next;       // Where the next page starts. Empty after the last.
  Applied applied;  // The state that they are from.
  HARBOR_FIELDS(rows, next, applied);
};

// About a MiB of the newest state, without expired strings. It pins nothing, so the pages of one
// listing may come from several owners. A copy that is being seeded lists what it has so far.
struct ListRows {
  static constexpr std::string_view kMethod = "log.list_rows";
  using Reply = RowPage;

  LogId log{};
  Filter filter;
  bool values = false;
  Bytes from;
  HARBOR_FIELDS(log, filter, values, from);
};

Task<RowPage> ListRowsOf(OpenLog& open_log, ListRows request);

}  // namespace harbor
