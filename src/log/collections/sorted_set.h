#pragma once

#include "log/collections/collection.h"

namespace harbor {

struct ScoredMember {
  Bytes member;
  double score = 0;
};

// One end of a range of scores.
struct ScoreLimit {
  double score = 0;
  bool excluded = false;
};

// A member's score is one lookup, and a range by score one scan. No row knows its rank, so ranks
// are counted from an end.
class SortedSet : public Collection {
 public:
  static constexpr KeyType kType = KeyType::kSortedSet;

  // Return false to stop.
  using ScoreVisitor = std::function<bool(BytesView member, double score)>;

  // Neighbouring members, as the range [from, to) of their rows of kOrder. By default, all.
  struct Stretch {
    Bytes from;
    Bytes to = "\xff\xff";
  };

  SortedSet(Transaction& data, BytesView key, Transaction::Key found);

  static Stretch ByScore(ScoreLimit min, ScoreLimit max);
  // From the first member that is at least `from`, up to the next that is at least `to`. It takes
  // linear time unless all scores are equal.
  Stretch ByMember(BytesView from, const std::optional<Bytes>& to) const;
  // What is left after the first `skip` in that order. Takes time by the distance to the nearer
  // end.
  Stretch AfterRank(ScanOrder order, uint64_t skip) const;

  std::optional<double> ScoreOf(BytesView member) const;
  void Visit(const Stretch& stretch, ScanOrder order, const ScoreVisitor& visit) const;
  uint64_t Count(const Stretch& stretch) const;
  // How many members come before this one, which has this score.
  uint64_t Rank(BytesView member, double score, ScanOrder order) const;
  // Visits those at the ranks that DrawBelow gives.
  void Draw(uint64_t count, bool may_repeat,
            const std::function<void(BytesView member, double score)>& visit) const;

  // `old` is what ScoreOf gives.
  void Set(BytesView member, std::optional<double> old, double score);
  void Remove(BytesView member, double score);
  // Removes the first `most` of a stretch, shows each to `take` if there is one, and counts them.
  uint64_t Remove(const Stretch& stretch, ScanOrder order, uint64_t most,
                  const std::function<void(BytesView member, double score)>& take = nullptr);
  void Save() { SaveHeader(bounds_.Encode()); }

 private:
  Stretch Bounded() const { return ByScore({bounds_.low}, {bounds_.high}); }
  bool HasAll(const Stretch& stretch) const;
  double FirstScore(ScanOrder order) const;

  ScoreBounds bounds_;
};

}  // namespace harbor
