// The background scrub of whole clusters.

#include <gtest/gtest.h>

#include "node/messages/log_messages.h"
#include "storage/blocks/copy_files.h"
#include "storage/repair/messages.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;
constexpr Duration kPeriod = 10min;

// It keeps its log, in many extents.
Plan KeepingSite() {
  Plan plan = QuietSite({1, 2}, 3);
  plan.options.repair.scrub_period = kPeriod;
  plan.options.open_log.retention = 24h;
  plan.options.open_log.extent_bytes = 4 * kKiB;
  plan.options.open_log.store_interval = 1us;
  plan.every_value_bytes = 4 * kKiB;
  return plan;
}

class ScrubOfASite : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(OffAfter, ScrubOfASite, testing::Values(15s, 3min));

TEST_P(ScrubOfASite, MakesUpTheTurnsThatFellDueWhileItWasOff) {
  Scenario scenario(KeepingSite());
  Site& site = scenario.primary();
  scenario.Write(40);
  std::set<CopyId> unchecked;
  // How many extents those writes fill depends on timing.
  for (int more = 0; unchecked.size() < 15 && more < 20; ++more) {
    if (more > 0) scenario.Write();
    auto directory = scenario.Attempt(ReadDirectory(site, kLog));
    for (const Segment& segment : directory->state.segments) {
      unchecked.insert(segment.extent);
    }
  }
  ASSERT_GE(unchecked.size(), 15);
  const Instant due = Now() + kPeriod;
  scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method == CheckCopy::kMethod && message.reply == nullptr) {
      unchecked.erase(Unpack<CheckCopy>(message.request).extent.id);
    }
    return Scenario::Fate{};
  };
  scenario.RunFor(GetParam());
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  scenario.RunFor(kPeriod / 2);
  site.BootStopped();
  scenario.RunFor(due + 30s - Now());
  EXPECT_EQ(unchecked.size(), 0);
  scenario.Finish();
}

// A takeover seals an extent before its last stripe, which stays in the copies. Nothing reads it.
TEST(Scrub, ABadSectorPastTheEndOfAnExtentIsNoDamage) {
  Plan plan = KeepingSite();
  plan.options.open_log.extent_bytes = kMiB;
  plan.every_value_bytes = 20 * kKiB;
  Scenario scenario(InOwnStripes(plan));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.Owner(site).machine.Crash();
  site.BootStopped();
  scenario.Write();
  scenario.RunFor(5s);
  auto directory = scenario.Attempt(ReadDirectory(site, kLog));
  const Extent extent = directory->state.extents.at(directory->state.segments.front().extent);
  sim::Drive& drive = site.node(extent.holders[0].node).machine.drive();
  const std::string path = PathOf(extent.holders[0].copy);
  ASSERT_GT(drive.Files().at(path), extent.length + 4 * kKiB);
  drive.BreakSector(path, drive.Files().at(path) - 1);
  scenario.Finish();
}

TEST(Scrub, DamageThatWasFoundIsMendedThoughItsLogMoves) {
  Plan plan = KeepingSite();
  plan.options.repair.scrub_period = 240h;
  Scenario scenario(InOwnStripes(plan));
  Site& site = scenario.primary();
  scenario.Write(40);
  auto directory = scenario.Attempt(ReadDirectory(site, kLog));
  Extent extent = directory->state.extents.First().value();
  while (extent.id.kind != StreamKind::kLog || extent.length < kKiB) {
    extent = directory->state.extents.After(extent.id).value();
  }
  site.node(extent.holders[0].node).machine.drive().FlipBit(PathOf(extent.holders[0].copy), 100);
  bool is_found = false;
  scenario.intercept = [&](const Scenario::Message& message) {
    const bool mends = message.method == RebuildCopies::kMethod;
    is_found |= mends;
    return Scenario::Fate{.lost = mends};
  };
  std::ignore = scenario.Attempt(site.CallOwner(kLog, ScrubLog{kLog}));
  ASSERT_TRUE(scenario.RunUntil([&] { return is_found; }, 1min));
  for (int moves = 0; moves < 2; ++moves) {
    scenario.RunFor(200ms);
    scenario.Owner(site).machine.Crash();
    site.BootStopped();
  }
  scenario.intercept = nullptr;
  scenario.RunFor(2min);
  const auto audited = scenario.Attempt(AuditStorage(site, kLog));
  EXPECT_TRUE(audited.ok()) << audited.error().what();
  EXPECT_TRUE(scenario.Attempt(ReadDirectory(site, kLog))->state.damaged.value().empty());
}

// A scrub on demand finds two corrupt copies 300 ms apart, and the log's owner dies soon after.
// Yields whether its heir mends both.
bool IsDamageMendedAfterACrash(bool notes_commit) {
  Plan plan = KeepingSite();
  plan.options.repair.scrub_period = 240h;
  Scenario scenario(InOwnStripes(plan));
  Site& site = scenario.primary();
  scenario.Write(40);
  scenario.RunFor(5s);
  auto directory = scenario.Attempt(ReadDirectory(site, kLog));
  Node& owner = scenario.Owner(site);
  std::vector<CopyId> damaged;
  for (Extent extent = directory->state.extents.First().value(); damaged.size() < 2;
       extent = directory->state.extents.After(extent.id).value()) {
    if (extent.id.kind != StreamKind::kLog || extent.length < kKiB) continue;
    site.node(extent.holders[0].node).machine.drive().FlipBit(PathOf(extent.holders[0].copy), 100);
    damaged.push_back(extent.id);
  }
  bool is_found = false;
  scenario.intercept = [&](const Scenario::Message& message) {
    const bool is_last = message.method == CheckCopy::kMethod && message.reply != nullptr &&
                         Unpack<CheckCopy>(message.request).extent.id == damaged.back();
    is_found |= is_last;
    const bool notes = message.method == AppendBlocks::kMethod;
    return Scenario::Fate{
        .lost = message.method == RebuildCopies::kMethod || (notes && !notes_commit),
        .delay = is_last ? 300ms : 0ms};
  };
  Gather<ScrubLog::Reply> scrub;
  scrub.Add(0, site.CallOwner(kLog, ScrubLog{kLog}));
  scenario.Await("the last check", [&] { return is_found; });
  scenario.RunFor(500ms);
  owner.machine.Crash();
  scenario.intercept = nullptr;
  site.BootStopped();
  scenario.RunFor(2min);
  return scenario.Attempt(AuditStorage(site, kLog)).ok();
}

TEST(Scrub, DamageIsNotedAtOnceThoughOtherDamageWasJustNoted) {
  EXPECT_TRUE(IsDamageMendedAfterACrash(/*notes_commit=*/true));
}

TEST(Scrub, ItsHolderRemembersDamageWhoseNoteHasNotCommitted) {
  EXPECT_TRUE(IsDamageMendedAfterACrash(/*notes_commit=*/false));
}

}  // namespace
}  // namespace harbor::simulate
