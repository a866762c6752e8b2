#include "front/web/shared_report.h"

#include <gtest/gtest.h>

#include "testing/fakes/fake_readings.h"
#include "testing/sim/world.h"

namespace harbor {
namespace {

TEST(SharedReportTest, NodesAreAskedOnlyForViewersAndOnceForAllOfThem) {
  sim::World world;
  size_t questions = 0;
  for (size_t i = 0; i < 3; ++i) {
    world.AddMachine(fakes::NodeName(i));
  }
  world.fabric().intercept = [&](const sim::Fabric::Message& message) {
    questions += message.reply == nullptr;
    return sim::Fabric::Fate{};
  };
  Cluster cluster(world.network(), world.meta(), {}, fakes::HealthySurvey(Role::kPrimary, 3).view);
  SharedReport report(cluster);
  world.RunFor(1min);
  EXPECT_EQ(questions, 0u);

  Gather<SharedReport::Json> viewers;
  for (size_t i = 0; i < 50; ++i) {
    viewers.Add(i, report.Get());
  }
  const SharedReport::Json first = *world.Run(viewers.Next())->result;
  EXPECT_EQ(world.Run(report.Get()), first);
  world.RunFor(1min);
  EXPECT_EQ(questions, 3u);

  EXPECT_NE(world.Run(report.Get()), first);
  EXPECT_EQ(questions, 6u);
}

}  // namespace
}  // namespace harbor
