#include "cluster/members/site/lease.h"

#include <algorithm>

#include "cluster/members/records/settings.h"

namespace harbor {

void PactLease::Extend(const Ruling& pact, Instant until) {
  if (pact_.IsAfter(pact)) return;
  until_ = pact == pact_ ? std::max(until_, until) : until;
  pact_ = pact;
}

Duration PactLease::Left(const Ruling& pact) const {
  return pact == pact_ ? std::max(until_ - BootNow(), Duration{}) : Duration{};
}

void PactLease::BeginIfNew(const Settings& bound, const Settings& next) {
  if (next.pact && bound.pact != *next.pact) {
    Extend(next.pact->number, BootNow() + next.pact->lease());
  }
}

void PactLease::Expect(const std::optional<Pact>& pact) {
  if (!pact) return expected_.reset();
  if (std::exchange(expected_, pact->number) != pact->number) due_ = BootNow() + pact->lease();
}

bool PactLease::HasLapsed() const {
  return expected_ && BootNow() >= due_ && Left(*expected_) == Duration{};
}

Error LeaseHasLapsed() {
  return {
      Fault::kUnavailable,
      "this primary has no lease from its witness or its standby, which may have been promoted"};
}

}  // namespace harbor
