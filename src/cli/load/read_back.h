#pragma once

#include "cli/load/bench.h"

namespace harbor::load {

struct ReadBackOptions {
  bool all_acknowledged = false;  // Demand these, and not only the covered ones.
  Duration patience = 30s;        // How long a log may give no answer but errors.
  uint32_t threads = 0;           // 0 picks.
  Share share;
};

struct ReadBackResult {
  uint64_t writes_checked = 0;  // The promised ones.
  uint64_t keys_read = 0;
  uint64_t unpromised_absent = 0;  // New keys that were acknowledged and never covered.
  Complaints missing;
  Complaints wrong;
  Complaints gaps;        // A write is absent though a later one of its lane is there.
  Complaints unreadable;  // Counts lanes.

  bool ok() const;
  void Merge(const ReadBackResult& other);
};

// Reads every key that a run wrote, and compares it with what the run was promised.
ReadBackResult ReadBack(Router& router, const Record& record, const ReadBackOptions& options,
                        Control& control);

}  // namespace harbor::load
