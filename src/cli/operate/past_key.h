#pragma once

// Reads one key as it was, from a checkpoint's rows and the key's effects since.

#include "cli/operate/past_moment.h"
#include "log/state/workspace.h"

namespace harbor {

// The most memory that a key's rows may take, at the checkpoint or at any time up to the moment.
constexpr size_t kMaxPastKeyBytes = 128 * kMiB;

// The key's rows in that state of its log. Throws kNotFound if history no longer has the state, and
// kRefused if the key is too large.
Task<Rows> ReadPastKeyRows(Site& site, LogId log, LogPoint at, Bytes key);

struct PastKey {
  LogId log{};
  LogCut cut;
  std::unique_ptr<Reading> reading;  // It has only this key.
};

// Also throws as FindPastMoment.
Task<PastKey> ReadPastKey(Site& site, Bytes key, PastTime time);

}  // namespace harbor
