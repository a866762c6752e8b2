#pragma once

#include <algorithm>

#include "core/base/pack.h"

namespace harbor {

// Grows with each grant of a log.
struct GrantId {
  Epoch epoch{};
  uint64_t serial = 0;

  auto operator<=>(const GrantId&) const = default;
  HARBOR_FIELDS(epoch, serial);
};

// Lets these landing streams confirm a log's entries of one writer, so that whoever sends them, in
// whatever order, they cannot fork. While a log's directory has a grant, the log goes on in those
// streams.
//
// A standby's grant is for one line of terms. Whatever could make its sink refuse a batch revokes
// it first. An own grant has no line, and is for all that the owner of its epoch writes.
// testkit/model/landing.pml, lines.pml and own_grant.pml check the rules.
struct Grant {
  GrantId id;
  TermId term{};               // That begins the line.
  std::vector<LogId> streams;  // Empty if there is no grant.
  // For each stream, the epoch up to which its mishaps do not count. No earlier lander had a batch
  // of it, or a standby's heir has asked its source since. Empty in the grants of 0.3.0.
  std::vector<Epoch> since;

  bool is_own() const { return !streams.empty() && term == TermId{}; }
  bool Names(LogId stream) const { return std::ranges::count(streams, stream) > 0; }
  Epoch Since(LogId stream) const {
    if (since.empty()) return {};
    return since.at(std::ranges::find(streams, stream) - streams.begin());
  }
  explicit operator bool() const { return !streams.empty(); }
  bool operator==(const Grant&) const = default;
  HARBOR_FIELDS(id, term, streams, since);
};

// The last takeovers of a landing stream that may have found less than it had committed. No mark
// covers a log's newest entries, so only these tell its heir that some may be missing.
struct Mishaps {
  Epoch lost_in{};     // It began empty, or an operator gave up data.
  Epoch doubted_in{};  // Too few holders had run throughout to vouch for its end.

  Mishaps After(Epoch epoch) const {
    return {lost_in > epoch ? lost_in : Epoch{}, doubted_in > epoch ? doubted_in : Epoch{}};
  }
  Mishaps With(const Mishaps& other) const {
    return {std::max(lost_in, other.lost_in), std::max(doubted_in, other.doubted_in)};
  }
  bool operator==(const Mishaps&) const = default;
  HARBOR_FIELDS(lost_in, doubted_in);
};

}  // namespace harbor
