#pragma once

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// Strikes at random. Any number of nodes may crash, hang, lose power or be cut off, but between one
// full repair and the next only m disks of a site lose synced data, or else one failure domain.
class Faults {
 public:
  enum class Limits : uint8_t {
    kDesign,
    kAnyNumberOfWipes,
    // Enough of them would found a new cluster in an empty etcd.
    kNoNewMachines,
    // No new machines, and no loss that `recover` cannot see, since it must count those with the
    // nodes that do not answer.
    kLostEtcd,
  };

  // Picks a random subset of the kinds of fault, since a few at a time reach deeper than all.
  explicit Faults(Deployment& deployment, Limits limits = Limits::kDesign);
  ~Faults();

  void Start();
  // Ends every passing fault, evicts the machines that are gone, and starts the rest.
  void Heal();
  void WipeEtcd(Site& site);
  // The whole site loses power, and as many disks as it can bear.
  void Disaster(Site& site, Node& node);

 private:
  using Strike = void (Faults::*)(Site&, Node&);

  // Waits for the nth message with a given method, and then strikes one of its ends.
  struct Ambush {
    std::string method;
    size_t countdown = 0;
    std::string sender;  // Empty for any.
  };

  struct Path {
    std::string far_end;  // A node or a site. Empty for all.
    Duration delay;       // Each way.
  };

  static Task<> After(Duration delay, std::function<void()> action);
  Task<> Run();
  sim::Fabric::Fate Intercept(const sim::Fabric::Message& message);
  void Spring(const sim::Host& host, sim::Fabric::Fate& fate);
  void UnlistLostFounders(Site& site);
  // Whether no stripe can have more than m blocks on the nodes that have lost data.
  bool BearsLosses(Site& site, const Node* one_more = nullptr) const;
  // Whether the node may lose synced data now. If so, it counts as having done that.
  bool MayLoseData(Site& site, const Node& node);
  bool MayAddMachines() const {
    return limits_ != Limits::kNoNewMachines && limits_ != Limits::kLostEtcd;
  }
  // Adds a node that makes up for this one: in its failure domain, or in a new one.
  void AddStandIn(Site& site, const Node& node);
  // Cuts these nodes off from the rest of their site, for one outage.
  void Split(Site& site, const std::set<std::string>& side, bool outward, bool inward);
  Duration DrawOutage();
  void UndoLater(std::function<void()> undo);
  void BootLater(Site& site, Node& node);
  // The node stops and runs in turns of these lengths, for one outage.
  Task<> TakeTurns(Node& node, Duration shortest, Duration longest);
  Duration PathDelay(const sim::Host& one, const sim::Host& other) const;

  void Crash(Site& site, Node& node);
  void LosePower(Site& site, Node& node);
  void DieInDiskWork(Site& site, Node& node);
  void BlackOutSite(Site& site, Node& node);
  void StopCleanly(Site& site, Node& node);
  void Pause(Site& site, Node& node);
  void JumpClock(Site& site, Node& node);
  void SetAmbush(Site& site, Node& node);

  void Isolate(Site& site, Node& node);
  void SplitSite(Site& site, Node& node);
  void CutLink(Site& site, Node& node);
  void CutPartOfLink(Site& site, Node& node, Site& other);
  void DegradeNetwork(Site& site, Node& node);
  void RerouteLink(Site& site, Node& node);
  void Straggle(Site& site, Node& node);
  void StopEtcd(Site& site, Node& node);
  void DegradeEtcd(Site& site, Node& node);
  void RestartEtcd(Site& site, Node& node);
  void RotEtcd(Site& site, Node& node);
  void AnswerFromThePast(Site& site, Node& node);

  void Stutter(Site& site, Node& node);
  void CapCpu(Site& site, Node& node);
  void SlowPath(Site& site, Node& node);

  void SlowDisk(Site& site, Node& node);
  void FillDisks(Site& site, Node& node);
  void FailDisk(Site& site, Node& node);
  void FreezeDisk(Site& site, Node& node);
  void Rot(Site& site, Node& node);
  void RotBesideLoss(Site& site, Node& node);
  void Wipe(Site& site, Node& node);
  void RollBack(Site& site, Node& node);
  void ReplaceMachine(Site& site, Node& node);

  void BlackOutDomain(Site& site, Node& node);
  void CutOffDomain(Site& site, Node& node);
  void LoseDomain(Site& site, Node& node);
  void ChangeDomain(Site& site, Node& node);
  void BlackOutMachine(Site& site, Node& node);
  void CutOffMachine(Site& site, Node& node);
  void LoseMachine(Site& site, Node& node);
  void BlackOutAll(Site& site, const std::vector<Node*>& nodes);
  void CutOffAll(Site& site, const std::vector<Node*>& nodes);
  void LoseAll(Site& site, const std::vector<Node*>& nodes);

  void KillOwnerWithStream(Site& site, Node& node);
  void StrandOwnerWithStream(Site& site, Node& node);
  void DisturbLanding(Site& site, Node& node);
  void TearOverlappingStripes(Site& site, Node& node);
  void InterceptStripes(const sim::Fabric::Message& message, sim::Fabric::Fate& fate);
  void AmbushChangeOfTerm(Site& site, Node& node);
  void InterceptLanding(const sim::Fabric::Message& message, sim::Fabric::Fate& fate);
  Node& SomeOwner(Site& site, Node& otherwise);
  // The owners of the streams that one of the node's logs has named, in order.
  std::vector<Node*> LandersOf(Site& site, const Node& node);

  void SwapAddresses(Site& site, Node& node);
  void InsertForeignDisk(Site& site, Node& node);
  void StartTwin(Site& site, Node& node);

  void Drain(Site& site, Node& node);
  void Checkpoint(Site& site, Node& node);
  void PausePeer(Site& site, Node& node);

  Deployment& deployment_;
  sim::Rng& rng_;
  Limits limits_;
  bool etcd_lost_ = false;
  std::vector<std::pair<std::string_view, Strike>> kinds_;
  Duration mean_gap_;
  std::set<std::string> lossy_;
  std::set<std::string> foreign_;  // Running on another cluster's disk.
  std::set<std::string, std::less<>> methods_seen_;
  std::optional<Ambush> ambush_;
  bool awaits_revocation_ = false;  // On a standby. Its owner is then ambushed.
  std::set<std::string> muted_;     // About to die, in the middle of sending.
  std::set<std::string> stragglers_;
  std::map<std::string, Path> slow_paths_;           // By node.
  std::map<std::string, std::string> stranded_;      // By owner: the one lander that it reaches.
  std::map<std::string, double> disturbed_landing_;  // By site: the share of messages.
  std::map<std::string, Duration> late_stripes_;     // By site: the longest delay of a stream's.
  uint64_t undo_count_ = 0;
  std::map<uint64_t, std::function<void()>> undos_;
  Scope scope_;
};

}  // namespace harbor::simulate
