#include "testkit/simulator/ledger.h"

#include <gtest/gtest.h>

namespace harbor::simulate {
namespace {

// Entry 2 is a write that nobody was told of, and the rest of the five are heartbeats.
class DoubtedHeartbeats : public testing::Test {
 protected:
  DoubtedHeartbeats() {
    for (Position position = 1; position <= 5; ++position) {
      See(position, 10 * static_cast<WallMs>(position), position == 2);
    }
  }

  // Gives whether the ledger accepts all that it has seen.
  bool See(Position position, WallMs time_ms, bool writes = false) {
    Bytes effects;
    if (writes) AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "a", .value = "1"});
    harbor::Run run{position, position, time_ms, time_ms};
    AppendEntry(run.entries, time_ms, effects);
    ledger_.SawRun(run);
    return !verdict_.broken();
  }

  Verdict verdict_;
  Ledger ledger_{verdict_, "log", {}, std::make_shared<Timeline>()};
};

TEST_F(DoubtedHeartbeats, NoneMayBeReplacedUnlessDoubted) { EXPECT_FALSE(See(5, 99)); }

TEST_F(DoubtedHeartbeats, MayBeReplacedOnce) {
  ledger_.DoubtLastHeartbeats();
  EXPECT_TRUE(See(4, 99, true));
  EXPECT_EQ(ledger_.timeline()->At(3).time_ms, 30);
  EXPECT_TRUE(See(5, 100));
  EXPECT_FALSE(See(5, 101));
}

TEST_F(DoubtedHeartbeats, MayAllBeKept) {
  ledger_.DoubtLastHeartbeats();
  EXPECT_TRUE(See(6, 99));
  EXPECT_EQ(ledger_.timeline()->last(), 6);
  EXPECT_FALSE(See(5, 51));
}

TEST_F(DoubtedHeartbeats, DoNotIncludeAWrite) {
  ledger_.DoubtLastHeartbeats();
  EXPECT_FALSE(See(2, 99));
}

TEST_F(DoubtedHeartbeats, DoNotIncludeOneThatAReplyCovered) {
  ledger_.Promise(4);
  ledger_.DoubtLastHeartbeats();
  EXPECT_FALSE(See(4, 99));
}

}  // namespace
}  // namespace harbor::simulate
