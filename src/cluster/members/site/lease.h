#pragma once

#include "cluster/members/records/pact.h"
#include "core/runtime/loop.h"

namespace harbor {

// The right to serve under one pact, until a time on the loop's BootNow. It is never stored.
class PactLease {
 public:
  // `until` must count from before the question that it answers was sent.
  void Extend(const Ruling& pact, Instant until);
  // Never negative.
  Duration Left(const Ruling& pact) const;
  // For a log that is about to commit these settings in the place of `bound`. A pact is not armed
  // before every log has bound it, so each has one lease for nothing.
  void BeginIfNew(const Settings& bound, const Settings& next);

  // Set while the node is in doubt whether its primary has forgotten a pact. It then needs a lease
  // under this one, if it has no other. See node/fencing/start_check.h.
  const std::optional<Pact>& presumed() const { return presumed_; }
  void Presume(const std::optional<Pact>& pact) { presumed_ = pact; }

  // Says which pact the node is under now, if any.
  void Expect(const std::optional<Pact>& pact);
  // Whether that pact's lease has run out, or is overdue. Only for advice to clients and operators.
  bool HasLapsed() const;

 private:
  Ruling pact_;
  Instant until_{};
  std::optional<Pact> presumed_;
  std::optional<Ruling> expected_;
  Instant due_{};
};

// What a command gets from a primary that has no lease. It has had no effect.
Error LeaseHasLapsed();

}  // namespace harbor
