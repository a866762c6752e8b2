#pragma once

#include "cli/operate/site.h"
#include "testkit/simulator/site.h"

namespace harbor::simulate {

// An operator who makes and drops branches. Each of a branch's logs has a ledger that begins with
// its parent's entries through the fork, and clients use it like any other log.
class Drills {
 public:
  explicit Drills(Deployment& deployment) : deployment_(deployment) {}

  // These are one run of a verb each. The branch leaves out up to `most_back` entries of each log.
  Task<Branch> Create(Site& site, harbor::Site& console, std::string name, Position most_back = 0);
  static Task<> Drop(Site& site, harbor::Site& console, std::string name);

  // Two operators run those at random sites, beside whatever else goes on, and some runs are
  // killed.
  void Start();
  void Stop() { operators_.Cancel(); }
  // Demands that each open branch reads and writes. Then drops all, and demands that nothing is
  // left.
  void Finish();

 private:
  Task<> Operate();
  Task<> RunAnyVerb(Site& site);
  void RequireNoRemains(Site& site);

  Deployment& deployment_;
  Scope operators_;
};

}  // namespace harbor::simulate
