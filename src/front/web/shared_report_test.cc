#include "front/web/shared_report.h"

#include <gtest/gtest.h>

#include "cluster/members/site/old_etcd.h"
#include "testkit/fakes/fake_readings.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(SharedReportTest, NodesAreAskedOnlyForViewersAndOnceForAllOfThem) {
  sim::World world;
  using Counts = std::map<std::string, size_t>;
  Counts questions;
  const auto each = [](size_t count) {
    return Counts{{"status.reading", count}, {std::string(IsAheadOfEtcd::kMethod), count}};
  };
  for (size_t i = 0; i < 3; ++i) {
    world.AddMachine(fakes::NodeName(i));
  }
  world.fabric().intercept = [&](const sim::Fabric::Message& message) {
    if (message.reply == nullptr) ++questions[std::string(message.method)];
    return sim::Fabric::Fate{};
  };
  Cluster cluster(world.network(), world.meta(), {}, fakes::HealthySurvey(Role::kPrimary, 3).view);
  SharedReport report(cluster);
  world.RunFor(1min);
  EXPECT_TRUE(questions.empty());

  Gather<SharedReport::Json> viewers;
  for (size_t i = 0; i < 50; ++i) {
    viewers.Add(i, report.Get());
  }
  const SharedReport::Json first = *world.Run(viewers.Next())->result;
  EXPECT_EQ(world.Run(report.Get()), first);
  world.RunFor(1min);
  EXPECT_EQ(questions, each(3));

  EXPECT_NE(world.Run(report.Get()), first);
  EXPECT_EQ(questions, each(6));
}

}  // namespace
}  // namespace harbor
