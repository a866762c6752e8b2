#pragma once

#include <deque>
#include <functional>
#include <map>

#include "log/state/entry.h"

namespace harbor::simulate {

// What a key holds.
struct Cell {
  uint32_t checksum = 0;
  Deadline deadline;
  bool operator==(const Cell&) const = default;
};

// The entries of one log from position 1, and the value of every key at every position.
class Timeline {
 public:
  struct Version {
    Position position = 0;
    std::optional<Cell> cell;
  };

  Position last() const { return entries_.size(); }
  Entry At(Position position) const;
  // The change to `key` that is in force at `position`.
  Version VersionAt(const Bytes& key, Position position) const;
  const std::map<Bytes, std::vector<Version>>& keys() const { return keys_; }
  // A copy of the entries that it has up to there.
  std::shared_ptr<Timeline> Through(Position last) const;

  void Append(const Entry& entry);
  // Takes off the last entries that have no effect, down to `position`, and gives them in order.
  std::deque<Bytes> TakeHeartbeatsAfter(Position position);
  // Runs `check` as soon as the timeline reaches `position`.
  void WhenKnown(Position position, std::function<void()> check);

 private:
  void Note(const Effect& effect);

  std::vector<Bytes> entries_;
  std::map<Bytes, std::vector<Version>> keys_;
  std::map<Bytes, Bytes> strings_;  // The latest value of each.
  std::multimap<Position, std::function<void()>> waiting_;
};

}  // namespace harbor::simulate
