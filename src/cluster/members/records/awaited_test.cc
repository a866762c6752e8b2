#include "cluster/members/records/awaited.h"

#include <gtest/gtest.h>

#include "cluster/members/records/role_transition.h"

namespace harbor {
namespace {

constexpr ClusterId kFounder{1};

class WordOfAPrimary : public testing::Test {
 protected:
  WordOfAPrimary() { SetPaused(false); }

  void SetPaused(bool paused) {
    ChangeSettings(own, [paused](Settings& settings) { settings.peers[1].paused = paused; });
  }

  void Take(const RoleEvent& event) {
    ChangeSettings(own, [&](Settings& settings) { settings = Transition(settings, event); });
  }

  void HandOverToB() {
    const Reign reign{kFounder, 2, Reign::kOrderedStamp};
    Take(role_events::Pause{"b", reign});
    Take(role_events::StepDown{reign, "b"});
  }

  std::optional<Ruling> Since(std::string_view peer, ClusterId id = {}) const {
    return own.awaited->Find(peer, id)->since;
  }

  Settings own{.version = 1,
               .id = kFounder,
               .name = "a",
               .role = Role::kPrimary,
               .era = 1,
               .peers = {{.name = "b"}, {.name = "c"}},
               .level = FormatLevel::kSafeguards};
};

TEST_F(WordOfAPrimary, TellsSinceWhenEachPeerIsAwaited) {
  EXPECT_EQ(Since("c")->version, 0);
  SetPaused(true);
  const Ruling pause = own.awaited->ruled;
  EXPECT_EQ(Since("c"), std::nullopt);
  SetPaused(false);
  EXPECT_TRUE(Since("c")->IsAfter(pause));
  EXPECT_EQ(Since("b")->version, 0);
}

TEST_F(WordOfAPrimary, StaysAsItIsThroughOtherChanges) {
  SetPaused(true);
  const Bytes word = Pack(own.awaited);
  ChangeSettings(own, [](Settings& settings) { settings.peers[0].bytes_per_second = 1; });
  Take(role_events::Pause{"b", {kFounder, 2}});
  Take(role_events::Resume{});
  EXPECT_EQ(Pack(own.awaited), word);
}

TEST_F(WordOfAPrimary, TakesAnotherClusterOfTheSameNameForANewPeer) {
  ChangeSettings(own, [](Settings& settings) { settings.peers[1].id = ClusterId{3}; });
  EXPECT_EQ(Since("c", ClusterId{3})->version, 0);
  ChangeSettings(own, [](Settings& settings) { settings.peers[1].id = ClusterId{5}; });
  EXPECT_EQ(Since("c", ClusterId{5}), own.awaited->ruled);
  EXPECT_EQ(own.awaited->Find("c", ClusterId{3}), nullptr);
}

TEST_F(WordOfAPrimary, HasNoPauseFromBeforeItsReign) {
  SetPaused(true);
  HandOverToB();
  EXPECT_TRUE(Awaits(own, "c"));
  SetPaused(true);
  Take(role_events::Close{});
  Take(role_events::Reopen{});
  EXPECT_FALSE(Awaits(own, "c")) << "a promotion that is refused changes nothing";
  Take(role_events::Crown{{kFounder, 3}});
  EXPECT_EQ(Since("c"), own.awaited->ruled);
  EXPECT_EQ(Since("b")->version, 0) << "the last primary has all that it confirmed";
}

TEST_F(WordOfAPrimary, VouchesForNoPeerFromBelowTheFloor) {
  SetPaused(true);
  own.awaited.reset();
  own.level = FormatLevel::kCollections;
  ChangeSettings(own, [](Settings& settings) { settings.level = FormatLevel::kSafeguards; });
  EXPECT_EQ(Since("b"), own.awaited->ruled) << "it may still be catching up";
  EXPECT_EQ(Since("c"), std::nullopt);
}

}  // namespace
}  // namespace harbor
