#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "core/runtime/loop.h"
#include "front/resp/request_list.h"

namespace harbor::resp {

// A watch *strays* if its connection is closed cleanly or falls silent. Its program may have ended
// or be thinking, or its library may have lost the connection and opened another. So a transaction
// on a later connection of that sender adopts the watch, and is stopped only if a key has changed.
//
// A program also has transactions that need no watch. Those are known by their shape, once one has
// come with no watch to adopt.
class StrayWatches {
 public:
  // A connection that has sent nothing for so long may be dead.
  static constexpr Duration kSilence = 1s;

  void NoteClosed(const Client& client);
  // Whether the client's open transaction would adopt a watch of an open connection.
  bool MayAdoptOpen(const Client& client);
  // If so, whether that would stop it, though the watcher may yet speak.
  static bool IsInDoubt(const Client& client);
  void Adopt(Client& client, Multi& multi);

 private:
  using Watches = std::vector<std::shared_ptr<KeyWatch>>;
  using Place = std::tuple<uint64_t, uint16_t, uint64_t>;  // A sender, a slot and a serial number.

  struct Closed {
    Watches watches;
    Instant last_input;
  };
  struct Closing {
    Place place;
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
  void AdoptClosed(const Client& client, Multi& multi);
  void DropOld();

  std::map<Place, Closed> closed_;
  std::list<Closing> closings_;
  uint64_t last_closing_ = 0;
  size_t bytes_ = 0;
  std::unordered_map<uint64_t, Habit> habits_;
};

}  // namespace harbor::resp
