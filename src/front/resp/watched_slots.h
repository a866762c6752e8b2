#pragma once

#include "front/resp/lost_watches.h"

namespace harbor::resp {

// The slots on which one connection's client relies on a watch. Reports those that it loses.
class WatchedSlots {
 public:
  explicit WatchedSlots(LostWatches& lost) : lost_(lost) {}

  void Add(uint64_t sender, uint16_t slot);
  // The client has ended its watches on this connection.
  void End();
  // The same by EXEC, which a library sends again if the reply does not reach it.
  void EndByExec();
  void NoteRepliesRead() { executed_.clear(); }
  // Those that are lost by now stay so.
  void Forget() {
    watched_.clear();
    executed_.clear();
  }

  void LoseWhere(const std::function<bool(uint16_t slot)>& has_moved);
  // The connection has broken.
  void LoseAll();

 private:
  void Lose(LostWatch& watch);

  LostWatches& lost_;
  // One that is not lost has the id 0.
  std::map<uint16_t, LostWatch> watched_;
  std::map<uint16_t, LostWatch> executed_;
};

}  // namespace harbor::resp
