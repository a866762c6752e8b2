#include "testkit/simulator/drills.h"

#include <spdlog/spdlog.h>

#include "cli/operate/branches.h"
#include "core/runtime/promise.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/settle.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

Task<> DropAfresh(Site& site, std::string name) {
  Console console(site);
  co_await Drills::Drop(site, console, std::move(name));
}

Task<> RequireNoPin(Site& site, LogId log) {
  const DirectorySnapshot directory = co_await ReadDirectory(site, log);
  for (const auto& [name, pin] : directory.state.past.pins) {
    if (name.starts_with("branch")) Fail(Fault::kRefused, "log {} still has {}", Raw(log), name);
  }
}

Task<> RequireNoCopies(Site& site) {
  constexpr std::string_view kFolder = "blocks/";
  for (const Node& node : site.nodes()) {
    // A journal with a bad sector is replayed again and again, and brings its copies back.
    if (node.gone || node.machine.drive().rotted()) continue;
    for (const auto& [path, size] : node.machine.drive().Files()) {
      if (!path.starts_with(kFolder) || std::isdigit(path[kFolder.size()]) == 0) continue;
      if (IsBranchLog(static_cast<LogId>(std::stoul(path.substr(kFolder.size()))))) {
        Fail(Fault::kRefused, "{} still has {}", node.name(), path);
      }
    }
  }
  co_return;
}

}  // namespace

Task<Branch> Drills::Create(Site& site, harbor::Site& console, std::string name,
                            Position most_back) {
  co_await console.Refresh();
  BranchOrder order{.name = std::move(name), .moment = {WallNow()}};
  const std::vector<LogDescription> logs = co_await console.DescribeLogs();
  for (const LogId id : deployment_.logs()) {
    const LogDescription& log = logs[Raw(id)];
    Position position = std::min(log.end.position, site.ledger(id).timeline()->last());
    position -= std::min<Position>(position, deployment_.rng().Between(0, most_back));
    order.moment.points.push_back({position, log.history.IdAt(position)});
  }
  const Branch branch = co_await MakeBranch(console, std::move(order));
  co_await OpenBranch(console, branch);
  co_return branch;
}

Task<> Drills::Drop(Site& site, harbor::Site& console, std::string name) {
  co_await console.Refresh();
  const Branch* named = console.settings().branches.Named(name);
  if (named == nullptr) co_return;
  const Branch branch = *named;
  co_await DropBranch(console, branch);
  // `recover` may give the number of one that no log has heard of to another.
  if (branch.HasLogs()) site.dropped_branches.insert(branch.number);
}

void Drills::Start() {
  Stop();
  operators_.Spawn(Operate());
  operators_.Spawn(Operate());
}

Task<> Drills::Operate() {
  sim::Rng& rng = deployment_.rng();
  while (true) {
    co_await Sleep(rng.Between(0s, 1500ms));
    Site& site = rng.Pick(deployment_.sites());
    // A ledger with a filter learns entries only from other sites.
    if (!site.plan().filter.prefixes.empty()) continue;
    const Duration life = rng.Chance(0.3) ? rng.Between(0ms, 100ms) : Duration(20s);
    const Result<> outcome = co_await Try(FirstOf(RunAnyVerb(site), Pause(life)));
    if (!outcome.ok()) spdlog::info("a branch's verb fails: {}", outcome.error().what());
  }
}

Task<> Drills::RunAnyVerb(Site& site) {
  sim::Rng& rng = deployment_.rng();
  Console console(site);
  const std::string name = rng.OneOf({"one", "other"});
  const bool drops = rng.Chance(0.25);
  spdlog::info("COMMAND branch {} {} at {}", drops ? "drop" : "create", name, site.name());
  if (drops) co_return co_await Drop(site, console, name);
  const Branch branch = co_await Create(site, console, name, rng.OneOf<Position>({0, 5, 200}));
  spdlog::info("branch {} of {} is open, as number {}", name, site.name(), branch.number);
}

void Drills::Finish() {
  Stop();
  for (Site& site : deployment_.sites()) {
    for (const Branch& branch : site.view().settings.branches.all) {
      for (const LogId parent : deployment_.logs()) {
        if (branch.stage != Branch::Stage::kOpen) break;
        const LogId log = branch.LogFor(parent);
        AwaitAnswer(deployment_, site, log, Clients::Request::kReadThenWrite);
        AwaitAnswer(deployment_, site, log, Clients::Request::kReadAll);
      }
      AwaitSuccess(deployment_, "branch drop", [&] { return DropAfresh(site, branch.name); });
    }
    if (!site.branch_ledgers().empty()) RequireNoRemains(site);
  }
  deployment_.verdict().ThrowIfBroken();
}

void Drills::RequireNoRemains(Site& site) {
  for (const auto& [log, ledger] : site.branch_ledgers()) {
    ledger.Audit();
  }
  for (const LogId log : deployment_.logs()) {
    AwaitSuccess(deployment_, "the release of pins", [&] { return RequireNoPin(site, log); });
  }
  AwaitSuccess(deployment_, "the erasure of branches", [&] { return RequireNoCopies(site); });
}

}  // namespace harbor::simulate
