#include "storage/stream/recovery.h"

#include <algorithm>
#include <set>

#include "core/runtime/other_disk.h"

namespace harbor {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;
constexpr uint64_t kSectorBytes = 512;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kAskAgainInterval = 3s;
// So many answers in a row show that a sector is lost, and that the error was no passing one.
constexpr size_t kAnswersWithALostSector = 4;
// A disk may take many seconds over a bad sector.
constexpr Duration kLongestRead = 1min;

// What one fenced holder has.
struct Answer {
  bool restarted = false;          // Since the extent was opened.
  std::optional<uint64_t> length;  // Empty if it does not know the extent.
  uint64_t committed = 0;          // As far as the writer told it.
  Bytes copy;
  uint64_t unreadable_until = 0;  // Zeros before this may stand for bytes that it has.
};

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

// Whether these bytes of a copy could be an append that a power cut interrupted. That leaves some
// of its sectors unwritten.
bool HasBlankSector(BytesView copy, uint64_t from, uint64_t to) {
  while (from < to) {
    const uint64_t next = std::min(to, (from / kSectorBytes + 1) * kSectorBytes);
    if (copy.substr(from, next - from).find_first_not_of('\0') == BytesView::npos) return true;
    from = next;
  }
  return false;
}

// Whether a copy seems to have taken so many blocks from `offset` whole, be they intact or not.
bool HasTraceOf(size_t blocks, BytesView copy, const CopyId& extent, uint64_t offset) {
  uint64_t end = offset;
  for (; blocks > 0; --blocks) {
    if (end + blocks * kBlockHeaderBytes > copy.size()) return false;
    const std::optional<size_t> size = ClaimedBlockSize(copy.substr(end), {extent, end});
    if (!size) return !HasBlankSector(copy, offset, copy.size());
    end += *size;
  }
  return end <= copy.size() && !HasBlankSector(copy, offset, end);
}

// Decides, from the answers so far, how far the extent goes.
class Judge {
 public:
  Judge(const Cluster& cluster, const Extent& extent, ExtentEnd end)
      : cluster_(cluster),
        extent_(extent),
        end_(end),
        answers_(extent.holders.size()),
        tried_(extent.holders.size()),
        unreadable_answers_(extent.holders.size()) {}

  void Hear(size_t index, std::optional<Answer> answer) {
    tried_[index] = true;
    if (!answer) return;
    const bool same =
        answers_[index] && answers_[index]->unreadable_until == answer->unreadable_until;
    unreadable_answers_[index] = same ? unreadable_answers_[index] + 1 : 1;
    answers_[index] = std::move(answer);
  }

  // A committed stripe may never have reached s holders, where s is the extent's slack.
  //
  //  The next stripe is below the recorded length, or a block follows it     committed: wait
  //  s+1 holders that have not restarted never took it                       drop
  //  A holder that is up has not been heard, and may know better             wait
  //  An earlier takeover dropped it                                          drop
  //  m+s+1 lack it or are evicted, and s+1 know the extent but not it        drop
  //  Otherwise                                                               wait
  //
  // A damaged block is lacked, as is one in a lost sector, but its holder knew the stripe.
  // With trailers, it is enough that so many lack the stripe after it: then nothing relied on it.
  bool Decided() {
    while (!AtRecordedEnd() && KeepNextStripe()) {
    }
    if (offset_ < extent_.length || IsFollowed()) return false;
    if (IsAbsent() && !end_.hear_all) return true;
    return TriedAllThatAreUp() &&
           (IsAbsent() || AtRecordedEnd() || TooManyLack(extent_.trailers ? 2 : 1));
  }

  // Only an operator's consent ends an extent before its recorded length.
  RecoveredExtent TakeKept(bool gave_up) {
    HARBOR_CHECK(gave_up || offset_ >= extent_.length);
    HARBOR_CHECK(!end_.recorded || offset_ <= *end_.recorded);
    HARBOR_CHECK(offset_ == (kept_.empty() ? 0 : kept_.back().next_offset));
    const LastStripe last = JudgeLast();
    return {std::move(kept_), IsAbsent(), last};
  }

  RecoveryWait Wait() const {
    RecoveryWait wait{.hopeless = true};
    for (size_t i = 0; i < answers_.size(); ++i) {
      if (IsHeard(i)) continue;
      wait.unheard.push_back(extent_.holders[i].node);
      wait.hopeless &= IsEvicted(i);
    }
    return wait;
  }

 private:
  bool AtRecordedEnd() const {
    return (end_.recorded && offset_ >= extent_.length) || offset_ >= end_.at_most;
  }
  // Where the first stripe that does not count would start.
  uint64_t Cut() const { return std::max(offset_, end_.recorded.value_or(0)); }

