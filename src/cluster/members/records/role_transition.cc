#include "cluster/members/records/role_transition.h"

#include <algorithm>

#include "cluster/members/records/pact_rules.h"

namespace harbor {
namespace {

namespace events = role_events;
using roles::Cutting;
using roles::Deposed;
using roles::Founding;
using roles::GoingBack;
using roles::Pausing;
using roles::Primary;
using roles::Promoting;
using roles::Rebuilt;
using roles::Restoring;
using roles::Standby;

constexpr size_t kMostRenounced = 64;

template <class... States>
bool IsIn(const Settings& settings) {
  return (settings.role.Is<States>() || ...);
}

// Frozen, with logs.
bool IsStopped(const Settings& settings) {
  return settings.IsFrozen() && !IsIn<Founding>(settings);
}

void Require(bool allowed, const Settings& settings, std::string_view action) {
  if (allowed) return;
  Fail(Fault::kRefused, "{} cannot {} in the state '{}'; see `harbor status`", settings.name,
       action, settings.role.name());
}

void Enter(Settings& settings, RoleState::State state) {
  const bool thaws =
      std::holds_alternative<Standby>(state) || std::holds_alternative<Primary>(state);
  settings.role = RoleState(std::move(state), thaws ? Reign{} : settings.role.reserved());
}

void Follow(Settings& settings, const Reign& reign, const std::string& leader) {
  if (reign != settings.followed || settings.leader.empty()) settings.leader = leader;
  settings.followed = reign;
}

void GiveUpCut(Settings& settings) {
  if (IsIn<Cutting>(settings)) Enter(settings, Deposed{});
  if (IsIn<GoingBack>(settings)) Enter(settings, GoingBack{});
}

void Await(Settings& settings, std::vector<std::string> peers) {
  if (peers.empty()) return Enter(settings, Primary{});
  Enter(settings, Founding{std::move(peers)});
}

void Apply(Settings& settings, const events::Create& event) {
  if (!settings.TakesWrites() || settings.era != 0) return;
  settings.era = 1;
  Await(settings, event.peers);
}

void Apply(Settings& settings, const events::Vouch& event) {
  const auto* founding = settings.role.As<Founding>();
  if (founding == nullptr) return;
  std::vector<std::string> awaited = founding->awaited;
  std::erase(awaited, event.peer);
  Await(settings, std::move(awaited));
}

void Apply(Settings& settings, const events::Replace& event) {
  if (!settings.LeadsFirstEra() || !event.reign.IsForeignTo({settings.id})) return;
  // A primary may have taken writes, which only an operator may drop.
  IsIn<Founding>(settings) ? Enter(settings, Standby{}) : Enter(settings, Rebuilt{event.holder});
  Follow(settings, event.reign, "");
}

void Apply(Settings& settings, const events::Hear& event) {
  // A cluster that follows nothing yet is in its own first era, or in none.
  const ClusterId founder = settings.LeadsFirstEra() ? settings.id : event.reign.founder;
  const Reign known = settings.followed.empty() ? Reign{founder, settings.era} : settings.followed;
  if (IsIn<Founding>(settings) || event.reign.empty() || settings.HasRenounced(event.reign)) return;
  if (event.reign.Supersedes(known)) {
    if (IsIn<Primary, Pausing>(settings)) Enter(settings, Deposed{});
    Follow(settings, event.reign, event.leader);
  } else if (event.reign == settings.followed && !settings.TakesWrites()) {
    Follow(settings, event.reign, event.leader);
  }
}

void Apply(Settings& settings, const events::Join& event) {
  const Reign& followed = settings.followed;
  if (!settings.TakesEntries() || event.reign.empty() || settings.HasRenounced(event.reign)) return;
  if (event.reign.IsForeignTo(followed) || followed.Supersedes(event.reign)) return;
  Follow(settings, event.reign, event.leader);
}

void Apply(Settings& settings, const events::Contest& event) {
  const bool is_own = !event.reign.empty() && settings.followed == event.reign;
  if (is_own && IsIn<Primary>(settings)) settings.role = RoleState(Deposed{}, event.rival);
}

void Apply(Settings& settings, const events::Close& event) {
  Require(!IsIn<Primary, Founding, Restoring>(settings), settings, "be promoted");
  if (event.granted_pact ? Reaches(settings.ended_pact, *event.granted_pact)
                         : settings.witness && !event.may_be_unfenced) {
    Fail(Fault::kRefused, "the primary of {} has just changed its pact; run this again",
         settings.name);
  }
  if (event.failover) {
    const bool is_allowed = event.failover->mode == FailoverPolicy::Mode::kAutomatic &&
                            settings.witness && settings.witness->failover == *event.failover;
    Require(is_allowed && event.granted_pact && IsIn<Standby, Promoting>(settings), settings,
            "promote itself");
  }
  Promoting promoting;
  if (event.granted_pact && !event.keeps_cut) {
    promoting.by = event.failover ? Promoting::By::kFailover : Promoting::By::kOperator;
  }
  if (IsIn<Standby, Promoting>(settings)) Enter(settings, promoting);
  if (!event.keeps_cut) GiveUpCut(settings);
}

void Apply(Settings& settings, const events::Reopen& /*event*/) {
  Require(IsIn<Promoting>(settings), settings, "take entries again");
  Enter(settings, Standby{});
}

void Apply(Settings& settings, const events::ChooseCut& event) {
  Require(IsStopped(settings), settings, "choose a moment to go back to");
  if (IsIn<GoingBack>(settings)) return Enter(settings, GoingBack{event.cut_ms});
  Enter(settings, Cutting{event.cut_ms});
}

void Apply(Settings& settings, const events::GoBack& /*event*/) {
  Require(IsStopped(settings), settings, "drop entries");
  Enter(settings, GoingBack{settings.role.cut_ms()});
}

void BeginReign(Settings& settings, Reign reign) {
  reign = Outranking(settings.role.reserved(), reign);
  if (!reign.IsForeignTo(settings.followed)) reign = Outranking(settings.followed, reign);
  reign.era = std::max(reign.era, settings.era + 1);
  Enter(settings, Primary{});
  Follow(settings, reign, settings.name);
  settings.era = reign.era;
  settings.unseen.clear();
}

void Apply(Settings& settings, const events::Crown& event) {
  // The step may be sent again.
  if (settings.TakesWrites()) return;
  Require(!IsIn<Founding, Cutting, Restoring>(settings), settings, "become the primary");
  BeginReign(settings, event.reign);
}

void Apply(Settings& settings, const events::Insist& /*event*/) {
  Require(IsIn<Founding, Primary>(settings), settings, "begin a history");
  Enter(settings, Primary{});
}

void Apply(Settings& settings, const events::Pause& event) {
  const auto* pausing = settings.role.As<Pausing>();
  Require(pausing != nullptr ? pausing->heir == event.heir : settings.TakesWrites(), settings,
          "hand over to " + event.heir);
  settings.role = RoleState(Pausing{event.heir}, event.reign);
}

void Apply(Settings& settings, const events::Resume& /*event*/) {
  Require(IsIn<Primary, Pausing>(settings), settings, "take writes again");
  Enter(settings, Primary{});
}

void Apply(Settings& settings, const events::StepDown& event) {
  Require(IsStopped(settings), settings, "become a standby");
  Enter(settings, Standby{});
  const bool is_later = settings.followed.empty() || event.reign.Supersedes(settings.followed);
  if (is_later || event.reign == settings.followed) Follow(settings, event.reign, event.leader);
}

void Renounce(Settings& settings) {
  // Its own peers may have followed that reign, and would tell it of that again.
  std::vector<Reign>& all = settings.renounced ? *settings.renounced : settings.renounced.emplace();
  if (all.size() == kMostRenounced) all.erase(all.begin());
  all.push_back(settings.followed);
  settings.awaited.reset();
  settings.reign_starts.reset();
}

void Apply(Settings& settings, const events::Yield& event) {
  Require(!IsIn<Founding, Restoring>(settings), settings, "rejoin");
  if (settings.followed.Supersedes(event.reign)) {
    if (!event.is_ignored || settings.leader != settings.name) {
      Fail(Fault::kRefused, "{} has seen a later promotion than {}", settings.name, event.leader);
    }
    Renounce(settings);
  }
  GiveUpCut(settings);
  if (!IsIn<GoingBack, Rebuilt>(settings)) Enter(settings, Deposed{});
  Follow(settings, event.reign, event.leader);
}

void Apply(Settings& settings, const events::Rejoin& /*event*/) {
  Require(IsIn<GoingBack>(settings), settings, "become a standby");
  Enter(settings, Standby{});
}

void Apply(Settings& settings, const events::Recover& /*event*/) {
  if (IsIn<Pausing>(settings)) Enter(settings, Deposed{});
}

bool IsRestoring(const Settings& settings, uint64_t plan) {
  const auto* restoring = settings.role.As<Restoring>();
  return restoring != nullptr && restoring->plan == plan;
}

void Apply(Settings& settings, const events::Restore& event) {
  if (IsRestoring(settings, event.plan)) return;
  const bool is_new = settings.era == 0 && settings.followed.empty() && settings.peers.empty();
  Require(IsIn<Standby>(settings) && is_new, settings, "begin this restore");
  Enter(settings, Restoring{event.plan});
  Follow(settings, {settings.id, event.reign.era, event.reign.stamp}, "");
}

void Apply(Settings& settings, const events::Restored& event) {
  Require(IsRestoring(settings, event.plan), settings, "finish this restore");
  BeginReign(settings, {settings.id, event.reign.era, event.reign.stamp});
}

void CheckInvariants(const Settings& before, const RoleEvent& event, const Settings& after) {
  const auto* yield = std::get_if<events::Yield>(&event);
  const bool may_renounce = yield != nullptr && yield->is_ignored && before.leader == before.name;
  HARBOR_CHECK(may_renounce || !before.followed.Supersedes(after.followed));
  HARBOR_CHECK(after.era >= before.era);
  if (after.TakesWrites() && after.followed == before.followed) {
    HARBOR_CHECK((IsIn<Primary, Pausing, Founding>(before)));
  } else if (after.TakesWrites()) {
    HARBOR_CHECK(after.era > before.era && after.era > before.role.reserved().era);
  }
  HARBOR_CHECK(!before.TakesWrites() || !after.TakesEntries());
  HARBOR_CHECK(!IsIn<GoingBack>(before) || IsIn<GoingBack>(after) || !after.IsFrozen());
}

}  // namespace

Settings Transition(const Settings& before, const RoleEvent& event) {
  Settings after = before;
  std::visit([&after](const auto& one) { Apply(after, one); }, event);
  CheckInvariants(before, event, after);
  return after;
}

bool Changes(const Settings& settings, const RoleEvent& event) {
  return Pack(Transition(settings, event)) != Pack(settings);
}

Reign Outranking(const Reign& known, Reign reign) {
  reign.era = std::max(reign.era, known.era + 1);
  if (reign.stamp <= known.stamp) {
    reign.stamp =
        (known.stamp | Reign::kRandomStampMask) + 1 + (reign.stamp & Reign::kRandomStampMask);
  }
  return reign;
}

}  // namespace harbor
