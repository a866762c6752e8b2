#include "testkit/simulator/crowd.h"

#include <spdlog/spdlog.h>

#include "cli/operate/peers.h"
#include "cli/operate/promote.h"
#include "cli/operate/rejoin.h"
#include "cli/operate/switchover.h"
#include "log/state/rows.h"
#include "node/requests/row_listing.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {
namespace {

constexpr Duration kWriteGap = 150ms;
constexpr Duration kExcuseInterval = 200ms;
// About as many as the longest verb takes on two logs.
constexpr size_t kMostSteps = 70;

class SetKey final : public Job {
 public:
  explicit SetKey(Bytes key) : key_(std::move(key)) {}

  bool blind() const override { return true; }
  void Run(Transaction& transaction) override {
    transaction.SetString(key_, "paid", 0);
    transaction.EndEntry();
  }

 private:
  Bytes key_;
};

Task<Position> Submit(Node& node, LogId log, Bytes key) {
  const std::shared_ptr<ServedLog> served = node.Find(log);
  if (!served) Fail(Fault::kNotOwner, "the log has moved");
  co_return co_await served->Submit(std::make_shared<SetKey>(std::move(key))).Get();
}

Task<> ListKeys(Site& site, LogId log, std::set<Bytes>& keys) {
  ListRows request{.log = log};
  do {
    const RowPage page = co_await site.CallOwner(log, request);
    for (const ListedRow& row : page.rows) {
      keys.insert(row.key.substr(1));
    }
    request.from = page.next;
  } while (!request.from.empty());
}

template <class T>
Task<> Discard(Task<T> task) {
  co_await task;
}

Role RoleOf(Site& site) { return site.view().settings.role.shown(); }

// Binds a site to nothing that it showed before.
void BeginLedgerAnew(Site& site, LogId log) {
  site.ledger(log).Follow(Epoch{UINT64_MAX}, std::make_shared<Timeline>());
}

}  // namespace

// Loses what was not synced when its command dies.
class Crowd::Exporter final : public Export {
 public:
  explicit Exporter(Crowd& crowd) : crowd_(crowd) {}

  void Add(LogId /*log*/, Position /*position*/, const Entry& entry) override {
    ForEachEffect(entry.encoded, [this](const Effect& effect) { unsynced_.emplace(effect.key); });
  }
  void AddRow(LogId /*log*/, Applied /*end*/, const Effect& effect, bool /*certain*/) override {
    if (HasValue(effect.kind)) unsynced_.emplace(effect.key);
  }
  void Sync() override { crowd_.exported_.merge(unsynced_); }

 private:
  Crowd& crowd_;
  std::set<Bytes> unsynced_;
};

Crowd::Crowd(Deployment& deployment) : deployment_(deployment) {
  Site& primary = deployment.sites().front();
  AwaitMirrored(deployment, primary);
  first_ = KeysOf(primary);
  // So that they are before any moment that a consistent promotion may choose.
  deployment.RunFor(100ms);
  AwaitMirrored(deployment, primary);
  std::erase_if(first_, [](const Bytes& key) { return !IsReceipt(key); });
  for (Site& site : deployment.sites()) {
    for (const LogId log : deployment.logs()) {
      BeginLedgerAnew(site, log);
      writers_.Spawn(Write(site, log));
    }
  }
  watcher_.Spawn(KeepEndingExcuses());
}