  // Whether it read all that it has from the next stripe on.
  bool ReadItsEnd(size_t index) const { return answers_[index]->unreadable_until <= offset_; }
  bool IsHeard(size_t index) const {
    return answers_[index] &&
           (ReadItsEnd(index) || unreadable_answers_[index] >= kAnswersWithALostSector);
  }

  const Member* MemberAt(size_t index) const {
    return cluster_.view().Find(extent_.holders[index].node);
  }
  bool IsEvicted(size_t index) const {
    return MemberAt(index) != nullptr && MemberAt(index)->duty == Duty::kEvicted;
  }

  std::optional<Block> BlockAt(uint64_t offset, size_t index) const {
    const std::optional<Answer>& answer = answers_[index];
    if (!answer || answer->copy.size() <= offset) return std::nullopt;
    return ParseBlock(BytesView(answer->copy).substr(offset), {extent_.id, offset}, index);
  }
  std::optional<Block> NextBlock(size_t index) const { return BlockAt(offset_, index); }

  std::vector<Block> BlocksAt(uint64_t offset) const {
    std::vector<Block> blocks;
    for (size_t i = 0; i < answers_.size(); ++i) {
      if (auto block = BlockAt(offset, i)) blocks.push_back(*block);
    }
    return blocks;
  }

  bool BearsMLosses(uint64_t offset) const {
    const auto was_told = [offset](const std::optional<Answer>& answer) {
      return answer && answer->committed > offset;
    };
    return std::ranges::any_of(answers_, was_told) ||
           BlocksAt(offset).size() >= extent_.code.k + cluster_.settings().code.m;
  }

  LastStripe JudgeLast() const {
    if (end_.recorded && offset_ < *end_.recorded) {
      return BearsMLosses(offset_) ? LastStripe::kSafe : LastStripe::kUnsure;
    }
    if (kept_.size() <= 1 || kept_.back().IsTrailer() || offset_ <= extent_.length ||
        !BlocksAt(offset_).empty()) {
      return LastStripe::kSafe;
    }
    if (BearsMLosses(kept_.back().offset)) return LastStripe::kSafe;
    const bool lacks_trailer = extent_.trailers && (IsAbsent() || TooManyLack(1));
    return lacks_trailer ? LastStripe::kUnused : LastStripe::kUnsure;
  }

  bool KeepNextStripe() {
    const std::vector<Block> blocks = BlocksAt(offset_);
    if (blocks.size() < extent_.code.k) return false;
    const uint64_t next = offset_ + blocks[0].stored.size();
    HARBOR_CHECK(next > offset_);
    kept_.push_back({offset_, next, DecodeStripe(extent_.code, {extent_.id, offset_}, blocks)});
    offset_ = next;
    return true;
  }

  bool IsFollowed() const {
    // An earlier takeover may have dropped a stripe whose trailer reached only unheard holders.
    const size_t blocks = extent_.trailers && AtRecordedEnd() ? 2 : 1;
    for (size_t i = 0; i < answers_.size(); ++i) {
      const std::optional<Answer>& answer = answers_[i];
      if (answer && HasBlockAfter(answer->copy, extent_.id, i, Cut(), blocks)) return true;
    }
    return false;
  }

  bool IsAbsent() const {
    const size_t absent =
        std::ranges::count_if(answers_, [this](const std::optional<Answer>& answer) {
          return answer && answer->length && !answer->restarted && *answer->length <= Cut();
        });
    return absent > extent_.slack();
  }

  bool TriedAllThatAreUp() const {
    for (size_t i = 0; i < tried_.size(); ++i) {
      if (!tried_[i] && MemberAt(i) != nullptr && MemberAt(i)->Alive()) return false;
    }
    return true;
  }

  // Of the next stripe, or with 2 of the one after it. No block may follow the next.
  bool TooManyLack(size_t nth) const {
    size_t witnesses = 0;
    size_t lacking = 0;
    for (size_t i = 0; i < answers_.size(); ++i) {
      const bool lacks = IsHeard(i) && (nth > 1 || !NextBlock(i));
      if (lacks || (!IsHeard(i) && IsEvicted(i))) ++lacking;
      if (!lacks || !answers_[i]->length || !ReadItsEnd(i)) continue;
      if (!HasTraceOf(nth, answers_[i]->copy, extent_.id, offset_)) ++witnesses;
    }
    // So many disks may have forgotten it, though a landing stream's own code would bear more.
    const size_t m = cluster_.settings().code.m;
    return lacking > m + extent_.slack() && witnesses > extent_.slack();
  }

  const Cluster& cluster_;
  const Extent& extent_;
  ExtentEnd end_;
  std::vector<std::optional<Answer>> answers_;
  std::vector<bool> tried_;
  std::vector<size_t> unreadable_answers_;  // In a row, that could not read the same last page.
  std::vector<Stripe> kept_;
  uint64_t offset_ = 0;
};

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
  Judge judge(cluster, extent, end);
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
