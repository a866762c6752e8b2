#include "storage/stream/recovery.h"

#include <algorithm>
#include <set>

#include "cluster/members/records/retry_pause.h"
#include "core/runtime/other_disk.h"
#include "core/runtime/patience.h"
#include "storage/stream/extent_judge.h"
#include "storage/stream/holder_read.h"
#include "storage/stream/read_shares.h"

namespace harbor {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kAskAgainInterval = 3s;
// A disk may take many seconds over a bad sector.
constexpr Duration kLongestRead = 1min;

using Answer = ExtentJudge::Answer;

// Zeros stand for the bytes before `from`.
Task<Salvaged> SalvageFrom(uint64_t from, Network& network, Callee node, CopyId copy,
                           Duration patience) {
  Salvaged all{Bytes(from, '\0')};
  while (true) {
    auto piece = co_await Try(network.Call(node, SalvageBlocks{copy, all.bytes.size(), kReadBytes},
                                           {.timeout = patience}));
    if (piece.Is(Fault::kNotFound)) co_return all;
    all.bytes += piece->bytes;
    all.unreadable_until = std::max(all.unreadable_until, piece->unreadable_until);
    if (piece->bytes.size() < kReadBytes) co_return all;
  }
}

// What a recovery asks of one holder, once.
struct Question {
  Cluster& cluster;
  Epoch epoch;
  Holder holder;
  Duration patience;
  // At most one of these is set.
  bool reads_early = false;
  ReadShares* shares = nullptr;

  Task<Salvaged> Read(Incarnation process, uint64_t from = 0) const {
    Callee callee = CalleeFor(cluster.view(), *cluster.view().Find(holder.node));
    callee.party.incarnation = process;
    return SalvageFrom(from, cluster.network(), std::move(callee), holder.copy, patience);
  }
};

// Yields nothing if the whole copy is needed after all.
Task<std::optional<Salvaged>> ReadShare(const Question& question, uint64_t length) {
  const uint64_t from = question.shares->Take(length);
  const Instant deadline = Now() + HedgeDelay(Priority::kRead, from);
  Salvaged read;
  if (from < length) read = co_await question.Read(question.holder.incarnation, from);
  if (!co_await question.shares->AwaitDecoded(from, deadline)) co_return std::nullopt;
  co_return read;
}

// A copy only grows. So a read that passed the fence is as good as a later one, if it has all that
// the holder ever accepted.
Task<std::optional<Salvaged>> TakeIfWhole(Gather<Salvaged>& early, uint64_t length) {
  auto read = co_await early.Next();
  if (!read || read->result->bytes.size() != length) co_return std::nullopt;
  co_return std::move(*read->result);
}

Task<Answer> FenceAndRead(Question question, Duration pause) {
  if (pause > 0s) co_await Sleep(pause);
  const Holder& holder = question.holder;
  Task<FenceReply> fence = question.cluster.Call(holder.node, FenceLog{question.epoch, holder.copy},
                                                 {Priority::kCommit, 2s});
  Gather<Salvaged> early;
  if (question.reads_early && question.cluster.StillRuns(holder.node, holder.incarnation)) {
    early.Add(0, question.Read(holder.incarnation));
  }
  auto reply = co_await Try(std::move(fence));
  // That is one lost disk, and says no more and no less than an empty one.
  if (!reply.ok() && HasOtherDisk(reply.error())) co_return Answer{.restarted = true};
  const FenceReply fenced = *reply;
  Answer answer{.restarted = fenced.incarnation != holder.incarnation,
                .length = fenced.length,
                .committed = fenced.committed};
  if (!answer.length) co_return answer;
  std::optional<Salvaged> read;
  if (!answer.restarted && question.shares != nullptr) {
    read = co_await ReadShare(question, *answer.length);
  } else if (!answer.restarted) {
    read = co_await TakeIfWhole(early, *answer.length);
  }
  // Only the process that was fenced speaks for the copy.
  if (!read) read = co_await question.Read(fenced.incarnation);
  answer.copy = std::move(read->bytes);
  answer.unreadable_until = read->unreadable_until;
  co_return answer;
}

}  // namespace

Task<Salvaged> SalvageWholeCopy(Network& network, Callee node, CopyId copy, Duration patience) {
  return SalvageFrom(0, network, std::move(node), copy, patience);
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
  // The other searches count the last stripe's blocks, or stop short of the holders' ends.
  const bool in_shares = end.is_long && extent.code.k == 1 && !end.hear_all && !end.recorded &&
                         end.at_most == UINT64_MAX;
  ReadShares shares;
  Gather<Answer> answers;
  std::vector patience(extent.holders.size(), Patience(CallOptions{}.timeout, kLongestRead));
  for (size_t i = 0; i < extent.holders.size(); ++i) {
    const Question first{cluster,           epoch,      extent.holders[i],
                         patience[i].get(), !in_shares, in_shares ? &shares : nullptr};
    answers.Add(i, FenceAndRead(first, 0s));
  }
  const Instant began = Now();
  Instant report_at = Now() + kReportInterval;
  while (!judge.Decided()) {
    shares.NoteDecoded(judge.decoded());
    if (auto answer = co_await answers.Next(report_at)) {
      if (answer->result.Is(Fault::kFenced)) *answer->result;
      const bool ok = answer->result.ok();
      judge.Hear(answer->tag, ok ? std::optional(std::move(*answer->result)) : std::nullopt);
      if (answer->result.Is(Fault::kTimeout) && cluster.Healthy(extent.holders[answer->tag].node)) {
        patience[answer->tag].NoteTimeout(patience[answer->tag].get());
      }
      // A disk that comes back may have more than the one that answered.
      const Question again{cluster, epoch, extent.holders[answer->tag],
                           patience[answer->tag].get()};
      answers.Add(answer->tag, FenceAndRead(again, ok ? kAskAgainInterval
                                                      : RetryPause(cluster.view(), kRetryInterval,
                                                                   Now() - began)));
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
