// Every block of a log's last stripe is damaged after a power cut, and no mark covers it.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

Plan PlanWithLongValues() {
  Plan plan = QuietSite({1, 2}, 3);
  plan.every_value_bytes = 200 * kKiB;  // Too long for the journal, which would mend the copies.
  return plan;
}

void DamageLongCopies(Site& site, const std::function<void(Bytes&)>& damage) {
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
    sim::Drive::Image image = node.machine.drive().SyncedImage();
    for (auto& [path, bytes] : image.files) {
      if (path.ends_with(".log") && bytes.size() > 100 * kKiB) damage(bytes);
    }
    node.machine.drive().Restore(image);
  }
  site.etcd().down = false;
  site.BootStopped();
}

TEST(DamagedEnd, RottenBlocksAreALoss) {
  Scenario scenario(PlanWithLongValues());
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(2s);
  site.etcd().down = true;
  scenario.Write();
  DamageLongCopies(site, [](Bytes& copy) { copy[copy.size() - 5000] ^= 1; });
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  EXPECT_NE(scenario.Describe().find("accept-loss"), std::string::npos) << scenario.Describe();
}

TEST(DamagedEnd, TornBlocksWereNeverCommitted) {
  Scenario scenario(PlanWithLongValues());
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(2s);
  // One holder's answer never comes, so nothing is acknowledged.
  const std::string silent = scenario.Holders(site).back()->name();
  scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == AppendBlocks::kMethod && message.reply &&
                                  message.from.name == silent};
  };
  scenario.Begin(site, scenario.Owner(site), Clients::Request::kBlindWrite);
  scenario.RunFor(100ms);
  scenario.intercept = nullptr;
  DamageLongCopies(site, [](Bytes& copy) {
    std::fill_n(copy.begin() + static_cast<ptrdiff_t>((copy.size() - 5000) / 512 * 512), 512, 0);
  });
  scenario.ReadAll(site);
  EXPECT_EQ(site.ledger(kLog).Writes(), 1);
}

}  // namespace
}  // namespace harbor::simulate
