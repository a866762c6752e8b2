// A cluster may call only in the name under which its authority is trusted.

#include <gtest/gtest.h>

#include "log/state/rows.h"
#include "mirror/loss/loss_notice.h"
#include "mirror/loss/recollection.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// "far" may lead, and repeats what the others send.
class PeerNames : public testing::Test {
 protected:
  PeerNames() {
    scenario_.intercept = [this](const Scenario::Message& message) {
      if (message.method == Batch::kMethod && message.to.site == "dr" && message.reply == nullptr) {
        batch_ = Unpack<Batch>(message.request);
      }
      return Scenario::Fate{};
    };
    scenario_.AwaitWatermark(scenario_.Write());
  }

  template <class Request>
  auto Send(const std::string& from, const Node& to, const Request& request) {
    sim::Machine& machine = scenario_.site(from).admin();
    return scenario_.Attempt(machine.network().Call(AnyoneAt(to.machine.address()), request));
  }

  template <class Request>
  testing::AssertionResult IsRefused(const Node& to, const Request& request) {
    return FailedWith(Send("far", to, request), Fault::kRefused, "certificate for the name");
  }

  Scenario scenario_{MakePlan(Topology::kFanOut, {1, 2})};
  Batch batch_;
};

TEST_F(PeerNames, NoPeerShipsUnderThePrimarysIdEvenThroughAnotherNode) {
  const Node& owner = scenario_.Owner(scenario_.dr());
  Batch batch = batch_;
  EXPECT_TRUE(IsRefused(owner, batch));
  EXPECT_TRUE(IsRefused(owner, SeedRows{.route = batch.route, .row_format = kRowFormatVersion}));

  const Node& door = *std::ranges::find_if(scenario_.dr().nodes(),
                                           [&](const Node& node) { return &node != &owner; });
  batch.route.pass_on = true;
  batch.route.signer = Signer{Trust::kOwnCluster};
  EXPECT_TRUE(IsRefused(door, batch));
  EXPECT_TRUE(Send("primary", door, batch).ok());
}

TEST_F(PeerNames, NoPeerGivesAnothersNameAsItsOwn) {
  const Node& sink = scenario_.Owner(scenario_.dr());
  const Route route = batch_.route;
  EXPECT_TRUE(IsRefused(sink, Probe{.route = route, .source_name = "primary"}));
  EXPECT_TRUE(IsRefused(sink, CheckIn{route, {"primary"}}));
  EXPECT_TRUE(IsRefused(sink, Predecessor{"primary", "dr"}));

  const Node& source = scenario_.Owner(scenario_.primary());
  const Route back{route.log, route.to, route.from};
  EXPECT_TRUE(IsRefused(source, Whereabouts{{"dr"}}));
  EXPECT_TRUE(IsRefused(source, Recall{back, "dr"}));
  EXPECT_TRUE(IsRefused(source, OfferEvidence{back, "dr"}));
  EXPECT_TRUE(IsRefused(source, LossNotice{back}));
  EXPECT_TRUE(Send("dr", source, LossNotice{back}).ok());
}

}  // namespace
}  // namespace harbor::simulate
