#pragma once

#include "front/resp/guards/watch_copies.h"

namespace harbor::resp {

// The slots on which one connection's client relies on a watch. Reports those that it loses.
class WatchedSlots {
 public:
  WatchedSlots(LostWatches& lost, WatchCopies& copies) : lost_(lost), copies_(copies) {}

  void Add(uint64_t sender, BytesView key);
  // The client has ended its watches on this connection.
  void End();
  // The same by EXEC, which a library sends again if the reply does not reach it.
  void EndByExec();
  void NoteTransaction(const Multi& multi);
  // After a later reset only the very same transaction is stopped, since some libraries end every
  // connection so.
  void NoteRepliesSent() { executed_.clear(); }
  // Those that are lost by now stay so.
  void Forget() {
    watched_.clear();
    executed_.clear();
    last_transaction_.reset();
  }

  void LoseWhere(const std::function<bool(uint16_t slot)>& has_moved);
  // The connection has broken.
  void LoseAll();

 private:
  struct Watched {
    LostWatch watch;
    WatchCopies::Copy copy;
    bool is_lost = false;
  };

  void Lose(Watched& one);
  void SettleLost();

  LostWatches& lost_;
  WatchCopies& copies_;
  std::map<uint16_t, Watched> watched_;
  std::map<uint16_t, Watched> executed_;
  std::optional<LostWatch> last_transaction_;
};

}  // namespace harbor::resp
