#pragma once

#include "core/base/pack.h"

namespace harbor {

// Grows with each grant of a log.
struct GrantId {
  Epoch epoch{};
  uint64_t serial = 0;

  auto operator<=>(const GrantId&) const = default;
  HARBOR_FIELDS(epoch, serial);
};

// Lets these landing streams confirm a log's entries of one term. A term has one writer, so whoever
// sends them, in whatever order, they cannot fork. While a log's directory has a grant, the log
// goes on in those streams. Whatever could make its sink refuse a batch revokes the grant first.
// testkit/model/landing.pml checks the rules.
struct Grant {
  GrantId id;
  TermId term{};
  std::vector<LogId> streams;  // Empty if there is no grant.

  explicit operator bool() const { return !streams.empty(); }
  bool operator==(const Grant&) const = default;
  HARBOR_FIELDS(id, term, streams);
};

}  // namespace harbor
