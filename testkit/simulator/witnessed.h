#pragma once

#include "testkit/simulator/crowd.h"

namespace harbor::simulate {

// A witness at a site of its own, which is named like it. While this exists, every node that
// believes it serves a primary's log is sent reads and writes. It is a violation if one is accepted
// that was sent after a promotion which was not allowed to be unfenced.
class Witnessed {
 public:
  static constexpr const char* kName = "witness";

  // The witness runs, but is not recorded.
  Witnessed(Deployment& deployment, const Crowd& crowd);
  ~Witnessed();

  sim::Machine& machine() { return machine_; }
  void Restart();
  Crowd::Verb Set(Site& primary, const std::string& heir);
  Crowd::Verb Remove(Site& primary, bool force);

  // What the site's node in charge says. Empty if a promotion could fence the primary.
  std::optional<std::string> Obstacle(Site& site);
  void AwaitFence(Site& primary);

  size_t fenced_promotions() const { return fenced_.size(); }
  // Of the commands sent since the last call.
  struct Tally {
    size_t accepted = 0;
    size_t refused = 0;
  };
  Tally TakeTally(Site& site) { return std::exchange(tallies_[site.name()], {}); }

 private:
  using ReignRank = decltype(Reign{}.Rank());

  void SawCommit(Site& site);
  Task<> KeepProbing(Site& site);
  Task<> Probe(Site& site, Node& node, LogId log, bool writes);

  Deployment& deployment_;
  const Crowd& crowd_;
  sim::Machine& machine_;
  std::map<std::string, Settings> settings_;  // Of each site, as its etcd last had them.
  std::set<ReignRank> fenced_;                // The reigns that fenced promotions have ended.
  std::map<std::string, Tally> tallies_;
  Scope scope_;
};

}  // namespace harbor::simulate
