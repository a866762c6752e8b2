#pragma once

#include <map>
#include <mutex>

#include "core/base/pack.h"
#include "core/runtime/signal.h"

namespace harbor::resp {

// A watch that no connection to its log's owner holds any more, though its client may rely on it.
struct LostWatch {
  uint64_t sender = 0;  // See Client::Sender.
  uint16_t slot = 0;
  uint64_t id = 0;
  bool settled = false;  // Its transaction has been answered.
  HARBOR_FIELDS(sender, slot, id, settled);
};

// When a connection breaks or a log moves, libraries send a transaction on another connection, but
// not its WATCH. So each lost watch stops one unwatched transaction of its sender on its slot.
class LostWatches {
 public:
  // Libraries give up sooner.
  static constexpr Duration kLifetime = 1min;

  // May be repeated, in any order: a watch that is settled stays so.
  void Note(const LostWatch& watch);
  // Settles one, if there is any. Only this may be called from another thread.
  bool Take(uint64_t sender, uint16_t slot);

  // What each node has yet to hear. `owner_of` gives 0 for a slot of which none need hear.
  std::map<NodeId, std::vector<LostWatch>> Untold(const std::function<NodeId(uint16_t)>& owner_of);
  void NoteTold(NodeId node, const std::vector<LostWatch>& watches);
  void DropOld();
  bool empty() const;
  Signal& noted() { return noted_; }

 private:
  using Key = std::tuple<uint64_t, uint16_t, uint64_t>;
  struct Kept {
    LostWatch watch;
    Instant noted_at;
    NodeId told{};
  };

  static Key KeyOf(const LostWatch& watch) { return {watch.sender, watch.slot, watch.id}; }

  mutable std::mutex mutex_;
  std::map<Key, Kept> kept_;
  Signal noted_;
};

}  // namespace harbor::resp
