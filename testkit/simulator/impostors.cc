#include "testkit/simulator/impostors.h"

#include <spdlog/spdlog.h>

#include "node/joining/identity.h"
#include "testkit/simulator/faults.h"

namespace harbor::simulate {
namespace {

constexpr ClusterId kEarlierCluster{0xea51};

}  // namespace

void SwapAddresses(Deployment& deployment, Node& one, Node& other) {
  one.machine.LosePower();
  other.machine.LosePower();
  deployment.world().fabric().SwapAddresses(one.machine.address(), other.machine.address());
}

sim::Drive::Image EarlierClustersDisk(const Node& node, const Node& donor, bool with_identity) {
  sim::Drive::Image image = donor.machine.drive().SyncedImage();
  std::erase_if(image.files, [](const auto& file) {
    return !file.first.starts_with("blocks/") || file.first.starts_with("blocks/of-");
  });
  image.folders.insert("blocks");
  image.files[PathOf(BlocksLabel{kEarlierCluster, node.id()})] = "";
  if (with_identity) image.files["identity"] = PackIdentity({kEarlierCluster, node.name()});
  return image;
}

// The other may be gone for good, and then its address is reused.
void Faults::SwapAddresses(Site& site, Node& node) {
  // `recover` is given the addresses from before the faults.
  if (!MayAddMachines()) return;
  Node& other = rng_.Pick(site.nodes());
  spdlog::info("{} and {} swap addresses", node.name(), other.name());
  simulate::SwapAddresses(deployment_, node, other);
  BootLater(site, node);
  BootLater(site, other);
}

void Faults::InsertForeignDisk(Site& site, Node& node) {
  // On a node that never joined, it shows a cluster founded beside earlier data, which must stop.
  if (site.view().Find(node.id()) == nullptr) return;
  if (!MayAddMachines() || !MayLoseData(site, node)) return;
  node.machine.LosePower();
  sim::Drive& drive = node.machine.drive();
  UndoLater([this, &site, &node, &drive, own = drive.SyncedImage()] {
    node.machine.LosePower();
    drive.Restore(own);
    foreign_.erase(node.name());
    site.Boot(node);
  });
  const Node& donor = rng_.Pick(rng_.Pick(deployment_.sites()).nodes());
  drive.Restore(EarlierClustersDisk(node, donor, /*with_identity=*/rng_.Chance(0.5)));
  foreign_.insert(node.name());
  site.Boot(node);
}

// What the twin stores is lost with it.
void Faults::StartTwin(Site& site, Node& node) {
  if (!MayAddMachines() || !MayLoseData(site, node)) return;
  Node& twin = site.BootTwin(node);
  UndoLater([&site, &node, &twin] {
    twin.machine.LosePower();
    if (!node.gone) site.Boot(node);
  });
}

}  // namespace harbor::simulate
