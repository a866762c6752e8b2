#include "stream/recovery.h"

#include "blocks/messages.h"
#include "runtime/other_disk.h"

namespace harbor {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;
constexpr Duration kRetryInterval = 200ms;

// What one fenced holder has.
struct Answer {
  bool restarted = false;          // Since the extent was opened.
  std::optional<uint64_t> length;  // Empty if it does not know the extent.
  Bytes copy;
};

Task<Answer> FenceAndRead(Cluster& cluster, Epoch epoch, Holder holder) {
  const CallOptions fence_options{Priority::kCommit, 2s};
  auto reply = co_await Try(cluster.Call(holder.node, FenceLog{epoch, holder.copy}, fence_options));
  // That is one lost disk, and says no more and no less than an empty one.
  if (!reply.ok() && HasOtherDisk(reply.error())) co_return Answer{.restarted = true};
  const FenceReply fenced = *reply;
  Answer answer{.restarted = fenced.incarnation != holder.incarnation, .length = fenced.length};
  if (answer.length) {
    // Only the process that was fenced speaks for the copy.
    Callee callee = CalleeFor(cluster.view(), *cluster.view().Find(holder.node));
    callee.party.incarnation = fenced.incarnation;
    answer.copy = co_await ReadWholeCopy(cluster.network(), callee, holder.copy);
  }
  co_return answer;
}

Task<Answer> AskUntilAnswered(Cluster& cluster, Epoch epoch, Holder holder) {
  while (true) {
    auto answer = co_await Try(FenceAndRead(cluster, epoch, holder));
    if (answer.ok() || answer.Is(Fault::kFenced)) co_return std::move(*answer);
    co_await Sleep(kRetryInterval);
  }
}

// Decides, from the answers so far, how far the extent goes.
class Judge {
 public:
  Judge(const Cluster& cluster, const Extent& extent, ExtentEnd end)
      : cluster_(cluster), extent_(extent), end_(end), answers_(extent.holders.size()) {}

  void Hear(size_t index, Answer answer) { answers_[index] = std::move(answer); }

  bool Decided() {
    while (!AtRecordedEnd() && KeepNextStripe()) {
    }
    return AtRecordedEnd() || (end_ == ExtentEnd::kUnknown && MayDropNextStripe());
  }

  std::vector<Stripe> TakeKept() { return std::move(kept_); }

  std::vector<NodeId> Unheard() const {
    std::vector<NodeId> nodes;
    for (size_t i = 0; i < answers_.size(); ++i) {
      if (!answers_[i]) nodes.push_back(extent_.holders[i].node);
    }
    return nodes;
  }

 private:
  bool AtRecordedEnd() const { return end_ == ExtentEnd::kRecorded && offset_ >= extent_.length; }

  std::optional<Block> NextBlock(size_t index) const {
    const std::optional<Answer>& answer = answers_[index];
    if (!answer || answer->copy.size() <= offset_) return std::nullopt;
    return ParseBlock(BytesView(answer->copy).substr(offset_), {extent_.id, offset_}, index);
  }

  bool KeepNextStripe() {
    std::vector<Block> blocks;
    for (size_t i = 0; i < answers_.size(); ++i) {
      if (auto block = NextBlock(i)) blocks.push_back(*block);
    }
    if (blocks.size() < extent_.code.k) return false;
    const uint64_t next = offset_ + blocks[0].stored.size();
    kept_.push_back({offset_, next, DecodeStripe(extent_.code, {extent_.id, offset_}, blocks)});
    offset_ = next;
    return true;
  }

  //  The stripe is below the recorded length, or a block follows it      committed: wait
  //  A holder that has not restarted never took it                       drop
  //  m+1 lack it or are evicted, and one that lacks it knows the extent  drop
  //  Otherwise                                                           wait
  bool MayDropNextStripe() const {
    if (offset_ < extent_.length) return false;
    bool absent = false;
    bool witness = false;
    size_t lacking = 0;
    for (size_t i = 0; i < answers_.size(); ++i) {
      const std::optional<Answer>& answer = answers_[i];
      if (!answer) {
        const Member* member = cluster_.view().Find(extent_.holders[i].node);
        if (member != nullptr && member->duty == Duty::kEvicted) ++lacking;
        continue;
      }
      if (HasBlockAfter(answer->copy, extent_.id, i, offset_)) return false;
      if (NextBlock(i)) continue;
      ++lacking;
      if (!answer->length) continue;
      witness = true;
      absent |= !answer->restarted && *answer->length <= offset_;
    }
    return absent || (lacking > extent_.code.m && witness);
  }

  const Cluster& cluster_;
  const Extent& extent_;
  ExtentEnd end_;
  std::vector<std::optional<Answer>> answers_;
  std::vector<Stripe> kept_;
  uint64_t offset_ = 0;
};

}  // namespace

Task<Bytes> ReadWholeCopy(Network& network, Callee node, CopyId copy) {
  Bytes bytes;
  while (true) {
    auto piece = co_await Try(network.Call(node, ReadBlocks{copy, bytes.size(), kReadBytes}));
    if (piece.Is(Fault::kNotFound)) co_return bytes;
    bytes += *piece;
    if (piece->size() < kReadBytes) co_return bytes;
  }
}

Task<std::vector<Stripe>> RecoverExtent(Cluster& cluster, Epoch epoch, Extent extent, ExtentEnd end,
                                        WaitReport waiting) {
  Judge judge(cluster, extent, end);
  Gather<Answer> answers;
  const auto ask_all = [&] {
    for (size_t i = 0; i < extent.holders.size(); ++i) {
      answers.Add(i, AskUntilAnswered(cluster, epoch, extent.holders[i]));
    }
  };
  ask_all();
  while (!judge.Decided()) {
    if (auto answer = co_await answers.Next(Now() + 1s)) {
      judge.Hear(answer->tag, std::move(*answer->result));
      continue;
    }
    waiting(judge.Unheard());
    if (answers.pending() == 0) {
      // Only a disk that comes back can help.
      co_await Sleep(2s);
      ask_all();
    }
  }
  co_return judge.TakeKept();
}

void EndExtentAfter(Extent& extent, std::span<const Stripe> stripes) {
  extent.length = stripes.empty() ? 0 : stripes.back().next_offset;
  extent.stripes = stripes.size();
  extent.payload_bytes = 0;
  for (const Stripe& stripe : stripes) {
    extent.payload_bytes += stripe.payload.size();
  }
}

}  // namespace harbor
