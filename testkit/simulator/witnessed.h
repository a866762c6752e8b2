#pragma once

#include "testkit/simulator/crowd.h"
#include "testkit/simulator/witness_host.h"

namespace harbor::simulate {

// A witness, and its judge. While this exists, every node that believes it serves a primary's log
// is sent reads and writes. It is a violation if one is accepted that was sent after a promotion
// which was not allowed to be unfenced. So is a failover that the operator has not allowed, or that
// loses more than was allowed.
class Witnessed : public WitnessHost {
 public:
  // The witness runs, but is not recorded.
  Witnessed(Deployment& deployment, Crowd& crowd) : Witnessed(deployment, &crowd) {}
  // Beside an Operator, which must outlive it. That always allows a promotion to be unfenced, so
  // those count that say they had a grant.
  explicit Witnessed(Deployment& deployment) : Witnessed(deployment, nullptr) {}
  ~Witnessed();

  Crowd::Verb Set(Site& primary, const std::string& heir);
  Crowd::Verb SetFailover(Site& primary, FailoverPolicy::Mode mode, Duration max_loss = 30s);
  Crowd::Verb Remove(Site& primary, bool force);

  // What the site's node in charge says. Empty if a promotion could fence the primary.
  std::optional<std::string> Obstacle(Site& site);
  void AwaitFence(Site& primary);
  // Likewise. Empty if a disaster would promote the heir.
  std::optional<std::string> FailoverObstacle(Site& site);

  size_t fenced_promotions() const { return fenced_.size(); }
  size_t failovers() const { return failovers_; }
  // Of the commands sent since the last call.
  struct Tally {
    size_t accepted = 0;
    size_t refused = 0;
  };
  Tally TakeTally(Site& site) { return std::exchange(tallies_[site.name()], {}); }

 private:
  using ReignRank = decltype(Reign{}.Rank());

  Witnessed(Deployment& deployment, Crowd* crowd);

  Task<> Record(harbor::Site& primary, FailoverPolicy::Mode mode, Duration max_loss);
  void SawCommit(Site& site);
  void JudgeFailover(Site& site, const Reign& ended);
  Task<> KeepProbing(Site& site);
  Task<> Probe(Site& site, Node& node, LogId log, bool writes);

  Deployment& deployment_;
  Crowd* const crowd_;
  std::map<std::string, std::function<void(const MetaStore::Transaction&)>> earlier_watchers_;
  std::map<std::string, Settings> settings_;  // Of each site, as its etcd last had them.
  std::set<ReignRank> fenced_;                // The reigns that fenced promotions have ended.
  std::map<std::string, Tally> tallies_;
  std::optional<Duration> allowed_loss_;  // The most that any policy in force may allow.
  size_t failovers_ = 0;
  // When each reign first showed each position of a log to a writer, and when it last accepted one.
  std::map<std::pair<ReignRank, LogId>, std::map<Position, Instant>> shown_;
  std::map<ReignRank, Instant> last_write_;
  Scope scope_;
};

}  // namespace harbor::simulate
