#include "cli/operate/witness.h"

#include "cli/operate/awaited_guard.h"
#include "cli/operate/failover_guard.h"
#include "cli/operate/first_answer.h"
#include "cli/operate/recorded_change.h"
#include "cluster/members/records/levels.h"
#include "node/fencing/messages.h"

namespace harbor {
namespace {

// For a node to try the witness, and then the heir.
constexpr CallOptions kLeaveCall{.timeout = 10s};

void RequirePrimary(const Settings& settings) {
  if (settings.role.Is<roles::Primary>()) return;
  Fail(Fault::kRefused, "{} is not the primary; run this there, and its peers will hear of it",
       settings.name);
}

std::vector<std::string> PeersThatMayLead(Site& site) {
  std::vector<std::string> names;
  for (const Peer& peer : site.settings().peers) {
    if (!site.network().IsReceiver(peer.name)) names.push_back(peer.name);
  }
  return names;
}

FailoverPolicy PolicyAfter(FailoverPolicy policy, const WitnessChange& change) {
  policy.mode = change.mode.value_or(policy.mode);
  if (change.max_loss) {
    if (*change.max_loss < kLeastMaxLoss) {
      Fail(Fault::kInvalid,
           "--max-loss must be at least {}s, since it includes the time to notice a disaster and "
           "to fence the primary",
           kLeastMaxLoss / 1s);
    }
    policy.max_loss_ms = *change.max_loss / 1ms;
  }
  if (policy.mode != FailoverPolicy::Mode::kManual && policy.max_loss_ms == 0) {
    Fail(Fault::kInvalid, "say how much a failover may lose, as with --max-loss 30s");
  }
  return policy;
}

Task<> AwaitKnown(Site& site) {
  co_await SpreadWordFrom(site, {});
  co_await site.DescribeLogs();
}

Task<bool> HasStoredWitness(Site& site, std::string name) {
  const Peer* peer = site.settings().FindPeer(name);
  Gather<Word> answers;
  for (const Address& address : peer != nullptr ? peer->addresses : std::vector<Address>{}) {
    answers.Add(0, site.network().Call(PeerAt(name, address), SwapWord{},
                                       {.timeout = SwapWord::kPatience}));
  }
  while (auto answer = co_await answers.Next()) {
    const Word word = answer->result.ok() ? *answer->result : Word{};
    if (word && word->witness && site.settings().witness == *word->witness) co_return true;
  }
  co_return false;
}

}  // namespace

Task<> EndAnyPact(Site& site) {
  // A primary that has just started may have a pact that it has forgotten.
  if (!site.settings().witness) co_return;
  const auto left = co_await Try(FirstAnswer(site, LeavePact{}, kLeaveCall));
  if (!left.ok()) {
    Fail(Fault::kUnavailable,
         "{0} must first end its pact, and cannot: {1}. If both are gone for good, run `harbor "
         "witness remove --force` on {0}",
         site.name(), left.error().what());
  }
  co_await site.Refresh();
}

Task<> EndPactBefore(Site& site, std::function<void(Settings&)> change) {
  if (site.settings().version == 0) co_await site.Refresh();
  if (!site.settings().witness) co_return;
  co_await site.RefreshToChange();
  Settings after = site.settings();
  change(after);
  if (BreaksPact(site.settings(), after)) co_await EndAnyPact(site);
}

WitnessEntry WitnessAfter(Site& site, const WitnessChange& change) {
  const Settings& own = site.settings();
  RequirePrimary(own);
  RequireLevel(own, FormatLevel::kContinuity);
  WitnessEntry entry = own.witness.value_or(WitnessEntry{});
  if (!change.name.empty()) entry.name = change.name;
  if (!change.address.empty()) entry.address = change.address;
  entry.failover = PolicyAfter(entry.failover, change);
  if (entry.name == own.name || own.FindPeer(entry.name) != nullptr) {
    Fail(Fault::kInvalid, "{} is a cluster; give the witness another name", entry.name);
  }
  if (own.witness && change.heir.empty()) return entry;
  const std::vector<std::string> able = PeersThatMayLead(site);
  if (able.empty()) Fail(Fault::kRefused, "{} has no peer that may lead; add one first", own.name);
  entry.primary = own.name;
  entry.heir = change.heir.empty() && able.size() == 1 ? able.front() : change.heir;
  if (std::ranges::count(able, entry.heir) == 0) {
    Fail(Fault::kInvalid, "choose the standby that is to take over, with --heir {}",
         fmt::join(able, " or --heir "));
  }
  return entry;
}

Task<std::vector<std::string>> SetWitness(Site& site, WitnessChange change) {
  co_await site.RefreshToChange();
  const WitnessEntry entry = WitnessAfter(site, change);
  if (site.settings().witness != entry) co_await EndAnyPact(site);
  const auto set = [&entry](Settings& settings) {
    RequirePrimary(settings);
    settings.witness = entry;
  };
  const ChangeWords words{"the witness",
                          "Run this again to finish, or `harbor witness remove` to undo it"};
  co_await RecordAndAwait(site, words, set, [&](const Settings&) { return AwaitKnown(site); });
  std::vector<std::string> unaware;
  for (const std::string& name : PeersThatMayLead(site)) {
    if (!co_await HasStoredWitness(site, name)) unaware.push_back(name);
  }
  co_return unaware;
}

Task<bool> RemoveWitness(Site& site, bool force) {
  co_await site.RefreshToChange();
  RequirePrimary(site.settings());
  if (!site.settings().witness) Fail(Fault::kNotFound, "{} has no witness", site.name());
  if (!force) co_await EndAnyPact(site);
  const bool breaks_pact = force && !(co_await Try(EndAnyPact(site))).ok();
  const auto remove = [force, breaks_pact](Settings& settings) {
    RequirePrimary(settings);
    if (force) settings.alone.reset();
    if (breaks_pact) BreakPact(settings);
    settings.witness.reset();
  };
  const ChangeWords words{"the removal of the witness", "To undo it, run `harbor witness add`"};
  co_await RecordAndAwait(site, words, remove, [&](const Settings&) { return AwaitKnown(site); });
  co_return breaks_pact;
}

}  // namespace harbor
