#include "storage/stream/extent_judge.h"

#include <algorithm>

#include "core/erasure/overlap.h"

namespace harbor {
namespace {

constexpr uint64_t kSectorBytes = 512;
// So many answers in a row show that a sector is lost, and that the error was no passing one.
constexpr size_t kAnswersWithALostSector = 4;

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

}  // namespace

ExtentJudge::ExtentJudge(const View& view, const Extent& extent, ExtentEnd end)
    : view_(view),
      extent_(extent),
      rule_(view.settings.code, extent),
      end_(end),
      answers_(extent.holders.size()),
      tried_(extent.holders.size()),
      unreadable_answers_(extent.holders.size()) {}

void ExtentJudge::Hear(size_t index, std::optional<Answer> answer) {
  tried_[index] = true;
  if (!answer) return;
  const bool same =
      answers_[index] && answers_[index]->unreadable_until == answer->unreadable_until;
  unreadable_answers_[index] = same ? unreadable_answers_[index] + 1 : 1;
  answers_[index] = std::move(answer);
}

bool ExtentJudge::Decided() {
  while (!AtRecordedEnd() && KeepNextStripe()) {
  }
  if (offset_ < extent_.length || IsFollowed()) return false;
  if (IsAbsent() && !end_.hear_all) return true;
  return TriedAllThatAreUp() &&
         (IsAbsent() || AtRecordedEnd() || TooManyLack(rule_.stripes_per_commit()));
}

RecoveredExtent ExtentJudge::TakeKept(bool gave_up) {
  HARBOR_CHECK(gave_up || offset_ >= extent_.length);
  HARBOR_CHECK(!end_.recorded || offset_ <= *end_.recorded);
  HARBOR_CHECK(offset_ == (kept_.empty() ? 0 : kept_.back().next_offset));
  const LastStripe last = JudgeLast();
  const uint64_t safe_until = SafeUntil();
  return {std::move(kept_), IsAbsent(), last, safe_until};
}

RecoveryWait ExtentJudge::Wait() const {
  RecoveryWait wait{.hopeless = true};
  for (size_t i = 0; i < answers_.size(); ++i) {
    if (IsHeard(i)) continue;
    wait.unheard.push_back(extent_.holders[i].node);
    wait.hopeless &= IsEvicted(i);
  }
  return wait;
}

bool ExtentJudge::AtRecordedEnd() const {
  return (end_.recorded && offset_ >= extent_.length) || offset_ >= end_.at_most;
}

bool ExtentJudge::IsHeard(size_t index) const {
  return answers_[index] &&
         (ReadItsEnd(index) || unreadable_answers_[index] >= kAnswersWithALostSector);
}

const Member* ExtentJudge::MemberAt(size_t index) const {
  return view_.Find(extent_.holders[index].node);
}

bool ExtentJudge::IsEvicted(size_t index) const {
  return MemberAt(index) != nullptr && MemberAt(index)->duty == Duty::kEvicted;
}

std::optional<Block> ExtentJudge::BlockAt(uint64_t offset, size_t index) const {
  const std::optional<Answer>& answer = answers_[index];
  if (!answer || answer->copy.size() <= offset) return std::nullopt;
  return ParseBlock(BytesView(answer->copy).substr(offset), {extent_.id, offset}, index);
}

std::vector<Block> ExtentJudge::BlocksAt(uint64_t offset) const {
  std::vector<Block> blocks;
  for (size_t i = 0; i < answers_.size(); ++i) {
    if (auto block = BlockAt(offset, i)) blocks.push_back(*block);
  }
  return blocks;
}

// How far the stripes are known to be committed, or have blocks enough to bear m more losses.
uint64_t ExtentJudge::SafeUntil() const {
  uint64_t safe = offset_;
  if (!kept_.empty() && offset_ == Cut()) safe = LastUnderWay(kept_).front().offset;
  for (const std::optional<Answer>& answer : answers_) {
    if (answer) safe = std::max(safe, answer->committed);
  }
  while (safe < Cut()) {
    const std::vector<Block> blocks = BlocksAt(safe);
    if (blocks.size() < rule_.safe_blocks()) break;
    safe += blocks[0].stored.size();
  }
  return safe;
}

LastStripe ExtentJudge::JudgeLast() const {
  if (SafeUntil() >= Cut()) return LastStripe::kSafe;
  if (offset_ < Cut()) return LastStripe::kUnsure;
  if (kept_.size() <= 1 || kept_.back().IsTrailer() || offset_ <= extent_.length) {
    return LastStripe::kSafe;
  }
  const std::vector<Block> next = BlocksAt(offset_);
  if (!next.empty() && OverlapOf(next[0]) == 0) return LastStripe::kSafe;
  const bool lacks_trailer =
      rule_.HasTrailerAt(kept_.back().offset) && (IsAbsent() || TooManyLack(1));
  return lacks_trailer ? LastStripe::kUnused : LastStripe::kUnsure;
}

bool ExtentJudge::KeepNextStripe() {
  const std::vector<Block> blocks = BlocksAt(offset_);
  if (blocks.size() < extent_.code.k) return false;
  kept_.push_back(StripeFrom(extent_.code, {extent_.id, offset_}, blocks));
  HARBOR_CHECK(kept_.back().next_offset > offset_);
  offset_ = kept_.back().next_offset;
  return true;
}

bool ExtentJudge::IsFollowed() const {
  // An earlier takeover may have dropped a stripe whose trailer reached only unheard holders.
  const size_t blocks = AtRecordedEnd() ? rule_.stripes_per_commit() : 1;
  for (size_t i = 0; i < answers_.size(); ++i) {
    const std::optional<Answer>& answer = answers_[i];
    if (answer && HasBlockAfter(answer->copy, extent_.id, i, Cut(), blocks)) return true;
  }
  return false;
}

bool ExtentJudge::IsAbsent() const {
  const size_t absent =
      std::ranges::count_if(answers_, [this](const std::optional<Answer>& answer) {
        return answer && answer->length && !answer->restarted && *answer->length <= Cut();
      });
  return rule_.IsRuledOutByAbsence(absent);
}

bool ExtentJudge::TriedAllThatAreUp() const {
  for (size_t i = 0; i < tried_.size(); ++i) {
    if (!tried_[i] && MemberAt(i) != nullptr && MemberAt(i)->Alive()) return false;
  }
  return true;
}

// Of the next stripe, or with 2 of the one after it. No block may follow the next.
bool ExtentJudge::TooManyLack(size_t nth) const {
  size_t witnesses = 0;
  size_t lacking = 0;
  for (size_t i = 0; i < answers_.size(); ++i) {
    const bool lacks = IsHeard(i) && (nth > 1 || !BlockAt(offset_, i));
    if (lacks || (!IsHeard(i) && IsEvicted(i))) ++lacking;
    if (!lacks || !answers_[i]->length || !ReadItsEnd(i)) continue;
    if (!HasTraceOf(nth, answers_[i]->copy, extent_.id, offset_)) ++witnesses;
  }
  return rule_.IsRuledOutByLack(lacking, witnesses);
}

}  // namespace harbor
