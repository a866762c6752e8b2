#include "cli/load/expectation.h"

#include <charconv>

namespace harbor::load {
namespace {

void Raise(uint64_t& bound, bool is_counter, uint64_t sequence) {
  bound = is_counter ? bound + 1 : sequence + 1;
}

Verdict JudgeAbsence(bool promised) { return promised ? Verdict::kMissing : Verdict::kAbsent; }

Verdict JudgeNewKey(const Dataset& data, const LaneRecord& lane, uint64_t sequence, bool promised,
                    const Reply& found) {
  if (found.Is(Reply::Kind::kNil)) return JudgeAbsence(promised);
  const bool right = data.WriterOf(found.text) == sequence && !lane.refused.Contains(sequence);
  return right ? Verdict::kRight : Verdict::kWrong;
}

Verdict JudgeCounter(Bounds bounds, const Reply& found) {
  if (found.Is(Reply::Kind::kNil)) return JudgeAbsence(bounds.least > 0);
  uint64_t value = 0;
  std::from_chars(found.text.data(), found.text.data() + found.text.size(), value);
  if (found.text != std::to_string(value) || value > bounds.most) return Verdict::kWrong;
  return value < bounds.least ? Verdict::kMissing : Verdict::kRight;
}

Verdict JudgeHotKey(const Dataset& data, const LaneRecord& lane, uint64_t rank, Bounds bounds,
                    const Reply& found) {
  if (found.Is(Reply::Kind::kNil)) return JudgeAbsence(bounds.least > 0);
  const std::optional<uint64_t> writer = data.WriterOf(found.text);
  if (!writer || *writer >= bounds.most || data.HotRank(*writer) != rank ||
      lane.refused.Contains(*writer)) {
    return Verdict::kWrong;
  }
  // A write left on a broken connection may land after those sent on the next.
  const bool current = *writer + 1 >= bounds.least || lane.unknown.Contains(*writer);
  return current ? Verdict::kRight : Verdict::kMissing;
}

}  // namespace

LiveExpectation::LiveExpectation(const Plan& plan, const LaneRecord& lane)
    : counters_(plan.workload == Workload::kCounters),
      data_(plan, lane),
      lane_(lane),
      hot_(data_.hot_keys()) {}

void LiveExpectation::CatchUp() {
  for (; settled_ < lane_.sent; ++settled_) {
    const std::optional<uint64_t> rank = data_.HotRank(settled_);
    if (rank && lane_.Acknowledged(settled_)) Raise(hot_[*rank].least, counters_, settled_);
  }
  for (; offered_ < lane_.offered; ++offered_) {
    if (const auto rank = data_.HotRank(offered_)) Raise(hot_[*rank].most, counters_, offered_);
  }
}

LiveExpectation::Read LiveExpectation::Begin(uint64_t sequence, Bytes& out) {
  CatchUp();
  const Key key = data_.KeyOf(sequence);
  data_.Name(key, name_);
  data_.AppendRead(name_, out);
  if (key.kind == Key::Kind::kHot) return {key, hot_[key.number].least};
  return {key, lane_.Acknowledged(sequence) ? sequence + 1 : 0};
}

Verdict LiveExpectation::Judge(const Read& read, const Reply& found) {
  const uint64_t number = read.key.number;
  if (read.key.kind == Key::Kind::kNew) {
    return JudgeNewKey(data_, lane_, number, read.least > 0, found);
  }
  CatchUp();
  const Bounds bounds{read.least, hot_[number].most};
  return counters_ ? JudgeCounter(bounds, found) : JudgeHotKey(data_, lane_, number, bounds, found);
}

Expectation::Expectation(const Plan& plan, const LaneRecord& lane, uint64_t promised)
    : counters_(plan.workload == Workload::kCounters),
      data_(plan, lane),
      lane_(lane),
      promised_(promised),
      hot_(data_.hot_keys()) {
  if (plan.HasAccounts()) books_.emplace(plan, lane_, promised);
  for (uint64_t sequence = 0; sequence < lane.sent; ++sequence) {
    const std::optional<uint64_t> rank = data_.HotRank(sequence);
    if (!rank || lane.refused.Contains(sequence)) continue;
    Bounds& bounds = hot_[*rank];
    Raise(bounds.most, counters_, sequence);
    if (sequence < promised && lane.Acknowledged(sequence)) {
      Raise(bounds.least, counters_, sequence);
    }
  }
}

void Expectation::ForEachOtherKey(const std::function<void(Key)>& visit) const {
  for (uint64_t rank = 0; rank < hot_.size(); ++rank) {
    if (hot_[rank].most > 0) visit({Key::Kind::kHot, rank});
  }
  if (books_) books_->ForEachKey(visit);
}

Bytes Expectation::Name(Key key) const {
  if (key.in_books()) return books_->payments().Name(key);
  Bytes name;
  data_.Name(key, name);
  return name;
}

void Expectation::AppendRead(Key key, Bytes& out) const {
  key.in_books() ? books_->payments().AppendRead(key, out) : data_.AppendRead(Name(key), out);
}

Verdict Expectation::Judge(Key key, const Reply& found) const {
  if (key.in_books()) return books_->Judge(key, found);
  return key.kind == Key::Kind::kHot ? OfHotKey(key.number, found) : OfNewKey(key.number, found);
}

Verdict Expectation::OfNewKey(uint64_t sequence, const Reply& found) const {
  return JudgeNewKey(data_, lane_, sequence, sequence < promised_ && lane_.Acknowledged(sequence),
                     found);
}

Verdict Expectation::OfHotKey(uint64_t rank, const Reply& found) const {
  return counters_ ? JudgeCounter(hot_[rank], found)
                   : JudgeHotKey(data_, lane_, rank, hot_[rank], found);
}

}  // namespace harbor::load
