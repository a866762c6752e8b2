#pragma once

#include "cli/load/books.h"

namespace harbor::load {

// What a key may hold. Of a counter: its value. Of another key: one more than the number of the
// write, or 0 for none.
struct Bounds {
  uint64_t least = 0;
  uint64_t most = 0;
};

// What a reader may find in the keys of a lane while it is writing: no less than was acknowledged
// before the read began, and no more than was offered before it ended.
class LiveExpectation {
 public:
  struct Read {
    Key key;
    uint64_t least;
  };

  // `lane` is the lane's record so far, and must outlive this.
  LiveExpectation(const Plan& plan, const LaneRecord& lane);

  // Appends the command that reads the key of this write.
  Read Begin(uint64_t sequence, Bytes& out);
  Verdict Judge(const Read& read, const Reply& found);

 private:
  void CatchUp();

  const bool counters_;
  const Dataset data_;
  const LaneRecord& lane_;
  std::vector<Bounds> hot_;
  uint64_t settled_ = 0;  // How far `hot_` has followed the lane.
  uint64_t offered_ = 0;
  Bytes name_;
};

// What a reader may find in the keys of a lane, after its run.
class Expectation {
 public:
  // The acknowledged writes below `promised` must be there. Takes time in proportion to the lane.
  Expectation(const Plan& plan, const LaneRecord& lane, uint64_t promised);
  Expectation(const Expectation&) = delete;

  const Dataset& data() const { return data_; }
  const LaneRecord& lane() const { return lane_; }
  uint64_t promised() const { return promised_; }

  // Visits the keys that may have been written, but for the new ones.
  void ForEachOtherKey(const std::function<void(Key)>& visit) const;
  Bytes Name(Key key) const;
  void AppendRead(Key key, Bytes& out) const;
  Verdict Judge(Key key, const Reply& found) const;

  Verdict OfNewKey(uint64_t sequence, const Reply& found) const;
  Verdict OfHotKey(uint64_t rank, const Reply& found) const;

 private:
  const bool counters_;
  const Dataset data_;
  const LaneRecord lane_;
  const uint64_t promised_;
  std::vector<Bounds> hot_;
  std::optional<Books> books_;
};

}  // namespace harbor::load
