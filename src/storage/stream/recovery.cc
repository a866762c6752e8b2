#include "storage/stream/recovery.h"

#include <algorithm>
#include <set>

#include "core/runtime/other_disk.h"
#include "storage/stream/extent_judge.h"

namespace harbor {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kAskAgainInterval = 3s;
// A disk may take many seconds over a bad sector.
constexpr Duration kLongestRead = 1min;

using Answer = ExtentJudge::Answer;

Task<Answer> FenceAndRead(Cluster& cluster, Epoch epoch, Holder holder, Duration patience) {
  const CallOptions fence_options{Priority::kCommit, 2s};
  auto reply = co_await Try(cluster.Call(holder.node, FenceLog{epoch, holder.copy}, fence_options));
  // That is one lost disk, and says no more and no less than an empty one.
  if (!reply.ok() && HasOtherDisk(reply.error())) co_return Answer{.restarted = true};
  const FenceReply fenced = *reply;
  Answer answer{.restarted = fenced.incarnation != holder.incarnation,
                .length = fenced.length,
                .committed = fenced.committed};
  if (answer.length) {
    // Only the process that was fenced speaks for the copy.
    Callee callee = CalleeFor(cluster.view(), *cluster.view().Find(holder.node));
    callee.party.incarnation = fenced.incarnation;
    Salvaged read = co_await SalvageWholeCopy(cluster.network(), callee, holder.copy, patience);
    answer.copy = std::move(read.bytes);
    answer.unreadable_until = read.unreadable_until;
  }
  co_return answer;
}

Task<Answer> AskAfter(Duration pause, Cluster& cluster, Epoch epoch, Holder holder,
                      Duration patience) {
  if (pause > 0s) co_await Sleep(pause);
  co_return co_await FenceAndRead(cluster, epoch, holder, patience);
}

}  // namespace

Task<Salvaged> SalvageWholeCopy(Network& network, Callee node, CopyId copy, Duration patience) {
  Salvaged all;
  while (true) {
    auto piece = co_await Try(network.Call(node, SalvageBlocks{copy, all.bytes.size(), kReadBytes},
                                           {.timeout = patience}));
    if (piece.Is(Fault::kNotFound)) co_return all;
    all.bytes += piece->bytes;
    all.unreadable_until = std::max(all.unreadable_until, piece->unreadable_until);
    if (piece->bytes.size() < kReadBytes) co_return all;
  }
}

Task<Bytes> ReadWholeCopy(Network& network, Callee node, CopyId copy) {
  Salvaged all = co_await SalvageWholeCopy(network, std::move(node), copy);
  if (all.unreadable_until > 0) Fail(Fault::kIo, "a copy has a bad sector");
  co_return std::move(all.bytes);
}

Task<RecoveredExtent> RecoverExtent(Cluster& cluster, Epoch epoch, Extent extent, ExtentEnd end,
                                    WaitReport waiting) {
  // The rule counts nodes, and holder i has block i.
  HARBOR_CHECK(extent.left_out == 0 && extent.holders.size() >= extent.code.width());
  std::set<NodeId> nodes;
  for (const Holder& holder : extent.holders) {
    HARBOR_CHECK(nodes.insert(holder.node).second);
  }
  // Or the fence would not stop its writer.
  HARBOR_CHECK(epoch > extent.id.epoch);
  // A takeover below full width may have shown a stripe that m holders never took, and etcd, which
  // kept that, has been lost since.
  if (GenerationOf(epoch) > GenerationOf(extent.id.epoch)) end.hear_all = true;
  ExtentJudge judge(cluster.view(), extent, end);
  Gather<Answer> answers;
  std::vector<Duration> patience(extent.holders.size(), CallOptions{}.timeout);
  const auto ask = [&](size_t i, Duration pause) {
    answers.Add(i, AskAfter(pause, cluster, epoch, extent.holders[i], patience[i]));
  };
  for (size_t i = 0; i < extent.holders.size(); ++i) {
    ask(i, 0s);
  }
  Instant report_at = Now() + kReportInterval;
  while (!judge.Decided()) {
    if (auto answer = co_await answers.Next(report_at)) {
      if (answer->result.Is(Fault::kFenced)) *answer->result;
      const bool ok = answer->result.ok();
      judge.Hear(answer->tag, ok ? std::optional(std::move(*answer->result)) : std::nullopt);
      if (answer->result.Is(Fault::kTimeout) && cluster.Healthy(extent.holders[answer->tag].node)) {
        patience[answer->tag] = std::min(2 * patience[answer->tag], kLongestRead);
      }
      // A disk that comes back may have more than the one that answered.
      ask(answer->tag, ok ? kAskAgainInterval : kRetryInterval);
      if (Now() < report_at) continue;
    }
    // That answer, or an eviction, may have been the last that it needed.
    if (judge.Decided()) break;
    const RecoveryWait wait = judge.Wait();
    if (waiting(wait) && wait.hopeless) co_return judge.TakeKept(/*gave_up=*/true);
    report_at = Now() + kReportInterval;
  }
  co_return judge.TakeKept(/*gave_up=*/false);
}

void EndExtentAfter(Extent& extent, std::span<const Stripe> stripes) {
  extent.length = 0;
  extent.stripes = stripes.size();
  extent.payload_bytes = 0;
  for (const Stripe& stripe : stripes) {
    HARBOR_CHECK(stripe.offset == extent.length);
    extent.length = stripe.next_offset;
    extent.payload_bytes += stripe.payload.size();
  }
}

}  // namespace harbor
