// A seed comes from a whole copy, ends with all of its rows, and keeps what its source knew.

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "log/state/rows.h"
#include "node/host/comparison.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

// Three sites, of which none ships yet. A seed takes many pieces.
Plan Unconnected(Filter filter_of_far = {}) {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.sites[0].ships_to.clear();
  plan.sites[2].filter = std::move(filter_of_far);
  plan.options.mirror.window_bytes = 2 * kKiB;
  plan.options.open_log.retention = 1h;
  return plan;
}

bool IsLaterPiece(const Message& message, std::string_view to) {
  return message.method == SeedRows::kMethod && message.to.site == to &&
         !Unpack<SeedRows>(message.request).from_row.empty();
}

class SeedWholeness : public testing::Test {
 protected:
  explicit SeedWholeness(Plan plan = Unconnected()) : scenario_(std::move(plan)) {
    scenario_.Write(100);
    AwaitTrimmed(scenario_, primary_);
  }

  void Connect(Site& source, Site& sink) {
    user_.Complete("peer add", [&] { return user_.AddPeer(source, source.PeerFor(sink.name())); });
  }

  void AwaitSeedsStart(Site& site) {
    scenario_.Await("the seed's start", [&] { return scenario_.Status(site).seeding; });
  }

  void ExpectSameAsPrimary(Site& site) {
    const Position last = scenario_.Write();
    scenario_.Await("the last write", [&] { return scenario_.Status(site).last >= last; });
    EXPECT_GE(scenario_.ReadAll(site), last);
    EXPECT_TRUE(scenario_.Attempt(user_.Verify(primary_, site)).ok());
  }

  Scenario scenario_;
  Operator user_{scenario_};
  Site& primary_ = scenario_.primary();
  Site& dr_ = scenario_.dr();
  Site& far_ = scenario_.site("far");
};

TEST_F(SeedWholeness, ARelayWhoseOwnSeedBeginsDuringAProbeSeedsNobody) {
  Connect(dr_, far_);
  bool probed = false;
  scenario_.intercept = [&](const Message& message) {
    const bool is_answer = message.method == Probe::kMethod && message.from.site == "far";
    if (is_answer && !std::exchange(probed, true)) return Fate{.delay = 1500ms};
    return Fate{.lost = IsLaterPiece(message, "dr")};
  };
  ASSERT_TRUE(scenario_.RunUntil([&] { return probed; }, 5s));
  Connect(primary_, dr_);
  AwaitSeedsStart(dr_);
  scenario_.RunFor(5s);
  EXPECT_EQ(scenario_.Status(far_).last, 0);
  scenario_.intercept = nullptr;
  ExpectSameAsPrimary(far_);
}

TEST_F(SeedWholeness, RowsThatTheSinkLosesAreSentAgain) {
  size_t pieces = 0;
  dr_.tamper_with_seed = [&pieces](Rows& rows) {
    if (++pieces == 3) rows.clear();
  };
  Connect(primary_, dr_);
  ExpectSameAsPrimary(dr_);
  EXPECT_GT(pieces, 3);
}

TEST_F(SeedWholeness, ItShowsClientsNeitherAPositionNorEntries) {
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = IsLaterPiece(message, "dr")};
  };
  Connect(primary_, dr_);
  AwaitSeedsStart(dr_);
  EXPECT_TRUE(scenario_.TryOnce(dr_, Clients::Request::kConfirmLast).Is(Fault::kUnavailable));
  EXPECT_TRUE(scenario_.TryOnce(dr_, Clients::Request::kReadLog).Is(Fault::kUnavailable));
}

TEST_F(SeedWholeness, OneWhoseSourceIsLostIsFinishedByAnother) {
  Connect(primary_, dr_);
  ExpectSameAsPrimary(dr_);
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = message.from.site == "dr" && IsLaterPiece(message, "far")};
  };
  Connect(dr_, far_);
  AwaitSeedsStart(far_);
  Connect(primary_, far_);
  ExpectSameAsPrimary(far_);
}

TEST_F(SeedWholeness, ItCarriesTheTermsFromBeforeIt) {
  primary_.Boot(scenario_.Owner(primary_));
  scenario_.Write();
  AwaitTrimmed(scenario_, primary_);
  Connect(primary_, dr_);
  ExpectSameAsPrimary(dr_);
  const History source = scenario_.Attempt(primary_.CallOwner(kLog, DescribeLog{kLog}))->history;
  const History copy = scenario_.Attempt(dr_.CallOwner(kLog, DescribeLog{kLog}))->history;
  ASSERT_GT(source.terms.size(), 1);
  EXPECT_EQ(CommonPrefix(source, 50, copy, scenario_.Status(dr_).last), 50);
}

