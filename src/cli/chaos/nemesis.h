#pragma once

#include <functional>
#include <set>

#include "cli/chaos/dice.h"
#include "cli/chaos/pair_folder.h"

namespace harbor::load {

enum class Mishap {
  kKill,
  kStop,
  kPause,
  kWipe,
  kRollback,
  kRot,
  kSwap,
  kForeign,
  kTwin,
  kEtcd,
  kCheckpoint,
  kClock,
  kUnwritable,
  kDelay,
  kStutter,
  kCpu,
  kPath,
  kLink,
  // These end a round.
  kSwitchover,
  kPromote,
  kAbandon,
  // These follow a round that had none of those.
  kRival,
  kOverrun,
};

const std::map<std::string, Mishap>& MishapsByName();
std::string NameOf(Mishap mishap);

// Calls `attempt` until it stops throwing, and throws its last Error after `patience`.
void Retry(Duration patience, const std::function<void()>& attempt);

// Brings faults to one cluster, one at a time. No more nodes are ever down or damaged than its
// code can lose, and a damaged node counts until the cluster reports that it is repaired.
class Nemesis {
 public:
  Nemesis(PairFolder& pair, std::string cluster, size_t tolerance, Dice dice, Duration patience);

  // Causes one of the mishaps, and ends it. Returns which.
  Mishap Strike(const std::vector<Mishap>& choices);
  // Scrubs, and waits until no stripe is degraded.
  void AwaitRepair();
  // Picks from one node to as many as may be lost now.
  std::vector<std::string> PickVictims();

  // These go past the tolerance. Every log must be written to between the first two, and the
  // second throws unless all then refuse to serve. One of the last two ends that.
  void CopyAllDisks();
  void RollAllDisksBack();
  void ReturnAllDisks();
  void AcceptLoss();

 private:
  using Names = std::vector<std::string>;

  Names Choose(Names names, size_t count);
  void Note(std::string_view what, const Names& names);
  void Hold(Duration least, Duration most);
  void Restart(const Names& victims, int signal, const std::function<void()>& while_down = [] {});
  void Pause(const Names& victims);
  void Wipe();
  void Rollback();
  void Rot();
  void SwapAddresses();
  void InsertForeignDisk();
  void StartTwin();
  void BreakEtcd();
  void Checkpoint();
  void JumpClocks();
  void FreezeDisks();
  void RerouteLink();
  // Some nodes stop and run in turns of these lengths, for a few seconds.
  void TakeTurns(std::string_view what, Duration shortest, Duration longest);
  void SlowPath();
  std::filesystem::path SpareDisk(const std::string& node) const;
  void SwapAllDisks();
  void DiscardSpareDisks();

  PairFolder& pair_;
  const std::string cluster_;
  const size_t tolerance_;
  Dice dice_;
  const Duration patience_;
  const Names nodes_;
  std::set<std::string> damaged_;
  std::string backed_up_;  // The node whose old disk is kept, if any.
};

}  // namespace harbor::load
