#include "cli/load/expectation.h"

#include <charconv>

namespace harbor::load {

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
    bounds.most = counters_ ? bounds.most + 1 : sequence + 1;
    if (sequence < promised && lane.Acknowledged(sequence)) {
      bounds.least = counters_ ? bounds.least + 1 : sequence + 1;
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
  key.kind == Key::Kind::kHot ? data_.HotKey(key.number, name) : data_.NewKey(key.number, name);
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
  if (found.Is(Reply::Kind::kNil)) {
    const bool promised = sequence < promised_ && lane_.Acknowledged(sequence);
    return promised ? Verdict::kMissing : Verdict::kAbsent;
  }
  const bool right = data_.WriterOf(found.text) == sequence && !lane_.refused.Contains(sequence);
  return right ? Verdict::kRight : Verdict::kWrong;
}

Verdict Expectation::OfHotKey(uint64_t rank, const Reply& found) const {
  const Bounds& bounds = hot_[rank];
  if (found.Is(Reply::Kind::kNil)) return bounds.least > 0 ? Verdict::kMissing : Verdict::kAbsent;

  if (counters_) {
    uint64_t value = 0;
    std::from_chars(found.text.data(), found.text.data() + found.text.size(), value);
    if (found.text != std::to_string(value) || value > bounds.most) return Verdict::kWrong;
    return value < bounds.least ? Verdict::kMissing : Verdict::kRight;
  }

  const std::optional<uint64_t> writer = data_.WriterOf(found.text);
  if (!writer || *writer >= bounds.most || data_.HotRank(*writer) != rank ||
      lane_.refused.Contains(*writer)) {
    return Verdict::kWrong;
  }
  // A write left on a broken connection may land after those sent on the next.
  const bool current = *writer + 1 >= bounds.least || lane_.unknown.Contains(*writer);
  return current ? Verdict::kRight : Verdict::kMissing;
}

}  // namespace harbor::load
