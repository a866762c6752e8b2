#include "cluster/members/placement/landing_streams.h"
#include "log/commit/record_limits.h"
#include "log/directory/loss.h"
#include "log/takeover/last_segment.h"
#include "log/takeover/opening.h"

namespace harbor {
namespace {

// etcd takes requests of 1.5 MiB.
constexpr size_t kMaxPointerBytes = 1400 * kKiB;
static_assert(kMaxStripeOfNewPieces + 128 * kKiB < kMaxPointerBytes);

// A lander may complete an unsure stripe, and show it. That is no news if its pieces were moved:
// either it is committed, or the records that they came from are still there.
bool MustKeepLastStripe(const LogContext& context, const Inheritance& found) {
  return found.last_is_unsure && IsLandingStream(context.claim.log()) &&
         (found.last_stripes.empty() ||
          found.last_stripes.back().payload.size() <= kMaxStripeOfNewPieces);
}

// Later takeovers will demand all that it covers, so etcd must have what the holders may lose.
Task<> RecordEnd(LogContext& context, const Inheritance& found) {
  Pointer pointer = *found.pointer;
  pointer.mishaps = found.state.mishaps;
  const Position last = found.state.SealedEnd().position;
  if (!found.last_is_unsure && IsWhole(found.state, last)) {
    pointer.committed = std::max(pointer.committed, last);
  }
  if (!MustKeepLastStripe(context, found) && PackMeta(pointer).size() > kMaxPointerBytes) {
    for (Pointer::End* end : {&pointer.ends->open, &pointer.ends->spare}) {
      // Only a stripe that may be torn is this large. Its entries are withheld, or else marked, and
      // then it is committed or they have landed. So the next takeover may judge it afresh.
      end->may_lose_last = end->last_payload || end->overlapping;
      end->last_payload.reset();
      end->overlapping.reset();
    }
  }
  Bytes packed = PackMeta(pointer);
  if (packed.size() <= kMaxPointerBytes) {
    co_return co_await context.claim.MovePointer(std::move(packed));
  }
  context.standing.Become(Standing::Searching{Standing::Searching::Wait::kFullWidth});
  co_await context.AwaitNodes();
  Fail(Fault::kNotOwner, "enough nodes are back to write again");
}

}  // namespace

Task<TakenOver> OpenForReads(LogContext& context, Inheritance found, std::set<Incarnation> asked) {
  if (!found.pointer || found.state.rewind_to) {
    Fail(Fault::kUnavailable, "too few nodes are up to write a stripe");
  }
  // These come first, since recording the end removes the doubt that an operator has accepted.
  co_await AnnounceAcceptedLoss(context);
  RecordLossOfStream(context, /*is_new=*/false, found.state);
  co_await RecordEnd(context, found);
  context.standing.BecomeReadOnly();
  DirectoryState& state = found.state;
  const Position last = state.SealedEnd().position;
  state.DropTermsAfter(found.end());
  TakenOver taken;
  const bool lands = IsLandingStream(context.claim.log());
  if (lands && found.last_is_unsure) {
    taken.unsure = std::make_shared<const TornExtent>(
        TornExtent{state.extents.at(state.segments.back().extent), found.last_stripes});
  }
  // The last stripe is served from memory, since its holders may be too few to decode it again.
  std::vector<Chunk> tail;
  if (!found.last_stripes.empty())
    tail = CutTail(context.cluster.stripe_keys(), state, found.last_stripes, last);

  taken.directory =
      std::make_unique<Directory>(context, std::move(state), found.pointer->directory);
  if (lands) {
    taken.last_records = std::move(tail);
    co_return taken;
  }
  if (found.last_is_unsure) taken.asked = std::move(asked);
  std::ranges::move(found.landed, std::back_inserter(tail));
  taken.landed = co_await UnpackLanded(std::move(tail));
  for (const Unpacked& entries : taken.landed) {
    // These would outlive the stripe, so they are as sure as their landers say.
    if (entries.run->last <= found.landed_through) continue;
    if (!found.last_is_unsure || entries.run->last > last) continue;
    context.unsure.Add(*Slice(entries.run, found.landed_through + 1, last));
  }
  co_return taken;
}

}  // namespace harbor
