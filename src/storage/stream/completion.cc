#include "storage/stream/completion.h"

#include <algorithm>

#include "storage/blocks/complete_copy.h"
#include "storage/stream/commit_rule.h"

namespace harbor {
namespace {

constexpr CallOptions kFenceCall{Priority::kCommit, 2s};

// Encoding is repeatable, so these are the very blocks that the writer sent. The last ones are
// among them even if the copy is long enough, since they may be torn.
CompleteCopy BlocksAfter(uint64_t length, Epoch epoch, const TornExtent& torn, size_t place) {
  const Extent& extent = torn.extent;
  CompleteCopy request{epoch, extent.holders[place].copy};
  const uint64_t intact = std::min(length, LastUnderWay(torn.stripes).front().offset);
  for (const Stripe& stripe : torn.stripes) {
    if (stripe.next_offset <= intact) continue;
    if (request.bytes.empty()) request.offset = stripe.offset;
    request.bytes += BlocksOf(extent, stripe, extent.extras())[place];
  }
  return request;
}

Task<> CompleteHolder(Cluster& cluster, Epoch epoch, std::shared_ptr<const TornExtent> torn,
                      size_t place, Duration patience) {
  const Holder holder = torn->extent.holders[place];
  const FenceReply fenced =
      co_await cluster.Call(holder.node, FenceLog{epoch, holder.copy}, kFenceCall);
  if (!fenced.length) Fail(Fault::kNotFound, "the holder has lost its copy");
  const CompleteCopy request = co_await Blocking([length = *fenced.length, epoch, torn, place] {
    return BlocksAfter(length, epoch, *torn, place);
  });
  co_await cluster.Call(holder.node, request, {Priority::kCommit, patience});
}

}  // namespace

Task<bool> CompleteLastStripe(Cluster& cluster, Epoch epoch, std::shared_ptr<const TornExtent> torn,
                              Patience& patience) {
  const Extent& extent = torn->extent;
  HARBOR_CHECK(extent.left_out == 0 && !torn->stripes.empty());
  std::vector<size_t> up;
  for (size_t place = 0; place < extent.holders.size(); ++place) {
    const Member* member = cluster.view().Find(extent.holders[place].node);
    if (member != nullptr && member->Alive()) up.push_back(place);
  }
  size_t needed = CommitRule(cluster.settings().code, extent).safe_blocks();
  if (up.size() < needed) co_return false;
  const Duration given = patience.get();
  Gather<> holders;
  for (const size_t place : up) {
    holders.Add(place, CompleteHolder(cluster, epoch, torn, place, given));
  }
  while (needed > 0 && holders.pending() >= needed) {
    auto done = co_await holders.Next();
    if (done->result.Is(Fault::kFenced)) *done->result;
    if (done->result.Is(Fault::kTimeout)) patience.NoteTimeout(given);
    if (done->result.ok()) --needed;
  }
  co_return needed == 0;
}

}  // namespace harbor
