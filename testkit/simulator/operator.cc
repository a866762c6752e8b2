#include "testkit/simulator/operator.h"

#include <spdlog/spdlog.h>

#include "cli/operate/branches.h"
#include "cli/operate/peers.h"
#include "cli/operate/recover.h"
#include "cli/operate/rejoin.h"
#include "cli/operate/switchover.h"
#include "cli/operate/verify.h"
#include "core/runtime/promise.h"
#include "node/branches/branch_shedding.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {

// Loses what was not synced when its command dies.
class Operator::Exporter final : public Export {
 public:
  explicit Exporter(Operator& owner) : owner_(owner) {}

  void Add(LogId log, Position /*position*/, const Entry& entry) override {
    BytesView effects = entry.effects;
    while (const std::optional<Effect> effect = TakeEffect(effects)) {
      if (IsReceipt(effect->key)) unsynced_.emplace(log, effect->key);
    }
  }
  void AddRow(LogId log, Applied /*end*/, const Effect& effect, bool /*certain*/) override {
    if (IsReceipt(effect.key) && HasValue(effect.kind)) unsynced_.emplace(log, effect.key);
  }
  void Sync() override { owner_.exported_.merge(unsynced_); }

 private:
  Operator& owner_;
  std::set<std::pair<LogId, Bytes>> unsynced_;
};

Operator::Operator(Deployment& deployment) : deployment_(deployment) {
  for (Site& site : deployment.sites()) {
    site.etcd().on_commit = [this, &site](const auto& transaction) {
      SawCommit(site, transaction);
    };
  }
}

Operator::~Operator() {
  for (Site& site : deployment_.sites()) {
    site.etcd().on_commit = nullptr;
  }
}

Task<> Operator::Promote(Site& site, bool consistent) {
  if (!site.view().settings.TakesWrites()) {
    changes_[site.name()].promoting = true;
    if (consistent) AllowGoingBack(site);
  }
  Console console(site);
  Exporter exporter(*this);
  const Instant began = Now();
  const Promotion promotion = co_await harbor::Promote(
      console, {.consistent = consistent ? &exporter : nullptr, .force = true, .unfenced = true});
  RequireAllAwaited(site, promotion, Now() - began);
  // The command exits with 1, and a user runs it again.
  for (const Promotion::Log& log : promotion.logs) {
    if (!log.known) throw Error(Fault::kUnavailable, log.problem);
  }
}

// A log has its new role by the time that `promote` ends, or is named after its whole patience.
void Operator::RequireAllAwaited(Site& site, const Promotion& promotion, Duration took) {
  for (const LogId log : deployment_.logs()) {
    if (!promotion.logs.at(Raw(log)).known) {
      deployment_.verdict().Require(took >= Console::kPatience,
                                    "promote gave up on log {} of {} after {} ms", Raw(log),
                                    site.name(), took / 1ms);
    } else if (const Node* owner = site.Owner(log)) {
      // A twin has the owner's name, and its original may not have heard of it.
      for (const Node& twin : site.twins()) {
        if (twin.original == owner && twin.Find(log) &&
            site.Status(log)->epoch < site.view().OwnerOf(log).epoch) {
          owner = &twin;
        }
      }
      const Settings& bound = owner->Find(log)->settings();
      deployment_.verdict().Require(!bound.TakesEntries() && bound.era >= promotion.reign.era,
                                    "promote ended before log {} of {} had its role", Raw(log),
                                    site.name());
    }
  }
}

Task<> Operator::PlanOneMoment(Site& site) {
  Console console(site);
  Exporter unused(*this);
  co_await harbor::Promote(console, {.dry_run = true, .consistent = &unused});
}

Task<> Operator::Switchover(Site& from, Site& to) {
  Console old_primary(from);
  Console new_primary(to);
  co_await harbor::Switchover(old_primary, new_primary);
}

Task<> Operator::Rejoin(Site& site, Site& primary, bool reseed) {
  const auto running = std::make_shared<Site*>(&primary);
  rejoining_[site.name()] = running;
  ExpectRejoin(site, primary);
  Console console(site);
  Console primary_console(primary);
  Exporter exporter(*this);
  auto rejoined = co_await Try(harbor::Rejoin(console, primary_console, exporter, reseed));
  // As the refusal advises, for the next try.
  const std::string problem = rejoined.ok() ? "" : rejoined.error().what();
  const auto is_refilled = [&site](LogId log) {
    const std::optional<LogStatus> status = site.Status(log);
    return status && !status->seeding && status->last > 0;
  };
  // A site whose new copy is whole must need no such help.
  const bool has_cause = !std::ranges::all_of(deployment_.logs(), is_refilled);
  if (has_cause && problem.find("from before an earlier reseed") != std::string::npos) {
    const Branch* old = console.settings().branches.Named(kOldCopyBranch);
    if (old != nullptr) co_await DropBranch(console, *old);
  }
  *rejoined;
}

Task<> Operator::AddPeer(Site& site, Peer peer, bool force) {
  Console console(site);
  std::ignore = co_await harbor::AddPeer(console, std::move(peer), force);
}

Task<> Operator::RemovePeer(Site& site, std::string name) {
  Console console(site);
  Result<> removed = co_await Try(harbor::RemovePeer(console, std::move(name)));
  // An earlier run may have done it.
  if (!removed.Is(Fault::kNotFound)) *removed;
}

