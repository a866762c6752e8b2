#pragma once

#include <bitset>

#include "log/owner/served_log.h"

namespace harbor::resp {

// A log's peers and the keys that each one's copy keeps, at one moment. Any thread may read it.
class Keepers {
 public:
  // Some of them, by number. Any beyond the size of a set confirm nothing.
  using Set = std::bitset<64>;

  explicit Keepers(const ServedLog& log);

  Set all() const;
  Set OfKey(BytesView key) const;
  Set OfEveryKey() const { return OfKey(""); }
  // Those that hold the log through `position` now, and keep no fewer keys than they did.
  Set Holding(const ServedLog& log, Position position) const;

 private:
  struct Copy {
    std::string peer;
    Filter filter;
  };

  std::vector<Copy> copies_;
};

// The peers that keep every key which one request has used so far.
class KeeperTally {
 public:
  explicit KeeperTally(const Keepers& keepers) : keepers_(keepers), left_(keepers.all()) {}

  // Throws an Abort if that would leave none.
  void NoteKey(BytesView key);
  Keepers::Set left() const { return left_; }

 private:
  const Keepers& keepers_;
  Keepers::Set left_;
};

}  // namespace harbor::resp