// A command that is killed, or fails part of the way, leaves the excuse to the next that succeeds.
Task<> Crowd::Excused(Site& site, Task<> command) {
  const auto standing = [&] {
    std::vector<std::optional<Position>> rewinds;
    for (const LogId log : deployment_.logs()) {
      rewinds.push_back(deployment_.monitor().Rewind(site, log));
    }
    return std::pair(site.view().settings.version, rewinds);
  };
  const auto before = standing();
  const auto running = std::make_shared<Done>();
  Excuse& excuse = excuses_[site.name()];
  excuse.unfinished.push_back(running);
  deployment_.monitor().AllowGoingBack(site);
  for (const LogId log : deployment_.logs()) {
    site.ledger(log).AllowGoingBack();
  }

  Result<> outcome = co_await Try(std::move(command));
  if (outcome.ok()) {
    excuse.went_back = true;
    std::erase_if(excuse.unfinished, [](const auto& other) { return other.expired(); });
  }
  if (outcome.ok() || (outcome.Is(Fault::kRefused) && standing() == before)) {
    std::erase_if(excuse.unfinished, [&](const auto& one) { return one.lock() == running; });
  }
  EndExcuseIfDue(site);
  *outcome;
}

void Crowd::EndExcuseIfDue(Site& site) {
  const auto found = excuses_.find(site.name());
  if (found == excuses_.end() || !found->second.unfinished.empty()) return;
  const bool went_back = found->second.went_back;
  if (went_back && !HasCaughtUp(site)) return;
  spdlog::info("{} may go back no more", site.name());
  excuses_.erase(found);
  deployment_.monitor().ForbidGoingBack(site, went_back);
  for (const LogId log : deployment_.logs()) {
    went_back ? BeginLedgerAnew(site, log) : site.ledger(log).ForbidGoingBack();
  }
}

Task<> Crowd::KeepEndingExcuses() {
  while (true) {
    co_await Sleep(kExcuseInterval);
    for (Site& site : deployment_.sites()) {
      EndExcuseIfDue(site);
    }
  }
}

// With every watermark for it. A source that has not heard of its step back keeps the old one.
bool Crowd::HasCaughtUp(Site& site) {
  for (const LogId log : deployment_.logs()) {
    const std::optional<LogStatus> own = site.Status(log);
    if (!own) return false;
    for (Site& source : deployment_.sites()) {
      if (source.view().settings.FindPeer(site.name()) == nullptr) continue;
      const Node* owner = source.Owner(log);
      if (owner == nullptr || owner->Find(log)->Watermark(site.name()) > own->last) return false;
    }
  }
  return true;
}

Task<> Crowd::Write(Site& site, LogId log) {
  while (true) {
    co_await Sleep(deployment_.rng().Between(0us, 2 * kWriteGap));
    Node* owner = site.Owner(log);
    if (owner == nullptr) continue;
    const Bytes key = fmt::format("{}-{}", site.name(), ++writes_);
    if ((co_await Try(owner->machine.Call(Submit(*owner, log, key)))).ok()) {
      acknowledged_.insert(key);
    }
  }
}

std::set<Bytes> Crowd::KeysOf(Site& site) {
  std::set<Bytes> keys;
  for (const LogId log : deployment_.logs()) {
    AwaitSuccess(deployment_, "the keys of " + site.name(),
                 [&] { return ListKeys(site, log, keys); });
  }
  return keys;
}

Crowd::Verb Crowd::Promote(Site& site, bool force, bool consistent, bool unfenced) {
  return [=, this, &site](Command& command) {
    spdlog::info("COMMAND promote {}, force {}, consistent {}", site.name(), force, consistent);
    promoted_ = true;
    if (unfenced) unfenced_.insert(site.name());
    Export* out = consistent ? &NewExport() : nullptr;
    Task<> run = Discard(harbor::Promote(
        command.Open(site), {.consistent = out, .force = force, .unfenced = unfenced}));
    return consistent ? Excused(site, std::move(run)) : std::move(run);
  };
}

Crowd::Verb Crowd::Switchover(Site& from, Site& to) {
  return [&from, &to](Command& command) {
    spdlog::info("COMMAND switchover from {} to {}", from.name(), to.name());
    return Discard(harbor::Switchover(command.Open(from), command.Open(to)));
  };
}

