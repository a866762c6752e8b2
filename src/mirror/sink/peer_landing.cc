#include "mirror/sink/peer_landing.h"

#include <algorithm>

#include "cluster/members/records/levels.h"
#include "log/commit/landed_terms.h"
#include "log/commit/record_limits.h"
#include "log/format/recent_commits.h"
#include "mirror/link/bundler.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

static_assert(kMaxLandingBytes <= kMaxPieceBytes);

NewPiece CheckedPieceOf(LandingBatch batch, const Settings& bound) {
  if (batch.term == TermId{} || batch.chunk.bytes.size() > kMaxLandingBytes ||
      IsLarge(batch.chunk)) {
    Fail(Fault::kInvalid, "this batch is not for a lander");
  }
  if (batch.begins) {
    RequireLevel(bound, FormatLevel::kContinuity);
    CheckTermBegunAt(*batch.begins, batch.term, batch.chunk.first);
  }
  // The owner could never get past a piece that it cannot read.
  const RunPtr run = CheckedRunOf(batch.chunk);
  const auto raw_bytes = static_cast<uint32_t>(run->entries.size());
  return {{batch.log, batch.grant, raw_bytes, std::move(batch.chunk), std::move(batch.begins)},
          batch.term,
          HasEffects(run->entries)};
}

}  // namespace

Task<Landed> LandFromPeer(Lander& lander, ReceiptCopier& copier, Land message) {
  const Instant arrived_at = Now();
  std::vector<Future<>> receipts;
  std::vector<LandedRange> ranges;
  for (LandingBatch& batch : BatchesIn(message)) {
    ranges.push_back({batch.log, batch.grant, batch.chunk.first, batch.chunk.last, batch.base});
    NewPiece piece = CheckedPieceOf(std::move(batch), lander.state().settings);
    receipts.push_back(lander.Take(std::move(piece), message.round));
  }
  if (!std::ranges::all_of(receipts, &Future<>::ready)) {
    lander.NoteLag(1ms * std::clamp<int64_t>(message.lag_ms, 0, 1 << 30));
  }
  Landed landed;
  for (size_t i = 0; i < receipts.size(); ++i) {
    const Result<> outcome = co_await receipts[i].Outcome();
    if (outcome.ok()) {
      RecentCommits::OfThisNode().Note(ranges[i].log, ranges[i].first, ranges[i].last);
      copier.Copy(message.route.from, std::move(ranges[i]));
      continue;
    }
    const Error error = outcome.Is(Fault::kNoSpace) ? DisksAreFull() : outcome.error();
    landed.refused[i] = {error.fault(), error.what()};
  }
  landed.held_us = static_cast<uint32_t>(std::min<Duration>(Now() - arrived_at, 1min) / 1us);
  co_return landed;
}

}  // namespace harbor
