#include "testkit/simulator/upgrades.h"

#include "cli/operate/upgrade.h"
#include "cluster/members/records/levels.h"
#include "log/collections/list.h"
#include "log/state/rows.h"
#include "testkit/simulator/console.h"

namespace harbor::simulate {
namespace {

class Push final : public Job {
 public:
  void Run(Transaction& transaction) override {
    try {
      List list(transaction, kList, transaction.Get(kList));
      list.Push(List::kTail, "element");
      list.Save();
      transaction.EndEntry();
    } catch (const Error& error) {
      if (error.fault() == Fault::kUnavailable) throw;
      transaction.AbandonEntry();
      outcome = error;
    }
  }

  Result<> outcome = Done{};
};

Task<Position> PushOn(Node& node, LogId log) {
  const std::shared_ptr<ServedLog> served = node.Find(log);
  if (!served) Fail(Fault::kNotOwner, "{} does not serve log {}", node.name(), Raw(log));
  RequireLevel(served->settings(), FormatLevel::kNewest);
  const auto push = std::make_shared<Push>();
  const Position position = co_await served->Submit(push).Get();
  *push->outcome;
  co_return position;
}

void CheckLevel(Verdict& verdict, const Node& node, FormatLevel level) {
  if (level <= kLevelBelow || level == FormatLevel::kRetired || node.core == nullptr) return;
  verdict.Require(level <= node.ceiling && level <= node.core->cluster().settings().level,
                  "{} stores data of level {}, which it or its site has not reached", node.name(),
                  Raw(level));
}

}  // namespace

void CheckLevels(Verdict& verdict, const Node& node, const Run& run) {
  BytesView entries = run.entries;
  while (const std::optional<Entry> entry = TakeEntry(entries)) {
    BytesView effects = entry->effects;
    while (const std::optional<Effect> effect = TakeEffect(effects)) {
      CheckLevel(verdict, node,
                 effect->key == kList ? FormatLevel::kNewest : TraitsOf(effect->kind).level);
    }
  }
}

void CheckLevels(Verdict& verdict, const Node& node, const Rows& rows) {
  for (const auto& [key, value] : rows) {
    if (key.ends_with(kList)) CheckLevel(verdict, node, FormatLevel::kNewest);
  }
}

void Install(Site& site, FormatLevel ceiling) {
  site.installed = [ceiling](const Node&) { return ceiling; };
}

void StopAndUpgrade(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.Crash();
  }
  // The simulated release stores these at any level, unlike the one that it stands for.
  if (const Settings old = site.view().settings; old.version > 0 && old.level == kBelowFloor) {
    if (old.awaited || old.reign_starts || old.peer_nodes) {
      site.ChangeSettings([](Settings& settings) {
        settings.awaited.reset();
        settings.reign_starts.reset();
        settings.peer_nodes.reset();
      });
    }
  }
  Install(site, FormatLevel::kNewest);
  site.BootStopped();
}

Task<> Finalize(Site& site, bool force) {
  Console console(site);
  co_await FinalizeUpgrade(console, force);
}

Task<Position> PushToList(Site& site, LogId log) {
  Node* owner = site.Owner(log);
  if (owner == nullptr) Fail(Fault::kNotOwner, "log {} is not served", Raw(log));
  co_return co_await owner->machine.Call(PushOn(*owner, log));
}

}  // namespace harbor::simulate
