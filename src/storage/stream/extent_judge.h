#pragma once

#include "storage/stream/commit_rule.h"
#include "storage/stream/recovery.h"

namespace harbor {

// Decides, from the holders' answers so far, how far an extent goes whose writer is gone. No I/O.
class ExtentJudge {
 public:
  // What one fenced holder has.
  struct Answer {
    bool restarted = false;          // Since the extent was opened.
    std::optional<uint64_t> length;  // Empty if it does not know the extent.
    uint64_t committed = 0;          // As far as the writer told it.
    Bytes copy;
    uint64_t unreadable_until = 0;  // Zeros before this may stand for bytes that it has.
  };

  // The view and the extent must outlive it. The view may change meanwhile.
  ExtentJudge(const View& view, const Extent& extent, ExtentEnd end);

  // With no answer, the holder has been tried in vain.
  void Hear(size_t index, std::optional<Answer> answer);

  // A committed stripe may never have reached s holders, where s is the extent's slack.
  //
  //  The next stripe is below the recorded length, or a block follows it     committed: wait
  //  s+1 holders that have not restarted never took it                       drop
  //  A holder that is up has not been heard, and may know better             wait
  //  An earlier takeover dropped it                                          drop
  //  m+s+1 lack it or are evicted, and s+1 know the extent but not it        drop
  //  Otherwise                                                               wait
  //
  // A block that overlaps the stripe does not count as following it.
  // A damaged block is lacked, as is one in a lost sector, but its holder knew the stripe.
  // With trailers, it is enough that so many lack the stripe after it: then nothing relied on it.
  bool Decided();
  // As of the last call to Decided, which looks at no byte before this again.
  uint64_t decoded() const { return offset_; }

  // Only an operator's consent ends an extent before its recorded length.
  RecoveredExtent TakeKept(bool gave_up);
  RecoveryWait Wait() const;

 private:
  bool AtRecordedEnd() const;
  // Where the first stripe that does not count would start.
  uint64_t Cut() const { return std::max(offset_, end_.recorded.value_or(0)); }
  // Whether it read all that it has from the next stripe on.
  bool ReadItsEnd(size_t index) const { return answers_[index]->unreadable_until <= offset_; }
  bool IsHeard(size_t index) const;
  const Member* MemberAt(size_t index) const;
  bool IsEvicted(size_t index) const;
  std::optional<Block> BlockAt(uint64_t offset, size_t index) const;
  std::vector<Block> BlocksAt(uint64_t offset) const;
  uint64_t SafeUntil() const;
  LastStripe JudgeLast() const;
  bool KeepNextStripe();
  bool IsFollowed() const;
  bool IsAbsent() const;
  bool TriedAllThatAreUp() const;
  bool TooManyLack(size_t nth) const;

  const View& view_;
  const Extent& extent_;
  const CommitRule rule_;
  const ExtentEnd end_;
  std::vector<std::optional<Answer>> answers_;
  std::vector<bool> tried_;
  std::vector<size_t> unreadable_answers_;  // In a row, that could not read the same last page.
  std::vector<Stripe> kept_;
  uint64_t offset_ = 0;
};

}  // namespace harbor
