#pragma once

#include <bitset>

#include "log/owner/served_log.h"

namespace harbor::resp {

// A log's peers and the keys that each one's copy keeps, at one moment. Any thread may read it.
class Keepers {
 public:
  static constexpr size_t kMostPeers = 64;
  // Some of them, by number.
  using Set = std::bitset<kMostPeers>;

  // Those on which one reply depends.
  struct Need {
    Set of_all;  // They keep all its keys. One of them must confirm.
    Set of_any;  // They keep one or more. None of them may be late.
  };

  explicit Keepers(const ServedLog& log);

  Set all() const;
  Set OfKey(BytesView key) const;
  Need OfWholeLog() const { return {OfKey(""), all()}; }
  // Those that hold the log through `position` now, and keep no fewer keys than they did.
  Set Holding(const ServedLog& log, Position position) const;
  // Those that are paused or removed, or whose seed cannot end before `position`.
  Set Excused(const ServedLog& log, Position position) const;
  std::string Names(Set set) const;

 private:
  struct Copy {
    std::string peer;
    Filter filter;
  };

  std::vector<Copy> copies_;
};

// The peers that keep the keys which one request has used so far.
class KeeperTally {
 public:
  explicit KeeperTally(const Keepers& keepers) : keepers_(keepers), need_{keepers.all(), {}} {}

  // Throws an Abort if no peer would keep them all.
  void NoteKey(BytesView key);
  // A request that has used no key, such as an EXEC that a watch stops, needs every peer.
  Keepers::Need need() const { return {need_.of_all, need_.of_any | need_.of_all}; }

 private:
  const Keepers& keepers_;
  Keepers::Need need_;
};

}  // namespace harbor::resp
