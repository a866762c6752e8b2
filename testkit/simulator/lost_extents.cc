#include "testkit/simulator/lost_extents.h"

#include "cluster/members/placement/landing_streams.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {

void Lose(Site& site, const CopyId& extent) {
  const std::string name = fmt::format("/{}-{}.", Raw(extent.epoch), extent.serial);
  const std::string folder = fmt::format("blocks/{}/", Raw(extent.log));
  for (Node& node : site.nodes()) {
    node.machine.Crash();
    node.machine.drive().LosePower(sim::Drive::Unsynced::kKept);
    sim::Drive::Image image = node.machine.drive().SyncedImage();
    std::erase_if(image.files, [&](const auto& file) {
      const std::string& path = file.first;
      return path.starts_with("blocks/journal") ||
             (path.starts_with(folder) && path.find(name) != std::string::npos);
    });
    node.machine.drive().Restore(image);
  }
  site.BootStopped();
}

std::optional<LogStatus> FindLost(Site& site, LogId log) {
  for (Node& node : site.nodes()) {
    if (node.core == nullptr) continue;
    const auto entered = node.machine.Enter();
    const NodeStatus status = node.core->Status();
    for (const LogStatus& held : IsLandingStream(log) ? status.streams : status.logs) {
      if (held.id == log && held.has_lost) return held;
    }
  }
  return std::nullopt;
}

Result<Position> Accept(Scenario& scenario, Site& site, LogId log, AcceptedLoss loss) {
  scenario.Await("a loss", [&] { return FindLost(site, log).has_value(); });
  const AcceptLoss request{log, FindLost(site, log)->epoch, loss};
  std::optional<Result<Position>> outcome;
  scenario.Await("an answer", [&] {
    const Node& owner = site.node(site.view().OwnerOf(log).node);
    outcome =
        scenario.Attempt(site.admin().network().Call(AnyoneAt(owner.machine.address()), request));
    return !outcome->Is(Fault::kNotOwner);
  });
  return *outcome;
}

DirectoryState StateOf(Scenario& scenario, Site& site, LogId log) {
  scenario.RunFor(3s);
  return scenario.Attempt(ReadDirectory(site, log))->state;
}

}  // namespace harbor::simulate