class QuickSeed : public SeedWholeness {
 protected:
  static Plan FewPiecesAndManyBatches() {
    Plan plan = Unconnected();
    plan.every_value_bytes = 100;
    plan.options.mirror.window_bytes = 8 * kKiB;
    plan.options.mirror.batch_bytes = 1;
    return plan;
  }

  QuickSeed() : SeedWholeness(FewPiecesAndManyBatches()) {}
};

TEST_F(QuickSeed, IsNotComparedThoughItBeganAfterTheRequest) {
  Scope verify;
  const auto pinned = Start(verify, dr_.CallOwner(kLog, PinState{kLog, 0, 1}));
  scenario_.intercept = [first = true](const Message& message) mutable {
    return Fate{.lost = IsOfBatch(message) && !std::exchange(first, false)};
  };
  scenario_.clients().Start(10ms);
  Connect(primary_, dr_);
  EXPECT_TRUE(scenario_.Attempt(pinned.Get()).Is(Fault::kRefused));
}

class FilteredSeed : public SeedWholeness {
 protected:
  FilteredSeed() : SeedWholeness(Unconnected({{"b"}})) {}
};

TEST_F(FilteredSeed, NamesNoOtherKey) {
  size_t pieces = 0;
  scenario_.intercept = [&pieces](const Message& message) {
    if (message.method != SeedRows::kMethod) return Fate{};
    ++pieces;
    EXPECT_EQ(Unpack<SeedRows>(message.request).next_row.find("a#"), Bytes::npos);
    return Fate{};
  };
  Connect(primary_, far_);
  ExpectSameAsPrimary(far_);
  EXPECT_GT(pieces, 3);
}

TEST_F(FilteredSeed, ItNeverFillsAFullCopyThatWasEmptied) {
  Connect(primary_, dr_);
  Connect(primary_, far_);
  ExpectSameAsPrimary(dr_);
  ExpectSameAsPrimary(far_);
  Connect(far_, dr_);
  scenario_.intercept = [](const Message& message) {
    return Fate{.lost = message.method == SeedRows::kMethod && message.from.site == "primary"};
  };
  user_.Complete("rejoin", [&] { return user_.Rejoin(dr_, primary_, true); });
  scenario_.RunFor(5s);
  EXPECT_EQ(scenario_.Status(dr_).last, 0);
  scenario_.intercept = nullptr;
  ExpectSameAsPrimary(dr_);
}

TEST_F(FilteredSeed, FailsVerifyWhereMoreKeysAreWanted) {
  Connect(primary_, far_);
  ExpectSameAsPrimary(far_);
  primary_.ChangeSettings([](Settings& settings) { settings.peers[0].filter = {}; });
  scenario_.RunFor(1s);
  EXPECT_TRUE(scenario_.Attempt(user_.Verify(primary_, far_)).Is(Fault::kRefused));
  EXPECT_EQ(scenario_.Status(primary_).peers["far"].obstacle, Obstacle::kTooNarrow);
}

TEST_F(FilteredSeed, ACopyOfItKnowsWhatItLacksAfterItsPromotion) {
  Connect(primary_, far_);
  ExpectSameAsPrimary(far_);
  scenario_.world().fabric().Cut("primary", "far");
  user_.SetFarApart();
  user_.Complete("promote", [&] { return user_.Promote(far_, false); });
  scenario_.intercept = [](const Message& message) { return Fate{.lost = IsOfBatch(message)}; };
  scenario_.RunFor(2s);
  Peer all = far_.PeerFor("dr");
  user_.Complete("peer add", [&] { return user_.AddPeer(far_, all); });
  const auto copy = [&] { return scenario_.Attempt(dr_.CallOwner(kLog, DescribeLog{kLog})); };
  scenario_.Await("the seed's start", [&] { return scenario_.Status(dr_).last > 0; });
  const std::optional<Widening> widening = copy()->widening;
  ASSERT_TRUE(widening.has_value());
  EXPECT_EQ(widening.value_or(Widening{}).before, far_.plan().filter);
}

}  // namespace
}  // namespace harbor::simulate
