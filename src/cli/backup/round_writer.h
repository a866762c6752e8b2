#pragma once

#include "cli/backup/loss_finder.h"

namespace harbor {

// A part, ready for a pack. Making one takes a while, and any thread may.
struct NewPart {
  NewPart(Bytes packed, Applied last_entry);

  Bytes bytes;
  Bytes sha256;
  Applied last;
};

// Adds to the chains of some logs, and stores that in rounds. Once the store has failed it, all
// that waits throws, since its chains are then ahead of what is stored.
class RoundWriter {
 public:
  RoundWriter(ObjectStore& store, BackupSource source, LogRange logs);

  ObjectStore& store() const { return store_; }
  const BackupSource& source() const { return open_.source; }
  // With what is not saved yet.
  const Chains& chains() const { return chains_; }
  // Of those chains, and of the other logs' at the last look. They may repeat.
  std::vector<Reign> Reigns() const;
  // Names the chains that begin now.
  const RoundId& round() const { return open_.round; }

  // Call it before each Add.
  Task<> AwaitRoom();
  // `chain` is as the part leaves it.
  void Add(LogId log, Chain chain, const NewPart& part, std::vector<Term> terms);
  // For a change that has no part.
  void Change(LogId log, const Chain& chain);

  // Stores at once that the chain is among the Widenings, unless that is known.
  Task<> NoteWidening(ChainId chain, Position at);
  // Likewise for the CheckedReigns.
  Task<> NoteChecked(ChainId chain, Reign reign);
  // Likewise for the WholeCopies, of the cluster that is read.
  Task<> NoteWhole(ChainId chain, Position from);
  // Likewise for the Rights.
  Task<> NoteRight(std::string cluster, bool may_lead);
  const Rights& rights() const { return rights_; }

  // Ends the round, and yields the chains that the store then has.
  Task<Chains> Save();
  // Saves, and takes in what other agents have stored or pruned. Throws kRefused if that is of
  // another history.
  Task<> SaveAndLook();
  // Saves, and ends the chains of which the store has lost something.
  Task<> EndBrokenChains();
  const std::set<ChainId>& broken() const { return broken_; }

 private:
  Task<Chains> EndRound(std::optional<BackupContents> news);
  void Learn(const BackupContents& news);
  void SendPack();
  Task<> Upload(uint64_t stamp, std::string name, Bytes pack);
  Task<> Store(BackupManifest manifest);

  ObjectStore& store_;
  std::set<ChainId> broken_;
  LossFinder losses_{store_};
  Chains chains_;
  std::vector<Reign> reigns_of_other_logs_;
  Widenings widenings_;
  CheckedReigns checked_;
  WholeCopies whole_;
  Rights rights_;
  BackupManifest open_;  // Without its chains.
  bool has_changed_ = false;
  Bytes pack_;
  uint32_t packs_ = 0;               // That the open round has sent.
  std::multiset<uint64_t> uploads_;  // By their rounds' stamps.
  Result<> health_ = Done{};
  Signal uploaded_;
  Mutex saving_;
  Scope scope_;
};

}  // namespace harbor
