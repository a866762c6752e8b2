// A full disk has millions of files, and listing one log's can take longer than most calls may.

#include "cluster/members/placement/landing_streams.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

class ColdDisks : public LostEtcdTest {
 protected:
  // Of one folder. A log has two.
  static constexpr Duration kListTime = 8s;

  ColdDisks() {
    Plan plan = QuietSite({1, 2}, 3);
    plan.logs = 4;
    Start(plan);
    last_ = scenario_->Write(3);
    scenario_->RunFor(5s);
  }

  Position last_;
};

TEST_F(ColdDisks, AreSurveyedInTheEnd) {
  Node& node = site_->nodes().front();
  node.machine.drive().list_time = kListTime;
  site_->Boot(node);
  scenario_->Await("it to start", [&] { return node.core != nullptr; }, 2min);
  scenario_->RunFor(10s);
  for (const LogId log : scenario_->logs()) {
    const auto is_surveyed = [&] {
      const std::optional<LogStatus> status = site_->Status(log);
      return status && status->open && status->writable && status->health.surveyed;
    };
    scenario_->Await("a survey", is_surveyed, 10min);
  }
}

TEST_F(ColdDisks, OnlySlowARecoverDown) {
  for (Node& node : site_->nodes()) {
    node.machine.drive().list_time = kListTime;
  }
  const auto logs = std::ssize(LogsAndStreams(site_->view()));
  LoseEtcdAnd({});
  // Until they have listed their logs' folders. They go on to count their tables.
  scenario_->RunFor((logs + 2) * kListTime);
  const Result<> recovered = TryToRecover();
  ASSERT_TRUE(recovered.ok()) << recovered.error().what();
  EXPECT_GE(scenario_->ReadAll(*site_), last_);
}

}  // namespace
}  // namespace harbor::simulate
