#pragma once

// Which keys a log's entries write, whether they are retained or only history has them.

#include <set>

#include "log/owner/open_log.h"

namespace harbor {

// The entries after one, up to another or to the log's end.
struct EntrySpan {
  LogPoint after;
  Position through = UINT64_MAX;
  HARBOR_FIELDS(after, through);
};

struct KeyChanges {
  std::vector<Bytes> keys;  // In order, and each once.
  // How many entries changed a key that was asked for together with one that the filter drops.
  uint64_t straddling = 0;
  std::vector<Bytes> entries;      // Whole, if they were asked for.
  LogPoint through;                // The last entry that was looked at.
  bool is_last = false;            // It is the span's last.
  std::set<uint16_t> noted_slots;  // Any of their keys may have been written, to no effect.
  HARBOR_FIELDS(keys, straddling, entries, through, is_last, noted_slots);
};

// Looks at the next few MiB of a span. kNotFound if the log never had its start or no longer keeps
// it, and kRefused if this copy did not hold all keys of the filter then.
struct ListChanges {
  static constexpr std::string_view kMethod = "past.changes";
  using Reply = KeyChanges;

  static constexpr CallOptions kCall{.timeout = 60s};

  LogId log{};
  EntrySpan span;
  Filter filter;
  // If there are any, only keys with one of these sorted CRC32Cs count, and the reply has their
  // entries in place of the keys.
  std::vector<uint32_t> key_sums;
  Added<bool> skips_expiries;  // The removal of a key that had expired does not count.
  HARBOR_FIELDS(log, span, filter, key_sums, skips_expiries);
};

Task<KeyChanges> ListChangesOf(OpenLog& open_log, ListChanges request);

}  // namespace harbor
