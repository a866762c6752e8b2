#pragma once

#include "cli/operate/promote.h"
#include "cli/operate/stall.h"
#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// Runs the operator's verbs, and tells the ledgers when one of them may change a history.
class Operator {
 public:
  // One run of a verb. Destroying the task is a crash of the command.
  using Verb = std::function<Task<>()>;

  explicit Operator(Deployment& deployment);
  ~Operator();

  // Of three sites, "far" is taken to hold a prefix of the one promoted, unless it is set apart.
  void SetFarApart() { far_is_apart_ = true; }
  // Even beside a healthy primary.
  Task<> Promote(Site& site, bool consistent);
  // The dry run of a consistent promotion.
  Task<> PlanOneMoment(Site& site);
  Task<> Switchover(Site& from, Site& to);
  Task<> Rejoin(Site& site, Site& primary, bool reseed);
  Task<> AddPeer(Site& site, Peer peer, bool force = false);
  Task<> RemovePeer(Site& site, std::string name);
  // It is a violation if it finds a difference.
  Task<> Verify(Site& site, Site& peer);
  Task<> Recover(Site& site, std::vector<Member> nodes, bool force = false);
  // What `harbor recover` ends with.
  static Task<Stall> AwaitLogs(Site& site);

  // Runs a verb and kills it at a random moment, unless it ends first.
  void Interrupt(const Verb& verb);
  // Runs a verb until it succeeds.
  void Complete(std::string_view name, const Verb& verb);

  // Requires that every write which a cluster has shown and then given up is either in the log of
  // `primary` or in an export.
  void AuditExports(Site& primary);
  size_t exported_writes() const { return exported_.size(); }

 private:
  class Exporter;

  // What a log held when its cluster went back.
  struct Abandoned {
    LogId log;
    std::shared_ptr<Timeline> timeline;
    Position shown;
  };

  // What is to happen to a site's ledgers when its role next changes.
  struct Change {
    Role role = Role::kStandby;
    Site* primary = nullptr;  // That it is rejoining.
    bool promoting = false;
    bool going_back = false;
  };

  void ExpectRejoin(Site& site, Site& primary);
  void AllowGoingBack(Site& site);
  void SawCommit(Site& site, const MetaStore::Transaction& transaction);
  void BranchOff(Site& site, const Change& change);
  void RequireAllAwaited(Site& site, const Promotion& promotion, Duration took);
  void RequireOneMoment(Site& site);

  Deployment& deployment_;
  bool far_is_apart_ = false;
  std::map<std::string, Change> changes_;
  std::map<std::string, std::weak_ptr<Site*>> rejoining_;  // Their primaries, while a verb runs.
  std::vector<Abandoned> abandoned_;
  std::set<std::pair<LogId, Bytes>> exported_;  // The receipts of exported writes.
};

// A site's machines as its config file would list them.
std::vector<Member> ListedNodes(Site& site);

}  // namespace harbor::simulate
