#include "testkit/simulator/scenario.h"

#include "core/runtime/promise.h"
#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "testkit/simulator/run.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {

Scenario::Scenario(Plan plan, uint64_t seed) : Deployment(seed, std::move(plan)) {
  const char* level = std::getenv("HARBOR_SIM_LOG");
  ShowLog(level != nullptr ? level : "off");
}

Node& Scenario::Owner(Site& site) {
  Await("an owner in " + site.name(), [&] { return site.Owner(kLog) != nullptr; });
  return *site.Owner(kLog);
}

LogStatus Scenario::Status(Site& site) {
  Await("an open log in " + site.name(), [&] { return site.Status(kLog).has_value(); });
  return *site.Status(kLog);
}

std::vector<Node*> Scenario::Holders(Site& site) {
  const DirectorySnapshot directory = *Attempt(ReadDirectory(site, kLog));
  std::vector<Node*> nodes;
  for (const Holder& holder : directory.state.open->holders) {
    nodes.push_back(&site.node(holder.node));
  }
  return nodes;
}

Position Scenario::Write(Site& site, size_t count) {
  Position last = 0;
  for (size_t i = 0; i < count; ++i) {
    last = AwaitAnswer(*this, site, kLog, Request::kReadThenWrite);
  }
  return last;
}

std::pair<std::vector<Node*>, Position> Scenario::WriteWithoutExtras(size_t count) {
  std::vector<Node*> holders = Holders(primary());
  holders.resize(primary().plan().code.width());
  intercept = [&holders](const Message& message) {
    return Fate{.lost = AppendsEntries(message) &&
                        std::ranges::count(holders, message.to.name, &Node::name) == 0};
  };
  const Position last = Write(count);
  intercept = nullptr;
  return {holders, last};
}

Future<Position> Scenario::Begin(Site& site, Node& node, Request request) {
  return Start(scope_, clients().Send(site, node, kLog, request));
}

Result<Position> Scenario::TryOnce(Site& site, Request request) {
  return Attempt(clients().Send(site, kLog, request));
}

std::optional<Position> Scenario::Watermark(const std::string& peer) {
  return Status(primary()).peers[peer].watermark;
}

void Scenario::AwaitWatermark(Position position, const std::string& peer) {
  Await("a watermark for " + peer, [&] { return Watermark(peer) >= position; });
}

void Scenario::Checkpoint(Site& site) {
  Await("a checkpoint", [&] { return Attempt(site.CallOwner(kLog, CheckpointLog{kLog})).ok(); });
}

void Scenario::Finish(Site& writer) {
  intercept = nullptr;
  world().fabric().Heal();
  for (Site& site : sites()) {
    site.BootStopped();
  }
  Settle(*this, writer);
}

bool AppendsEntries(const sim::Fabric::Message& message) {
  if (message.method != AppendBlocks::kMethod || message.reply != nullptr) return false;
  const auto append = Unpack<AppendBlocks>(message.request);
  return append.copy.kind == StreamKind::kLog && append.offset > 0;
}

bool CrossesLink(const sim::Fabric::Message& message) {
  return message.from.site != message.to.site && message.reply == nullptr;
}

Plan QuietSite(Code code, size_t nodes) {
  Plan plan = MakePlan(Topology::kAlone);
  plan.sites[0].code = code;
  plan.sites[0].nodes = nodes;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = kMiB;
  return plan;
}

Plan InOwnStripes(Plan plan) {
  plan.options.open_log.landing_bytes = 0;
  return plan;
}

}  // namespace harbor::simulate
