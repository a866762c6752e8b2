#include "mirror/peer_landing.h"

#include <algorithm>

#include "mirror/admission.h"

namespace harbor {

Task<Landed> LandFromPeer(Lander& lander, Land batch) {
  if (batch.term == TermId{} || batch.chunk.bytes.size() > kMaxLandingBytes ||
      IsLarge(batch.chunk)) {
    Fail(Fault::kInvalid, "this batch is not for a lander");
  }
  // The owner could never get past a piece that it cannot read.
  const RunPtr run = CheckedRunOf(batch.chunk);
  const Instant arrived_at = Now();
  const auto raw_bytes = static_cast<uint32_t>(run->entries.size());
  const Future<> receipt =
      lander.Take({{batch.route.log, batch.grant, raw_bytes, std::move(batch.chunk)},
                   batch.term,
                   HasEffects(run->entries)});
  if (!receipt.ready()) lander.NoteLag(1ms * std::clamp<int64_t>(batch.lag_ms, 0, 1 << 30));
  const Result<> landed = co_await receipt.Outcome();
  if (landed.Is(Fault::kNoSpace)) throw DisksAreFull();
  if (!landed.ok()) throw Error(landed.error());
  co_return Landed{static_cast<uint32_t>(std::min<Duration>(Now() - arrived_at, 1min) / 1us)};
}

}  // namespace harbor
