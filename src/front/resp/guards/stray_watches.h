#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "core/runtime/loop.h"
#include "front/resp/jobs/request_list.h"

namespace harbor::resp {

// A watch *strays* if its connection is closed cleanly. Its program may have ended, or a proxy may
// have closed it, and its library opened another. So a transaction on its key from a later
// connection of that sender adopts the watch, and is stopped only if a key has changed.
//
// A program also has transactions that need no watch. Those are known by their shape, once one has
// come with no watch to adopt.
class StrayWatches {
 public:
  void NoteClosed(const Client& client);
  void Adopt(Client& client, Multi& multi);

 private:
  using Watches = std::vector<std::shared_ptr<KeyWatch>>;
  using Place = std::tuple<uint64_t, uint32_t, uint64_t>;  // A sender, a key's sum and a client.

  struct Closed {
    Watches watches;
    std::vector<Place> places;
    Instant last_input;
    Instant at;
    size_t bytes;
  };
  // What a sender has done with one shape of transaction.
  struct Habit {
    bool watches = false;
    bool needs_no_watch = false;
    int errors = 0;
    Instant counted_since = Now();

    bool MayBeStopped() const;
  };

  Habit& HabitOf(uint64_t sender, const RequestList& commands);
  // Yields how many it could have come from.
  size_t AdoptClosed(const Client& client, Multi& multi);
  void Unlist(const Closed& closed);
  void DropOld();

  std::list<Closed> closed_;
  std::map<Place, const Closed*> by_key_;  // Unless they are used up.
  size_t bytes_ = 0;
  std::unordered_map<uint64_t, Habit> habits_;
};

}  // namespace harbor::resp