Crowd::Verb Crowd::Rejoin(Site& site, Site& primary, bool reseed) {
  return [=, this, &site, &primary](Command& command) {
    spdlog::info("COMMAND rejoin {} from {}, reseed {}", site.name(), primary.name(), reseed);
    const bool only_receives =
        deployment_.world().fabric().receivers.contains({primary.name(), site.name()});
    return Excused(site, Discard(harbor::Rejoin(command.Open(site), command.Open(primary),
                                                NewExport(), reseed, only_receives)));
  };
}

Export& Crowd::NewExport() { return *exports_.emplace_back(std::make_unique<Exporter>(*this)); }

void Crowd::AwaitStandstill(const Command& command) {
  const auto stands = [&command] { return command.ended() || command.suspended(); };
  if (!deployment_.RunUntil(stands, 5min)) throw Violation("no progress: a command hangs");
  if (!command.ended()) return spdlog::info("the command is suspended");
  spdlog::info("it ends: {}", command.outcome().ok() ? "done" : command.outcome().error().what());
}

Command& Crowd::Begin(Verb verb, size_t steps_before_suspension) {
  Command& command = commands_.emplace_back(std::move(verb), steps_before_suspension);
  AwaitStandstill(command);
  return command;
}

Result<> Crowd::Resume(Command& command) {
  command.Resume();
  AwaitStandstill(command);
  return command.outcome();
}

void Crowd::Kill(Command& command) {
  commands_.remove_if([&command](const Command& each) { return &each == &command; });
}

Site* Crowd::Leader() {
  Site* leader = nullptr;
  for (Site& site : deployment_.sites()) {
    if (RoleOf(site) != Role::kPrimary) continue;
    const Reign reign = site.view().settings.followed;
    if (leader == nullptr || !leader->view().settings.followed.Supersedes(reign)) leader = &site;
  }
  return leader;
}

Crowd::Verb Crowd::DrawVerb() {
  sim::Rng& rng = deployment_.rng();
  Site& one = Leader() != nullptr && rng.Chance(0.8) ? *Leader() : rng.Pick(deployment_.sites());
  Site* other = &one;
  while (other == &one) {
    other = &rng.Pick(deployment_.sites());
  }
  const uint64_t draw = rng.Below(10);
  if (draw < 4) return Switchover(one, *other);
  if (draw < 8) return Rejoin(*other, one, rng.Chance(0.5));
  const bool force = rng.Chance(0.6);
  return Promote(*other, force, rng.Chance(0.3));
}

void Crowd::Disturb(Site& site) {
  const LogId log = deployment_.rng().Pick(deployment_.logs());
  Node* owner = site.Owner(log);
  if (owner == nullptr) return;
  if (deployment_.rng().Chance(0.5)) {
    std::ignore = deployment_.Attempt(site.CallOwner(log, CheckpointLog{log}));
    return;
  }
  owner->machine.Crash();
  site.BootStopped();
}

void Crowd::Bustle() {
  sim::Rng& rng = deployment_.rng();
  for (Site& site : deployment_.sites()) {
    site.etcd().lost_reply_chance = rng.OneOf({0.0, 0.0, 0.03});
    site.etcd().late_commit_chance = rng.OneOf({0.0, 0.0, 0.03});
  }
  for (size_t acts = rng.Between(4, 14); acts > 0; --acts) {
    commands_.remove_if([](const Command& command) { return command.ended(); });
    const uint64_t draw = rng.Below(commands_.empty() ? 7 : 12);
    if (draw < 3) {
      Begin(DrawVerb(), rng.Between(1, kMostSteps));
    } else if (draw < 4) {
      commands_.emplace_back(DrawVerb(), Command::kNeverSuspended);
    } else if (draw < 6) {
      std::ignore = Run(DrawVerb());
    } else if (draw < 7) {
      deployment_.world().fabric().Heal();
      if (rng.Chance(0.5)) deployment_.world().fabric().Cut("primary", "dr");
    } else {
      Command& command = *std::next(commands_.begin(), rng.Below(commands_.size()));
      draw < 8 ? Kill(command) : command.Resume(rng.Between(1, kMostSteps));
    }
    if (rng.Chance(0.3)) Disturb(rng.Pick(deployment_.sites()));
    deployment_.RunFor(rng.OneOf<Duration>({0ms, 10ms, 200ms, 2s, 12s}));
  }
}