Task<> Operator::Verify(Site& site, Site& peer) {
  Console ours(site);
  Console theirs(peer);
  for (const LogId log : deployment_.logs()) {
    const LogComparison comparison = co_await CompareLog(ours, theirs, log);
    deployment_.verdict().Require(
        comparison.ranges_differing == 0, "verify finds log {} of {} and {} to differ at {} in {}",
        Raw(log), site.name(), peer.name(), comparison.position, fmt::join(comparison.keys, " "));
  }
}

Task<> Operator::Recover(Site& site, std::vector<Member> nodes, bool force) {
  Console console(site);
  const Settings initial{
      .name = site.name(), .code = site.plan().code, .logs = deployment_.plan().logs};
  co_await harbor::Recover(console, initial, std::move(nodes), force);
}

Task<Stall> Operator::AwaitLogs(Site& site) {
  Console console(site);
  co_return co_await AwaitLogsUnlessStalled(console, Console::kPatience);
}

void Operator::Interrupt(const Verb& verb) {
  sim::Rng& rng = deployment_.rng();
  Scope command;
  const Future<> ended = Start(command, verb());
  const Duration life = rng.Between(0ms, rng.OneOf<Duration>({10ms, 40ms, 300ms, 2s, 8s}));
  if (!deployment_.RunUntil([&] { return ended.ready(); }, life)) {
    return spdlog::info("the command is killed");
  }
  const Result<> result = deployment_.Attempt(ended.Get());
  spdlog::info("the command ends: {}", result.ok() ? "done" : result.error().what());
}

void Operator::Complete(std::string_view name, const Verb& verb) {
  AwaitSuccess(deployment_, name, verb);
  spdlog::info("{} is complete", name);
}

void Operator::ExpectRejoin(Site& site, Site& primary) {
  changes_[site.name()].primary = &primary;
  AllowGoingBack(site);
}

void Operator::AllowGoingBack(Site& site) {
  if (std::exchange(changes_[site.name()].going_back, true)) return;
  deployment_.monitor().AllowGoingBack(site);
  for (const LogId log : deployment_.logs()) {
    site.ledger(log).AllowGoingBack();
  }
}

void Operator::SawCommit(Site& site, const MetaStore::Transaction& transaction) {
  for (const auto& [key, value] : transaction.put) {
    if (key != SettingsKey()) continue;
    Change& change = changes_[site.name()];
    const Role role = UnpackMeta<Settings>(value).role.shown();
    // A killed run's last commit may have come after this one began, and used up its consent.
    const std::shared_ptr<Site*> primary = rejoining_[site.name()].lock();
    if (primary && role == Role::kDeposed) ExpectRejoin(site, **primary);
    if (std::exchange(change.role, role) != Role::kDeposed || role == Role::kDeposed) continue;
    const bool branches = role == Role::kPrimary ? change.promoting : change.primary != nullptr;
    if (branches) BranchOff(site, std::exchange(change, {.role = role}));
  }
}

// A log takes no entries while its cluster is deposed, so this is where its history may change.
void Operator::BranchOff(Site& site, const Change& change) {
  if (change.promoting && change.going_back) RequireOneMoment(site);
  const View view = site.view();
  for (const LogId log : deployment_.logs()) {
    Ledger& ledger = site.ledger(log);
    const Epoch epoch = view.OwnerOf(log).epoch;
    if (change.going_back) abandoned_.push_back({log, ledger.timeline(), ledger.shown()});
    const auto kept = std::exchange(deployment_.monitor().Rewind(site, log), std::nullopt);
    if (change.promoting) {
      ledger.Fork(epoch, kept);
      if (deployment_.sites().size() == 3 && !far_is_apart_) {
        deployment_.site("far").ledger(log).Accompany(ledger);
      }
    } else {
      ledger.Follow(epoch, change.primary->ledger(log).timeline());
    }
  }
}

void Operator::RequireOneMoment(Site& site) {
  WallMs newest_kept = 0;
  WallMs oldest_lost = std::numeric_limits<WallMs>::max();
  for (const LogId log : deployment_.logs()) {
    const std::optional<Position> kept = deployment_.monitor().Rewind(site, log);
    const Timeline& timeline = *site.ledger(log).timeline();
    if (!kept || *kept >= timeline.last()) continue;
    // After a clock's jump, the logs' own times may differ by seconds at one moment.
    const auto steady_ms = [&](Position position) -> WallMs {
      return timeline.At(position).time_ms - deployment_.monitor().LeadAt(site, log, position);
    };
    if (*kept > 0) newest_kept = std::max(newest_kept, steady_ms(*kept));
    oldest_lost = std::min(oldest_lost, steady_ms(*kept + 1));
  }
  deployment_.verdict().Require(newest_kept < oldest_lost,
                                "a consistent promotion kept an entry of {} and lost one of {}",
                                newest_kept, oldest_lost);
}

void Operator::AuditExports(Site& primary) {
  for (const auto& [log, timeline, shown] : abandoned_) {
    const Timeline& living = *primary.ledger(log).timeline();
    for (const auto& [key, versions] : timeline->keys()) {
      if (!IsReceipt(key) || versions.front().position > shown) continue;
      deployment_.verdict().Require(living.keys().contains(key) || exported_.contains({log, key}),
                                    "write {} of log {} was dropped without being exported", key,
                                    Raw(log));
    }
  }
  abandoned_.clear();
  deployment_.monitor().EndExcuses();
  deployment_.verdict().ThrowIfBroken();
}

std::vector<Member> ListedNodes(Site& site) {
  std::vector<Member> members;
  for (const Node& node : site.nodes()) {
    if (!node.gone) members.push_back(site.OptionsFor(node).self);
  }
  return members;
}

}  // namespace harbor::simulate
