// Faults of nodes that share a failure domain.

#include <spdlog/spdlog.h>

#include "testkit/simulator/faults.h"

namespace harbor::simulate {

void Faults::AddStandIn(Site& site, const Node& node) {
  site.AddNode(site.SharesDomains() && rng_.Chance(0.7) ? site.DomainOf(node) : "");
}

void Faults::BlackOutDomain(Site& site, Node& node) {
  const std::vector<Node*> inside = site.NodesIn(site.DomainOf(node));
  for (Node* one : inside) {
    one->machine.LosePower();
  }
  UndoLater([&site, inside] {
    for (Node* one : inside) {
      if (!one->gone && !one->machine.running()) site.Boot(*one);
    }
  });
}

void Faults::CutOffDomain(Site& site, Node& node) {
  std::set<std::string> side;
  for (const Node* one : site.NodesIn(site.DomainOf(node))) {
    side.insert(one->name());
  }
  Split(site, side, /*outward=*/true, /*inward=*/true);
}

void Faults::LoseDomain(Site& site, Node& node) {
  const Strike strike = rng_.OneOf({&Faults::Wipe, &Faults::ReplaceMachine});
  for (Node* one : site.NodesIn(site.DomainOf(node))) {
    (this->*strike)(site, *one);
  }
}

// The machine is carried to another rack with its disk, for good.
void Faults::ChangeDomain(Site& site, Node& node) {
  // `recover` is given the domains from before the faults.
  if (!MayAddMachines()) return;
  const std::string from = site.DomainOf(node);
  const bool had_moved = std::exchange(node.moved, true);
  site.SetDomain(node, site.DomainOf(rng_.Pick(site.nodes())));
  if (site.HoldsAStripe() && BearsLosses(site)) {
    spdlog::info("{} moves to {}", node.name(), site.DomainOf(node));
    LosePower(site, node);
  } else {
    site.SetDomain(node, from);
    node.moved = had_moved;
  }
}

}  // namespace harbor::simulate
