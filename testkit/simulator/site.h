#pragma once

#include "node/core.h"
#include "testkit/simulator/ledger.h"
#include "testkit/simulator/plan.h"
#include "testkit/world/world.h"

namespace harbor::simulate {

class Deployment;
class SiteKeys;

// A machine that runs Core.
struct Node {
  sim::Machine& machine;
  Core* core = nullptr;            // Null until it has started, and once its process has ended.
  bool gone = false;               // For good.
  bool unlisted = false;           // An operator has taken it out of the cluster's file.
  const Node* original = nullptr;  // Of a twin.
  // To another failure domain, ever: a table that was placed before may be finished much later.
  bool moved = false;
  bool starts_with_moved = false;              // As `harbor node --moved`.
  FormatLevel ceiling = FormatLevel::kNewest;  // Of the program that it last started.
  uint64_t boots = 0;                          // Those that have ended its monotonic clock.
  bool is_synchronized = false;                // What its kernel says of NTP.
  uint32_t stolen_percent = 0;                 // And of its hypervisor, if logs are placed by load.

  const std::string& name() const { return original ? original->name() : machine.name(); }
  NodeId id() const { return NodeIdOf(name()); }
  // Null unless it believes that it serves the log.
  std::shared_ptr<ServedLog> Find(LogId log) const;
};

// One cluster.
class Site {
 public:
  Site(Deployment& deployment, SitePlan plan);

  const std::string& name() const { return plan_.name; }
  const SitePlan& plan() const { return plan_; }
  std::deque<Node>& nodes() { return nodes_; }
  std::deque<Node>& twins() { return twins_; }
  Node& node(NodeId id);
  Ledger& ledger(LogId log) {
    return IsBranchLog(log) ? branch_ledgers_.at(log) : ledgers_.at(Raw(log));
  }
  // Of all branches that there have been.
  const std::map<LogId, Ledger>& branch_ledgers() const { return branch_ledgers_; }
  void AddBranchLedger(LogId log, Position fork);
  sim::Etcd& etcd();
  SiteKeys& keys() { return *keys_; }
  // Where an operator's commands run.
  sim::Machine& admin() { return admin_; }

  // Changes entries on their way into this site's engines, as a bug there would.
  std::function<void(Run&)> tamper;
  std::function<void(Rows&)> tamper_with_seed;
  bool engines_fail = false;       // They open, but apply nothing.
  Duration time_to_apply{};        // For each batch. A change affects those under way.
  Duration time_to_settle{};       // For the compactions that a checkpoint awaits.
  bool engines_have_room = true;   // For a large run.
  bool nodes_are_crowded = false;  // With full write buffers.
  size_t backlog_bytes = 0;        // Of clients' requests, on each node.
  Duration core_wait{};            // Of each node, at each turn of its loop.

  uint64_t entries_adopted = 0;  // By warm heirs, in all.

  // The ceiling of the program that a node starts. By default, the plan's.
  std::function<FormatLevel(const Node&)> installed;

  std::set<uint32_t> dropped_branches;  // Those that an operator was told are gone.

  // What etcd holds now.
  View view();
  // The node that etcd names as the log's owner, if it serves the log.
  Node* Owner(LogId log);
  std::optional<LogStatus> Status(LogId log);

  bool SharesDomains() const { return !plan_.domains.empty(); }
  const std::string& DomainOf(const Node& node) const;
  // The node says so when it next starts.
  void SetDomain(const Node& node, const std::string& domain) {
    plan_.domains[node.name()] = domain;
  }
  // Those that are not gone.
  std::vector<Node*> NodesIn(const std::string& domain);
  bool SharesMachines() const { return !plan_.machines.empty(); }
  // Empty if the node names none.
  std::string MachineOf(const Node& node) const;
  // The node says so when it next starts.
  void SetMachine(const Node& node, const std::string& machine) {
    plan_.machines[node.name()] = machine;
  }
  // This node, and the others of its machine that are not gone.
  std::vector<Node*> NodesBeside(const Node& node);
  // How many blocks of a stripe the nodes that count may hold.
  size_t RoomOn(const std::function<bool(const Node&)>& counts) const;
  // Whether the serving nodes have room for one, once they run.
  bool HoldsAStripe(std::string_view without_domain = "");

  // By default it is a failure domain of its own.
  Node& AddNode(const std::string& domain = "");
  // Starts the node's process afresh.
  void Boot(Node& node);
  // Starts a copy of the node's disk under the same name, on another machine.
  Node& BootTwin(const Node& original);
  // Boots every node that is stopped and not gone.
  void BootStopped();
  // The machine loses power and never returns.
  void Destroy(Node& node);
  // Evicts those that are gone, and adds nodes until as many serve as at first.
  void ReplaceGoneNodes();
  void SetDuty(const Node& node, Duty duty);
  void ChangeSettings(const std::function<void(Settings&)>& change);
  void PausePeers(bool paused);
  CoreOptions OptionsFor(const Node& node) const;
  // Another site as this one's peer.
  Peer PeerFor(const std::string& site) const;

  // Sends an operator's request to the log's owner.
  template <class Request>
  Task<typename Request::Reply> CallOwner(LogId log, Request request) {
    const Node* owner = Owner(log);
    if (owner == nullptr) Fail(Fault::kNotOwner, "log {} is not served", Raw(log));
    co_return co_await admin_.network().Call(AnyoneAt(owner->machine.address()), request,
                                             {.timeout = 60s});
  }

 private:
  Task<> RunNode(Node& node);
  Task<> ServeAs(Node& node);

  Deployment& deployment_;
  SitePlan plan_;
  sim::Machine& admin_;
  std::shared_ptr<SiteKeys> keys_;
  std::deque<Node> nodes_;
  std::deque<Node> twins_;
  std::deque<Ledger> ledgers_;
  std::map<LogId, Ledger> branch_ledgers_;
};

}  // namespace harbor::simulate
