#pragma once

// How hard each fit node would be worked by its logs. A node's *strain* is the higher of two
// shares: its own load over what one node can do, and its machine's load over that machine's cores.
// With an empty load map it is just a count of logs. All of it is in whole numbers, so that every
// node gets the same answers.

#include <set>

#include "cluster/members/placement/planning.h"
#include "cluster/members/records/load_map.h"

namespace harbor {

class Strains {
 public:
  // No node has a log yet. Some node must be fit, and `view` and `map` must outlive it.
  Strains(const View& view, const FitOwners& fit, const LoadMap& map);

  // Does nothing if the node is not fit.
  void Keep(NodeId node, LogId log);

  // Gives the log to a node that it strains about as little as any. Of those, the one that follows
  // the last owner on the ring holds the log's open extent, and has connections to its other
  // holders. The choice also stays put while other nodes die.
  NodeId GiveAway(LogId log, NodeId last_owner);
  // Moves logs, from the most strained nodes first, while that helps. Each move lowers a share, and
  // raises none to where that was, so they come to an end.
  std::vector<Move> EvenOut();

  // Of the node or its machine, with the map's demand and overhead.
  uint64_t PercentBusy(NodeId node) const;
  // That the fit nodes can use together, in those of the median machine.
  uint64_t UsableMillicores() const;

 private:
  using Strain = uint64_t;
  struct Share {
    uint64_t load = 0;
    uint64_t millicores = 0;

    Strain With(int64_t more) const;
  };
  struct Machine;
  struct Node {
    NodeId id{};
    Machine* machine = nullptr;
    bool is_suspect = false;
    Share own;
    std::vector<LogId> logs;  // Those that this plan has not moved.
  };
  using Ranked = std::tuple<Strain, NodeId, Node*>;
  struct Machine {
    Share shared;
    uint64_t millicores = 0;  // With those that its nodes cannot use.
    std::set<Ranked> nodes;   // By their own shares.
    Ranked as_heir;
    Ranked as_donor;
  };

  int64_t WeightOf(LogId log) const;
  uint64_t UsableOn(const Machine& machine) const;
  void AddFixedLoads(const View& view);
  static Strain StrainOf(const Node& node, int64_t more);
  static bool IsLightestOnItsMachine(const Node& node);
  Strain RankAsHeir(const Node& node, int64_t weight) const;
  Strain WithMargin(Strain strain) const;

  void Rank();
  void Rank(Machine& machine);
  void Add(Node& node, int64_t weight);
  Node& BestHeir(int64_t weight) const;
  Node& NearestHeir(int64_t weight, NodeId last_owner, Strain worst) const;
  std::optional<Move> Relieve(Machine& machine, Strain mean);
  std::optional<Move> MoveWithin(Machine& machine);
  std::optional<Move> MoveBack(Node& donor, Strain mean);
  std::optional<Move> MoveOff(Node& donor);
  bool IsWorthMoving(int64_t weight, const Node& donor) const;
  Move Transfer(Node& donor, size_t place, Node& heir);

  const View& view_;
  const LoadMap& map_;
  const bool is_measured_;
  std::map<NodeId, Node> nodes_;
  std::map<uint64_t, Machine> machines_;
  Share site_;
  uint64_t whole_load_ = 0;  // Also of the logs that no fit node has.
  // These are filled once all logs have been kept.
  std::vector<std::pair<uint64_t, Node*>> ring_;
  std::set<Ranked> heirs_;   // Each machine's lightest node.
  std::set<Ranked> donors_;  // And its heaviest.
};

}  // namespace harbor
