#pragma once

// Lists a log's rows, for an export of what a trimmed log no longer tells.

#include "log/owner/open_log.h"

namespace harbor {

struct ListedRow {
  Bytes key;          // The row's.
  uint64_t hash = 0;  // Of its value.
  Bytes value;        // Unless it is asked for, only what comes before the user's value.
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

  static constexpr CallOptions kCall{Priority::kRead, 2min};
  // With kNone the rows are only read, to show that they can be, and a page covers more of them.
  enum class Detail : uint8_t { kNone, kHashes, kValues };

  LogId log{};
  Filter filter;
  Detail detail = Detail::kHashes;
  Bytes from;
  Bytes to;  // The first row key that is left out. Empty for none.
  HARBOR_FIELDS(log, filter, detail, from, to);
};

Task<RowPage> ListRowsOf(OpenLog& open_log, ListRows request);

}  // namespace harbor
