// Faults of nodes that share a failure domain or a machine.

#include <spdlog/spdlog.h>

#include "testkit/simulator/faults.h"

namespace harbor::simulate {

void Faults::AddStandIn(Site& site, const Node& node) {
  // A node that is moving is refused in a rack that another has entered first.
  const View view = site.view();
  const Member* member = view.Find(node.id());
  const bool is_moving = node.moved && (member == nullptr || member->domain != site.DomainOf(node));
  site.AddNode(site.SharesDomains() && rng_.Chance(0.7) && !is_moving ? site.DomainOf(node) : "");
}

void Faults::BlackOutDomain(Site& site, Node& node) {
  BlackOutAll(site, site.NodesIn(site.DomainOf(node)));
}

void Faults::CutOffDomain(Site& site, Node& node) {
  CutOffAll(site, site.NodesIn(site.DomainOf(node)));
}

void Faults::LoseDomain(Site& site, Node& node) {
  LoseAll(site, site.NodesIn(site.DomainOf(node)));
}

void Faults::BlackOutMachine(Site& site, Node& node) { BlackOutAll(site, site.NodesBeside(node)); }

void Faults::CutOffMachine(Site& site, Node& node) { CutOffAll(site, site.NodesBeside(node)); }

void Faults::LoseMachine(Site& site, Node& node) { LoseAll(site, site.NodesBeside(node)); }

void Faults::BlackOutAll(Site& site, const std::vector<Node*>& nodes) {
  for (Node* one : nodes) {
    one->machine.LosePower();
  }
  UndoLater([&site, nodes] {
    for (Node* one : nodes) {
      if (!one->gone && !one->machine.running()) site.Boot(*one);
    }
  });
}

void Faults::CutOffAll(Site& site, const std::vector<Node*>& nodes) {
  std::set<std::string> side;
  for (const Node* one : nodes) {
    side.insert(one->name());
  }
  Split(site, side, /*outward=*/true, /*inward=*/true);
}

void Faults::LoseAll(Site& site, const std::vector<Node*>& nodes) {
  const Strike strike = rng_.OneOf({&Faults::Wipe, &Faults::ReplaceMachine});
  for (Node* one : nodes) {
    (this->*strike)(site, *one);
  }
}

// The machine is carried with its disk to a rack of its own, for good. Any other would refuse it.
void Faults::ChangeDomain(Site& site, Node& node) {
  // `recover` is given the domains from before the faults.
  if (!MayAddMachines()) return;
  // The nodes of a machine are in one domain.
  if (!site.MachineOf(node).empty()) return;
  const std::string from = site.DomainOf(node);
  const bool had_moved = std::exchange(node.moved, true);
  site.SetDomain(node, fmt::format("new-rack-of-{}", node.name()));
  if (site.HoldsAStripe() && BearsLosses(site)) {
    spdlog::info("{} moves to {}", node.name(), site.DomainOf(node));
    LosePower(site, node);
  } else {
    site.SetDomain(node, from);
    node.moved = had_moved;
  }
}

}  // namespace harbor::simulate
