#pragma once

#include "testkit/simulator/faults.h"
#include "testkit/simulator/operator.h"

namespace harbor::simulate {

// Stories in which two clusters claim to lead. Each needs a deployment of its own, made from
// PlanFor, and ends once every standby follows one of them in all of its logs.
class Rivalry {
 public:
  enum class Kind : uint8_t {
    kSecondPrimary,    // Two unrelated primaries ship to one empty standby.
    kPromotedBack,     // A deposed primary is promoted while its successor is cut off.
    kTwoPromoted,      // Two standbys are promoted, each unaware of the other.
    kDeposedOneShips,  // A standby goes back to a fork, and the old primary still ships to it.
  };

  // Gives a plan the sites that the story needs, and keeps its limits.
  static Plan PlanFor(Kind kind, Plan plan);

  Rivalry(Deployment& deployment, bool with_faults);
  void Tell(Kind kind);

 private:
  void RaceForStandby();
  void PromoteBack();
  void PromoteTwo();
  void RejoinBesideDeposed();

  // Runs load, and faults if there are to be any.
  void Churn();
  void Cut(Site& one, Site& other);
  void Promote(Site& site);
  void AwaitDeposed(Site& site);
  void Rejoin(Site& site, Site& primary);
  void SettleOn(Site& primary);

  Deployment& deployment_;
  const bool with_faults_;
  Operator operator_;
  Site& primary_;
  Site& dr_;
  // One for the whole story, since it counts the disks that have lost data.
  Faults faults_;
};

}  // namespace harbor::simulate
