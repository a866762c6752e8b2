#pragma once

#include <set>

#include "core/runtime/future.h"

namespace harbor {

// Keeps a commit's replies behind its entries, so that an owner which stops has acknowledged
// nothing that only it could ship. See journal/shipping-before-replying.md.
class Departures {
 public:
  // A shipper's word that it is about to send the entries from a position on. Replies wait for it,
  // so whoever has one must wait for nothing but a commit or this node's own threads.
  class Hold {
   public:
    // `departures` must outlive it.
    Hold(Departures& departures, Position from)
        : departures_(departures), place_(departures.held_from_.insert(from)) {}
    Hold(const Hold&) = delete;
    ~Hold() {
      departures_.held_from_.erase(place_);
      departures_.released_.Notify();
    }

   private:
    Departures& departures_;
    const std::multiset<Position>::iterator place_;
  };

  // Returns once every shipper that is current has written the entries through `last` to its link.
  Task<> Await(Position last) {
    if (held_from_.empty()) co_return;
    while (!held_from_.empty() && *held_from_.begin() <= last) {
      co_await released_.Wait();
    }
    // One turn makes a message of the batches of all the node's logs, and the next has written it.
    co_await NextTurn();
    co_await NextTurn();
  }

 private:
  std::multiset<Position> held_from_;
  Signal released_;
};

}  // namespace harbor
