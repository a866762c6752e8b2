#pragma once

#include "testkit/simulator/faults.h"
#include "testkit/simulator/historian.h"
#include "testkit/simulator/operator.h"

namespace harbor::simulate {

// What happens in one seed: episodes of load and faults, some with an operator's verbs, which are
// killed at random and run again. Each ends with healing, after which everything must settle.
class Story {
 public:
  explicit Story(Deployment& deployment);

  void Tell();
  // The same while nodes start with either of two releases. Then all sites are finalized.
  void TellWithUpgrade();
  // Every answer must still be right, but there need not be any.
  void LoseTooManyDisks();

 private:
  void StartLoadAndFaults(Faults& faults);
  // Runs a verb a few times, while the faults go on.
  void Struggle(std::string_view name, const Operator::Verb& verb);
  void LetPeersCatchUp();
  // A peer of the primary that holds every key, or null.
  Site* PickWholePeer();
  bool CanPromote();

  void RestoreBackup(Site& site);
  void RideOutFaults();
  void DoWithoutDomain(Site& site);
  void SwitchOver(Site& to);
  void PromoteAndRejoin(Site& standby);
  void Promote(Site& standby, Faults& faults, bool consistent);
  void Rejoin(Site& old, Faults& faults, bool may_need_seed);
  void CheckpointWithoutSource(Site& standby, Site& source);
  void GiveUpOnPeer(Site& site, Site& peer);
  void ChangeSourceOfSeed(Site& standby, Site& empty);
  void BeginSeedAheadOf(Site& standby, Site& empty);
  void DropAndReseed(Site& standby);
  void LoseEtcd(Site& site);
  void LoseEtcdAfterUnseenLosses(Site& site);
  void CompleteRecovery(Site& site, const Operator::Verb& recover);
  void Seed(Site& empty);
  void Upgrade();

  Deployment& deployment_;
  sim::Rng& rng_;
  Operator operator_;
  Historian historian_{deployment_};
  Site* primary_;
};

}  // namespace harbor::simulate