void Crowd::PromoteAnyway(Site& site) {
  const bool consistent = site.view().settings.role.cut_ms() != 0;
  std::ignore = Run(Promote(site, /*force=*/true, consistent, /*unfenced=*/true));
}

// Does what the runbook says. Yields whether every other cluster then follows the leader.
bool Crowd::Mend() {
  for (Site& from : deployment_.sites()) {
    for (Site& to : deployment_.sites()) {
      if (Leader() == nullptr && &from != &to) std::ignore = Run(Switchover(from, to));
    }
  }
  if (Leader() == nullptr) {
    Site& site = deployment_.rng().Pick(deployment_.sites());
    PromoteAnyway(site);
    return false;
  }
  Site& leader = *Leader();
  bool all = true;
  for (Site& site : deployment_.sites()) {
    if (&site == &leader || Run(Rejoin(site, leader, false)).ok()) continue;
    if (Run(Rejoin(site, leader, true)).ok()) continue;
    all = false;
    // It may be empty, or know of a later promotion.
    std::ignore = Run([&](Command& command) {
      return Discard(AddPeer(command.Open(leader), leader.PeerFor(site.name()), /*force=*/true));
    });
    if (site.view().settings.followed.Supersedes(leader.view().settings.followed)) {
      PromoteAnyway(site);
    }
  }
  return all && RoleOf(leader) == Role::kPrimary;
}

void Crowd::Finish() {
  deployment_.world().fabric().Heal();
  for (Site& site : deployment_.sites()) {
    site.etcd().lost_reply_chance = site.etcd().late_commit_chance = 0;
  }
  for (Command& command : commands_) {
    std::ignore = Resume(command);
  }
  deployment_.RunFor(2s);
  for (int round = 0; !Mend(); ++round) {
    if (round == 20)
      throw Violation("no progress: the roles cannot be mended\n" + deployment_.Describe());
    deployment_.RunFor(2s);
  }
  Site& leader = *Leader();
  const size_t before = acknowledged_.size();
  deployment_.Await("a write", [&] { return acknowledged_.size() > before; });
  writers_.Cancel();
  deployment_.RunFor(1s);

  Verdict& verdict = deployment_.verdict();
  const std::set<Bytes> keys = KeysOf(leader);
  for (const Bytes& key : first_) {
    verdict.Require(keys.contains(key), "{} lacks {}, which every cluster held", leader.name(),
                    key);
  }
  for (const Bytes& key : acknowledged_) {
    verdict.Require(keys.contains(key) || (promoted_ && exported_.contains(key)),
                    "{} lacks acknowledged write {}, which {} exported", leader.name(), key,
                    exported_.contains(key) ? "had no cause to be" : "was not");
  }
  verdict.ThrowIfBroken();
  const auto never_expires = [&](const Bytes& key) {
    return IsReceipt(key) || std::ranges::any_of(deployment_.sites(), [&](const Site& site) {
             return key.starts_with(site.name() + "-");
           });
  };
  for (Site& site : deployment_.sites()) {
    deployment_.Await(site.name() + "'s catching up", [&] {
      // An expired key may be swept meanwhile.
      const std::set<Bytes> now = KeysOf(leader);
      const auto is_kept = [&](const Bytes& key) {
        return now.contains(key) || !never_expires(key);
      };
      return std::ranges::includes(keys, now) && std::ranges::all_of(keys, is_kept) &&
             KeysOf(site) == now;
    });
    if (&site == &leader) continue;
    deployment_.Await("true watermarks for " + site.name(),
                      [&] { return !excuses_.contains(site.name()); });
  }
}

}  // namespace harbor::simulate
