#include "cluster/members/records/role_transition.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <sstream>

namespace harbor {
namespace {

namespace events = role_events;

constexpr ClusterId kOwn{1};
const Reign kEarlier{ClusterId{7}, 2, 20};
const Reign kKnown{ClusterId{7}, 3, 30};
const Reign kLater{ClusterId{7}, 4, 40};
const Reign kReserved{ClusterId{7}, 5, 50};
const Reign kForeign{ClusterId{8}, 9, 90};

Settings In(RoleState::State state) {
  Settings settings{.id = kOwn, .name = "own", .role = RoleState(std::move(state)), .era = 3};
  settings.followed = kKnown;
  if (settings.role.Is<roles::Restoring>()) settings.followed.founder = kOwn;
  if (!settings.role.Is<roles::Founding>()) return settings;
  settings.era = 1;
  settings.followed = {};
  return settings;
}

std::vector<Settings> EveryState() {
  return {In(roles::Standby{}),     In(roles::Primary{}),  In(roles::Founding{{"dr"}}),
          In(roles::Pausing{"dr"}), In(roles::Deposed{}),  In(roles::Rebuilt{"dr"}),
          In(roles::Promoting{}),   In(roles::Cutting{5}), In(roles::GoingBack{5}),
          In(roles::Restoring{9})};
}

struct Row {
  RoleEvent event;
  // The state after it, from each of EveryState. "=" is the same state, and "-" a refusal.
  std::string outcomes;
};

// clang-format off
const std::vector<Row> kTable = {
  //                                 standby   primary founding pausing    deposed    rebuilt    promoting  cutting    going-back restoring
  {events::Create{{"dr"}},          "=         =       =        =          =          =          =          =          =          ="},
  {events::Vouch{"dr"},             "=         =       primary  =          =          =          =          =          =          ="},
  {events::Vouch{"far"},            "=         =       =        =          =          =          =          =          =          ="},
  {events::Replace{"dr", kForeign}, "=         =       standby  =          =          =          =          =          =          ="},
  {events::Hear{kLater, "dr"},      "=         deposed =        deposed    =          =          =          =          =          ="},
  {events::Hear{kKnown, "dr"},      "=         =       =        =          =          =          =          =          =          ="},
  {events::Hear{kEarlier, "dr"},    "=         =       =        =          =          =          =          =          =          ="},
  {events::Hear{kForeign, "dr"},    "=         =       =        =          =          =          =          =          =          ="},
  {events::Join{kLater, "dr"},      "=         =       =        =          =          =          =          =          =          ="},
  {events::Contest{kKnown},         "=         deposed =        =          =          =          =          =          =          ="},
  {events::Contest{kEarlier},       "=         =       =        =          =          =          =          =          =          ="},
  {events::Close{true},             "promoting -       -        =          =          =          =          =          =          -"},
  {events::Close{false},            "promoting -       -        =          =          =          =          deposed    =          -"},
  {events::Reopen{},                "-         -       -        -          -          -          standby    -          -          -"},
  {events::ChooseCut{6},            "-         -       -        cutting    cutting    cutting    cutting    =          =          -"},
  {events::GoBack{},                "-         -       -        going-back going-back going-back going-back going-back =          -"},
  {events::Crown{kLater},           "primary   =       -        primary    primary    primary    primary    -          primary    -"},
  {events::Insist{},                "-         =       primary  -          -          -          -          -          -          -"},
  {events::Pause{"dr", kReserved},  "-         pausing -        =          -          -          -          -          -          -"},
  {events::Pause{"far", kReserved}, "-         pausing -        -          -          -          -          -          -          -"},
  {events::Resume{},                "-         =       -        primary    -          -          -          -          -          -"},
  {events::StepDown{kLater, "dr"},  "-         -       -        standby    standby    standby    standby    standby    standby    -"},
  {events::Yield{kLater, "dr"},     "deposed   deposed -        deposed    =          =          deposed    deposed    =          -"},
  {events::Yield{kEarlier, "dr"},   "-         -       -        -          -          -          -          -          -          -"},
  {events::Rejoin{},                "-         -       -        -          -          -          -          -          standby    -"},
  {events::Recover{},               "=         =       =        deposed    =          =          =          =          =          ="},
  {events::Restore{9, kKnown},      "-         -       -        -          -          -          -          -          -          ="},
  {events::Restore{8, kKnown},      "-         -       -        -          -          -          -          -          -          -"},
  {events::Restored{9, kLater},     "-         -       -        -          -          -          -          -          -          primary"},
  {events::Restored{8, kLater},     "-         -       -        -          -          -          -          -          -          -"},
};
// clang-format on

Result<Settings> TryTransition(const Settings& before, const RoleEvent& event) {
  try {
    return Transition(before, event);
  } catch (const Error& error) {
    return error;
  }
}

std::string OutcomeOf(const Settings& before, const RoleEvent& event) {
  auto after = TryTransition(before, event);
  if (!after.ok()) return after.Is(Fault::kRefused) ? "-" : after.error().what();
  return std::string(after->role.name() == before.role.name() ? "=" : after->role.name());
}

TEST(RoleTransition, FollowsTheTable) {
  ASSERT_EQ(EveryState().size(), std::variant_size_v<RoleState::State> - 1);  // Not Branch.
  std::set<size_t> kinds;
  for (size_t row = 0; row < kTable.size(); ++row) {
    kinds.insert(kTable[row].event.index());
    std::istringstream outcomes(kTable[row].outcomes);
    for (const Settings& before : EveryState()) {
      std::string expected;
      outcomes >> expected;
      EXPECT_EQ(OutcomeOf(before, kTable[row].event), expected)
          << "row " << row << ", from " << before.role.name();
    }
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<RoleEvent>);
}

// Transition checks its invariants at each step.
TEST(RoleTransition, AnyWalkKeepsWhatAReignMustOutrankAndIsStoredWhole) {
  std::mt19937 random(1);
  std::set<std::string_view> reached;
  for (const Settings& start : EveryState()) {
    Settings settings = start;
    for (int step = 0; step < 2000; ++step) {
      const Settings before = settings;
      auto after = TryTransition(before, kTable[random() % kTable.size()].event);
      if (!after.ok()) continue;
      settings = Unpack<Settings>(Pack(*after));
      ASSERT_EQ(Pack(settings), Pack(*after));
      ASSERT_TRUE(settings.IsFrozen() || settings.role.reserved().empty());
      if (settings.era > before.era && !before.followed.IsForeignTo(settings.followed)) {
        ASSERT_TRUE(settings.followed.Supersedes(before.followed));
      }
      reached.insert(settings.role.name());
    }
  }
  EXPECT_GE(reached.size(), 7);
}

// So a copy that has a history of its own, as for a drill, can depose nobody.
TEST(RoleTransition, NewsOfAnotherHistoryChangesNothing) {
  std::vector<Settings> states = EveryState();
  states.push_back({.id = kOwn, .role = Role::kPrimary, .era = 1});
  for (const Settings& settings : states) {
    EXPECT_FALSE(Changes(settings, events::Hear{kForeign, "drill"})) << settings.role.name();
    EXPECT_FALSE(Changes(settings, events::Join{kForeign, "drill"})) << settings.role.name();
  }
}

TEST(RoleTransition, ARestoreFoundsAHistoryInANewStandbyWithNoPeer) {
  Settings settings{.id = kOwn, .peers = {{"dr"}}};
  EXPECT_EQ(OutcomeOf(settings, events::Restore{9, kKnown}), "-");
  settings.peers.clear();
  settings = Transition(settings, events::Restore{9, kKnown});
  EXPECT_TRUE(settings.TakesEntries());
  EXPECT_FALSE(Changes(settings, events::Join{kLater, "dr"}));
  settings = Transition(settings, events::Restored{9, kLater});
  EXPECT_TRUE(settings.TakesWrites() && settings.followed.IsForeignTo(kKnown));
}

TEST(RoleTransition, ANewPrimaryAwaitsEveryPeer) {
  const Settings initial{.id = kOwn, .role = Role::kPrimary};
  EXPECT_TRUE(Transition(initial, events::Create{}).TakesWrites());
  Settings settings = Transition(initial, events::Create{{"dr", "far"}});
  EXPECT_EQ(settings.era, 1);
  settings = Transition(settings, events::Vouch{"dr"});
  EXPECT_FALSE(settings.TakesWrites());
  EXPECT_TRUE(Transition(settings, events::Replace{"far", kKnown}).TakesEntries());
  settings = Transition(settings, events::Vouch{"far"});
  EXPECT_TRUE(settings.TakesWrites());
  settings = Transition(settings, events::Replace{"late", kKnown});
  ASSERT_TRUE(settings.role.Is<roles::Rebuilt>());
  EXPECT_EQ(settings.role.As<roles::Rebuilt>()->holder, "late");
}

TEST(RoleTransition, APromotionOutranksTheReignThatAnHeirMayHaveBegun) {
  Settings settings = Transition(In(roles::Primary{}), events::Pause{"dr", kReserved});
  for (const RoleEvent& event : std::vector<RoleEvent>{events::Recover{}, events::Close{true},
                                                       events::ChooseCut{6}, events::GoBack{}}) {
    settings = Transition(settings, event);
  }
  EXPECT_EQ(settings.role.cut_ms(), 6);
  settings = Transition(settings, events::Crown{kLater});
  EXPECT_TRUE(settings.followed.Supersedes(kReserved));
  EXPECT_EQ(settings.era, settings.followed.era);
  EXPECT_EQ(settings.leader, "own");
}

TEST(RoleTransition, ACutThatIsGivenUpIsForgottenButGoingBackIsNot) {
  for (const RoleEvent& event : std::vector<RoleEvent>{events::Close{}, events::Yield{kLater}}) {
    const Settings settings = Transition(In(roles::GoingBack{5}), event);
    EXPECT_TRUE(settings.role.Is<roles::GoingBack>());
    EXPECT_EQ(settings.role.cut_ms(), 0);
  }
}

TEST(RoleTransition, TheLeadersNameBelongsToTheReignThatIsFollowed) {
  Settings settings = Transition(In(roles::Primary{}), events::Hear{kLater, ""});
  settings = Transition(settings, events::Hear{kKnown, "own"});
  EXPECT_EQ(settings.leader, "");
  settings = Transition(settings, events::Hear{kLater, "dr"});
  EXPECT_FALSE(Changes(settings, events::Hear{kLater, ""}));
  EXPECT_EQ(settings.leader, "dr");
  EXPECT_EQ(Transition(settings, events::Hear{kReserved, ""}).leader, "");
}

TEST(Renouncing, IsStoredSinceAPeerMayHaveFollowed) {
  const events::Yield yield{kEarlier, "primary", /*is_ignored=*/true};
  Settings receiver = In(roles::Primary{});
  receiver.leader = receiver.name;
  receiver.peers = {{.name = "primary"}, {.name = "follower"}};
  EXPECT_EQ(Transition(receiver, yield).followed, kEarlier);
  EXPECT_TRUE(Transition(receiver, yield).HasRenounced(receiver.followed));
}

}  // namespace
}  // namespace harbor
