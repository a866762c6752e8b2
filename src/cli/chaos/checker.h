#pragma once

#include "cli/chaos/history.h"

namespace harbor::load {

// Each of these describes the first broken promise that it finds, or returns an empty text.

// A counter, list or ledger: linearizable, with each write taking effect at most once.
std::string CheckVersioned(const std::vector<Operation>& operations, bool has_tokens);
// Exact for registers whose values are all different (Gibbons and Korach's zones).
std::string CheckRegister(const std::vector<Operation>& operations);
// Both sites. Snapshots are prefixes that never go back, and include what was covered.
std::string CheckGroup(const Group& group, const std::vector<Span>& covers);
// Positions and watermarks never fall, and trimming stays behind them.
std::string CheckReadings(const std::vector<Reading>& readings);
// A position always names the same entry.
std::string CheckEntries(const std::vector<SeenEntry>& entries);

// One line, with times of day in UTC as in the nodes' logs.
std::string Describe(const Operation& operation);
std::string Describe(Span span);

}  // namespace harbor::load
