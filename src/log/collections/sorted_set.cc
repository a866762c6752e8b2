#include "log/collections/sorted_set.h"

#include "log/state/rows.h"

namespace harbor {
namespace {

using enum ScanOrder;

// More than this, if they are all that there is, are removed in one effect.
constexpr uint64_t kMostRemovedByName = 1024;

Bytes OrderName(BytesView member, double score) { return EncodeScore(score).append(member); }

}  // namespace

SortedSet::SortedSet(Transaction& data, BytesView key, Transaction::Key found)
    : Collection(data, key, std::move(found), kType) {
  if (exists()) bounds_ = ScoreBounds::Decode(summary());
}

SortedSet::Stretch SortedSet::ByScore(ScoreLimit min, ScoreLimit max) {
  const Bytes from = EncodeScore(min.score);
  const Bytes to = EncodeScore(max.score);
  return {min.excluded ? PrefixEnd(from) : from, max.excluded ? to : PrefixEnd(to)};
}

SortedSet::Stretch SortedSet::ByMember(BytesView from, const std::optional<Bytes>& to) const {
  Stretch stretch;
  if (size_ == 0) return stretch;
  if (const double score = FirstScore(kAscending); score == FirstScore(kDescending)) {
    return {OrderName(from, score), to ? OrderName(*to, score) : stretch.to};
  }
  std::optional<Bytes> first;
  Visit({}, kAscending, [&](BytesView member, double score) {
    if (!first && member >= from) first = OrderName(member, score);
    if (!first || (to && member < *to)) return true;
    if (to) stretch.to = OrderName(member, score);
    return false;
  });
  stretch.from = first.value_or(stretch.to);
  return stretch;
}

SortedSet::Stretch SortedSet::AfterRank(ScanOrder order, uint64_t skip) const {
  Stretch stretch;
  if (skip == 0) return stretch;
  HARBOR_CHECK(skip < size_);
  const bool from_far_end = skip > size_ / 2;
  const uint64_t steps = from_far_end ? size_ - skip : skip + 1;
  uint64_t seen = 0;
  Bytes first;
  Visit({}, from_far_end ? Opposite(order) : order, [&](BytesView member, double score) {
    if (++seen == steps) first = OrderName(member, score);
    return seen < steps;
  });
  RequireFound(seen, steps);
  order == kAscending ? stretch.from = first : stretch.to = first + '\0';
  return stretch;
}

double SortedSet::FirstScore(ScanOrder order) const {
  double first = bounds_.low;
  if (bounds_.low == bounds_.high) return first;
  Visit({}, order, [&](BytesView, double score) {
    first = score;
    return false;
  });
  return first;
}

std::optional<double> SortedSet::ScoreOf(BytesView member) const {
  const std::optional<Bytes> score = Get(MemberKind::kScore, member);
  return score ? std::optional(DecodeScore(*score)) : std::nullopt;
}

void SortedSet::Visit(const Stretch& stretch, ScanOrder order, const ScoreVisitor& visit) const {
  const Stretch all = Bounded();
  uint64_t seen = 0;
  Scan({MemberKind::kOrder, std::max(stretch.from, all.from), std::min(stretch.to, all.to)}, order,
       [&](BytesView name, BytesView) {
         const double score = DecodeScore(name);
         return visit(name.substr(kScoreBytes), score) && ++seen < size_;
       });
}

bool SortedSet::HasAll(const Stretch& stretch) const {
  const Stretch all = Bounded();
  return stretch.from <= all.from && stretch.to >= all.to;
}

uint64_t SortedSet::Count(const Stretch& stretch) const {
  if (HasAll(stretch)) return size_;
  uint64_t count = 0;
  Visit(stretch, kAscending, [&](BytesView, double) { return ++count > 0; });
  return count;
}

uint64_t SortedSet::Rank(BytesView member, double score, ScanOrder order) const {
  const Bytes name = OrderName(member, score);
  return Count(order == kAscending ? Stretch{.to = name} : Stretch{.from = name + '\0'});
}

void SortedSet::Draw(uint64_t count, bool may_repeat,
                     const std::function<void(BytesView, double)>& visit) const {
  if (count == 0) return;
  const std::vector<uint64_t> ranks = DrawBelow(size_, count, may_repeat);
  uint64_t rank = 0;
  uint64_t found = 0;
  Visit({}, kAscending, [&](BytesView member, double score) {
    for (; found < count && ranks[found] == rank; ++found) {
      visit(member, score);
    }
    ++rank;
    return found < count;
  });
  RequireFound(found, count);
}

void SortedSet::Set(BytesView member, std::optional<double> old, double score) {
  if (old == score) return;
  Put(MemberKind::kScore, member, EncodeScore(score));
  old ? Erase(MemberKind::kOrder, OrderName(member, *old)) : void(++size_);
  Put(MemberKind::kOrder, OrderName(member, score));
  if (size_ == 1) bounds_ = {};
  bounds_ = {std::min(bounds_.low, score), std::max(bounds_.high, score)};
}

void SortedSet::Remove(BytesView member, double score) {
  Erase(MemberKind::kScore, member);
  Erase(MemberKind::kOrder, OrderName(member, score));
  --size_;
}

uint64_t SortedSet::Remove(const Stretch& stretch, ScanOrder order, uint64_t most,
                           const std::function<void(BytesView, double)>& take) {
  if (most == 0) return 0;
  if (const uint64_t all = size_;
      !take && most >= all && all > kMostRemovedByName && HasAll(stretch)) {
    EraseAll();
    return all;
  }
  MovedRows removed;
  double last_score = 0;
  Visit(stretch, order, [&](BytesView member, double score) {
    removed.Add(member, EncodeScore(last_score = score));
    if (take) take(member, score);
    return removed.rows().size() < most;
  });
  if (removed.rows().empty()) return 0;
  for (const auto& [member, score] : removed.rows()) {
    Remove(member, DecodeScore(score));
  }
  const Stretch all = Bounded();
  if (order == kAscending && stretch.from <= all.from) bounds_.low = last_score;
  if (order == kDescending && stretch.to >= all.to) bounds_.high = last_score;
  return removed.rows().size();
}

}  // namespace harbor
