#pragma once

#include <bitset>

#include "log/owner/served_log.h"

namespace harbor::resp {

// A log's peers and the keys that each one's copy keeps, at one moment. Any thread may read it.
// Confirmed replies and waits with an era both ask it who must hold a write.
class Keepers {
 public:
  static constexpr size_t kMostPeers = 64;
  // Some of them, by number.
  using Set = std::bitset<kMostPeers>;

  // Those on which one reply depends.
  struct Need {
    Set of_all;  // They keep all its keys. One of them must confirm.
    Set of_any;  // They may keep one or more. None of them may be late.
  };

  // What they have said of one position. A peer that is not awaited is in neither set, so a reply
  // never rests on one that the operator has set aside.
  struct Receipts {
    Set holding;
    Set late;

    bool Meet(const Need& need) const {
      return (need.of_all & holding).any() && (need.of_any & late).none();
    }
  };

  // With `counts_own`, the log's own site is one of them, though it gives no receipts.
  explicit Keepers(const ServedLog& log, bool counts_own = false);

  Set all() const;
  Need OfKey(BytesView key) const;
  Need OfWholeLog() const { return {OfKey("").of_all, all()}; }
  // As of now, and counting only receipts after number `stale`.
  Receipts Count(const ServedLog& log, Position position, uint64_t stale = 0) const;
  std::string Names(Set set) const;

 private:
  struct Copy {
    std::string peer;
    Filter filter;  // The keys that its watermark speaks for.
    Filter widest;  // The keys whose replies wait for it.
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
