#pragma once

#include <bitset>
#include <map>
#include <mutex>
#include <set>

#include "core/base/pack.h"
#include "core/runtime/signal.h"
#include "front/resp/jobs/request_list.h"

namespace harbor::resp {

// A watch that no connection to its log's owner holds any more, though its client may rely on it.
struct LostWatch {
  static constexpr size_t kMostKeys = 16;

  uint64_t sender = 0;  // See Client::Sender.
  uint16_t slot = 0;
  uint64_t id = 0;
  bool settled = false;        // Its transaction has been answered.
  std::vector<uint32_t> keys;  // The CRC32Cs of the first.
  // Set if the reply to its EXEC was sent, but may not have arrived. See SumOfCommands.
  std::optional<uint32_t> commands;
  uint8_t deaths = 0;  // Of nodes that it has outlived.
  HARBOR_FIELDS(sender, slot, id, settled, keys, commands, deaths);
};

uint32_t SumOfCommands(const RequestList& commands);
// Their CRC32Cs.
std::set<uint32_t> KeysNamedBy(const RequestList& commands);
std::set<uint32_t> KeysWatchedBy(const Multi& multi);

// When a connection breaks or a log moves, libraries send a transaction on another connection, but
// not its WATCH. So a lost watch stops transactions of its sender on its slot that do not watch
// all of its keys: one of each kind, lest another caller's take the error of the one that it
// guarded.
class LostWatches {
 public:
  // Libraries give up sooner.
  static constexpr Duration kLifetime = 1min;

  // More than one for each connection that a node takes by default. From here on it refuses some
  // new watches, since it may forget none.
  static constexpr size_t kMany = 16'384;

  // May be repeated, in any order: a watch that is settled stays so.
  void Note(const LostWatch& watch);
  // Whether one stops this transaction. Only this may be called from another thread.
  bool Stop(const Multi& multi);
  bool HasAny(uint64_t sender, uint16_t slot) const;
  // Whether there are many, and a large share of them is this sender's.
  bool HasTooManyOf(uint64_t sender) const;
  // Those that would stop any transaction.
  std::vector<LostWatch> Unsettled() const;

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
    std::bitset<4> stopped_kinds;
    uint64_t stopped_client = 0;
  };

  static Key KeyOf(const LostWatch& watch) { return {watch.sender, watch.slot, watch.id}; }

  mutable std::mutex mutex_;
  std::map<Key, Kept> kept_;
  Signal noted_;
};

}  // namespace harbor::resp
