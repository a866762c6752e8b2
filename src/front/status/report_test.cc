#include "front/status/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/members/placement/landing_streams.h"
#include "front/status/complaints.h"
#include "front/status/json.h"
#include "front/status/screen.h"
#include "testkit/fakes/fake_readings.h"

namespace harbor {
namespace {

using namespace fakes;
using Json = nlohmann::json;

class ReportTest : public testing::Test {
 protected:
  void MakeStandby() { survey_ = HealthySurvey(Role::kStandby, 18); }
  NodeReading& Reading(size_t node) { return survey_.readings.at(Node(node)); }
  LogStatus& Log(size_t node) { return Reading(node).status.logs.at(0); }

  void Silence(size_t node, Fault fault = Fault::kUnreachable) {
    survey_.readings.erase(Node(node));
    survey_.failures.emplace(Node(node), Error(fault, "no answer"));
  }

  Json Status() { return Json::parse(ReportJson(BuildReport(survey_))); }

  // Empty if there is none.
  std::string AdviceOn(std::string_view topic) {
    for (const Advice& advice : BuildReport(survey_).advice) {
      if (advice.topic == topic) return advice.problem + " " + advice.action;
    }
    return "";
  }

  Survey survey_ = HealthySurvey(Role::kPrimary, 12);
};

#define EXPECT_HAS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, text)

TEST_F(ReportTest, ASmallSiteOfCopiesIsToldOfPowerCutsBeforehand) {
  const auto advice_for = [this](size_t nodes) {
    survey_ = HealthySurvey(Role::kPrimary, nodes);
    return AdviceOn("power-cut");
  };
  EXPECT_HAS(advice_for(4), "if any node stays off");
  EXPECT_HAS(advice_for(5), "if more than 1 node stays off");
  EXPECT_HAS(advice_for(9), "did not fail everywhere at once");
  EXPECT_HAS(advice_for(9), "A site of 10 nodes");
  EXPECT_EQ(advice_for(10), "");
  for (auto& [id, member] : survey_.view.members) {
    member.domain = Raw(id) % 2 == 0 ? "east" : "west";
  }
  EXPECT_HAS(AdviceOn("power-cut"), "if any node stays off");
  MakeStandby();
  EXPECT_EQ(AdviceOn("power-cut"), "");
}

TEST_F(ReportTest, ARelayBoundsTheLagOfASilentOwnersLogButDoesNotMakeItCurrent) {
  const LogId log = Log(2).id;
  const LogId served = Log(1).id;
  Silence(2, Fault::kTimeout);
  EXPECT_TRUE(Status()["peers"]["dr"]["lag_at_most_ms"].is_null());
  Reading(0).status.relayed.emplace() = {{log, "dr", 90, 700}, {served, "dr", 5, 3000}};
  Reading(1).status.relayed.emplace() = {{log, "dr", 80, 900}, {log, "removed", 99, 1}};
  const Json status = Status();
  const Json shipped = status["logs"][Raw(log)]["peers"]["dr"];
  EXPECT_EQ(shipped["relayed_watermark"], 90);
  EXPECT_TRUE(shipped["watermark"].is_null());
  EXPECT_TRUE(status["logs"][Raw(served)]["peers"]["dr"]["relayed_watermark"].is_null());
  EXPECT_EQ(status["peers"]["dr"]["lag_at_most_ms"], 700);
  EXPECT_EQ(status["peers"]["dr"]["current"], false);
  EXPECT_EQ(status["current"], false);
}

TEST_F(ReportTest, APrimaryThatHasLostKeysIsToldOfItsPeersFirst) {
  Log(2).open = false;
  Log(2).has_lost = true;
  EXPECT_EQ(Status()["advice"][0]["topic"], "other-copy");
  EXPECT_HAS(AdviceOn("other-copy"), "may still be at dr. Run `harbor promote --dry-run`");
  survey_.view.settings.peers[0].paused = true;
  EXPECT_HAS(AdviceOn("other-copy"), "at dr (paused)");
  // A promotion would lose the newest writes, and accepting this loss loses none.
  Log(2).keeps_keys = true;
  EXPECT_EQ(AdviceOn("other-copy"), "");
  MakeStandby();
  Log(2).has_lost = true;
  EXPECT_EQ(AdviceOn("other-copy"), "");
}

TEST_F(ReportTest, ANewClusterNamesTheNodesThatItWaitsFor) {
  survey_.listed = {{"late:7000", {.node = NodeIdOf("late")}}};
  EXPECT_EQ(AdviceOn("founding"), "");
  for (uint32_t log = 0; log < survey_.view.settings.logs; ++log) {
    survey_.view.SetOwner(LogId{log}, {});
  }
  EXPECT_HAS(AdviceOn("founding"), "These have not: late:7000");
}

TEST_F(ReportTest, HealthyPrimaryIsCurrentAndSaysWhatWouldBeLost) {
  Log(7).peers["dr"].lag_ms = 90;
  Log(3).last_time_ms = kNow - 900;
  Json status = Status();
  EXPECT_EQ(status["current"], true);
  EXPECT_EQ(status["advice"], Json::array());
  EXPECT_EQ(status["complete_through_ms"], kNow - 900);
  EXPECT_EQ(status["peers"]["dr"]["worst_lag_ms"], 90);
  EXPECT_EQ(status["peers"]["dr"]["worst_log"], 7);
  EXPECT_EQ(status["peers"]["dr"]["entries_behind"], 120);
  EXPECT_EQ(status["logs"][7]["peers"]["dr"]["watermark"], 90);
  EXPECT_EQ(status["stripes"]["degraded"], 0);
  EXPECT_EQ(status["storage"]["disk_bytes"], 36000);
  EXPECT_EQ(status["nodes"][10]["name"], "n10");
}

TEST_F(ReportTest, AResumedPeerIsNotCurrentUntilItHasCaughtUpHoweverSmallItsLag) {
  Log(7).peers["dr"].catching_up = true;
  EXPECT_EQ(Status()["current"], false);
}

TEST_F(ReportTest, AStandbyThatIsSlowToApplyIsNotCurrentAndDoesNotBlameItsSource) {
  MakeStandby();
  EXPECT_HAS(ReportScreen(BuildReport(survey_), false), "Promotion   would serve at once");
  Log(2).backlog_ms = 6000;
  EXPECT_EQ(Status()["current"], false);
  EXPECT_EQ(Status()["source"]["backlog_ms"], 6000);
  EXPECT_HAS(ReportScreen(BuildReport(survey_), false), "would serve after about 6");
  EXPECT_HAS(AdviceOn("backlog"), "log 2");
  Log(2).staleness_ms = 20'000;
  EXPECT_EQ(AdviceOn("source"), "");
}

TEST_F(ReportTest, ACopyWithAnUnreadableStripeIsNowhereCalledCurrent) {
  MakeStandby();
  Log(2).health.stripes_by_lost = {10, 0, 0, 0, 0, 1};
  EXPECT_EQ(Status()["source"]["current"], false);
  EXPECT_HAS(ReportScreen(BuildReport(survey_), false), "This copy   NOT CURRENT");
}

TEST_F(ReportTest, ABranchsStripesCountForRepairButNotForTheMirror) {
  MakeStandby();
  Branches& branches = survey_.view.settings.branches;
  branches.Add({.name = "drill", .stage = Branch::Stage::kOpen}, survey_.view.settings.logs);
  EXPECT_EQ(Status()["stripes"]["degraded"], nullptr);
  std::vector<LogStatus>& held = Reading(2).status.branch_logs;
  for (const LogId log : branches.Logs(survey_.view.settings.logs)) {
    held.emplace_back(Log(2)).id = log;
  }
  EXPECT_EQ(Status()["stripes"]["degraded"], 0);
  held[0].health.stripes_by_lost = {10, 3, 0, 0, 0, 1};
  held[0].health.bytes_to_rebuild = 500;
  EXPECT_EQ(Status()["stripes"]["degraded"], 4);
  EXPECT_EQ(Status()["repair"]["bytes_left"], 500);
  EXPECT_EQ(Status()["current"], true);
}

TEST_F(ReportTest, TheCopyFromBeforeAReseedCountsForRepairAndIsNotCalledSpare) {
  MakeStandby();
  Branches& branches = survey_.view.settings.branches;
  const uint32_t logs = survey_.view.settings.logs;
  branches.Add({.name = "before-reseed", .stage = Branch::Stage::kFilling}, logs);
  std::vector<LogStatus>& held = Reading(2).status.branch_logs;
  for (const LogId log : branches.Logs(logs)) {
    held.emplace_back(Log(2)).id = log;
  }
  held[0].health.bytes_to_rebuild = 500;
  EXPECT_EQ(Status()["repair"]["bytes_left"], 500);
  const std::string advice = Status()["advice"].dump();
  EXPECT_HAS(advice, "export --before-reseed");
  EXPECT_EQ(advice.find("branch drop"), std::string::npos);
}

TEST_F(ReportTest, HistoryReachesNoFurtherForTheSourcesSlowClocks) {
  MakeStandby();
  for (auto& [node, reading] : survey_.readings) {
    for (LogStatus& log : reading.status.logs) {
      log.last_time_ms = survey_.time_ms - 3'600'000;
      log.past.since_ms = log.last_time_ms - 14'000;
      log.staleness_ms = 100;
    }
  }
  EXPECT_EQ(Status()["history"]["reach_ms"], 14'100);
}

TEST_F(ReportTest, AFilteredStandbySaysWhichKeysItLacks) {
  MakeStandby();
  EXPECT_EQ(Status()["source"]["holds_all_keys"], true);
  Log(2).prefixes = std::vector<Bytes>{"pay:"};
  EXPECT_EQ(Status()["source"]["holds_all_keys"], false);
  EXPECT_HAS(ReportScreen(BuildReport(survey_), false), "every key that does not start with pay:");
}

TEST_F(ReportTest, ACopyWithAStreamThatIsNotOpenIsNotCurrentNorReadyForPromotion) {
  MakeStandby();
  const LogId stream{kFirstLandingStream};
  Put(survey_.view, OwnerKey(stream), Owner{Node(2), Epoch{1}});
  std::vector<LogStatus>& held = survey_.readings.at(Node(2)).status.streams;
  held.push_back({.id = stream, .epoch = Epoch{1}});
  EXPECT_EQ(Status()["current"], false);
  EXPECT_HAS(ReportScreen(BuildReport(survey_), false), "Promotion   would wait");
  held.back().open = true;
  EXPECT_EQ(Status()["current"], true);
}

TEST_F(ReportTest, LogOfASilentOwnerIsUnknownAndNeverZero) {
  Silence(2, Fault::kTimeout);
  Json status = Status();
  EXPECT_EQ(status["nodes"][2]["state"], "silent");
  EXPECT_EQ(status["current"], false);
  for (const char* path :
       {"/logs/2/owner", "/logs/2/first", "/logs/2/last", "/logs/2/peers/dr/watermark",
        "/logs/2/peers/dr/lag_ms", "/peers/dr/worst_lag_ms", "/peers/dr/entries_behind",
        "/complete_through_ms", "/stripes/degraded", "/stripes/unreadable", "/repair/bytes_left"}) {
    EXPECT_TRUE(status.at(Json::json_pointer(path)).is_null()) << path;
  }
  EXPECT_EQ(status["peers"]["dr"]["worst_known_lag_ms"], 40);
  EXPECT_HAS(AdviceOn("no-owner"), "log 2");
}

TEST_F(ReportTest, HigherEpochWinsWhicheverNodeAnswersFirst) {
  for (const size_t adopter : {1, 2, 3, 4, 5}) {
    survey_ = HealthySurvey(Role::kPrimary, 6);
    LogStatus adopted = Log(0);
    adopted.epoch = Epoch{6};
    adopted.last = 200;
    Reading(adopter).status.logs.push_back(adopted);
    Json status = Status();
    EXPECT_EQ(status["logs"][0]["owner"], NodeName(adopter));
    EXPECT_EQ(status["logs"][0]["last"], 200);
    EXPECT_EQ(status["stripes"]["healthy"], 60);
  }
}

TEST_F(ReportTest, FormerOwnerDoesNotSpeakForASuccessorThatIsSilent) {
  Put(survey_.view, OwnerKey(LogId{0}), Owner{Node(1), Epoch{6}});
  Silence(1);
  EXPECT_TRUE(Status()["logs"][0]["last"].is_null());
}

TEST_F(ReportTest, PeerThatNeverAnsweredIsNotCurrent) {
  Log(0).peers["dr"] = {.lag_ms = 0, .problem = "connection refused"};
  EXPECT_EQ(Status()["current"], false);
  EXPECT_HAS(AdviceOn("lag"), "connection refused");
}

TEST_F(ReportTest, SeedingIsNotCurrentOnEitherSide) {
  Log(0).peers["dr"].seeding = true;
  EXPECT_EQ(Status()["current"], false);
  MakeStandby();
  Log(0).seeding = true;
  EXPECT_EQ(Status()["current"], false);
  EXPECT_TRUE(Status()["complete_through_ms"].is_null());
  EXPECT_HAS(AdviceOn("seeding"), "cannot be promoted");
}

TEST_F(ReportTest, StandbyTellsASilentSourceFromCatchingUp) {
  MakeStandby();
  EXPECT_EQ(Status()["current"], true);
  Log(4).staleness_ms = 600'000;
  EXPECT_EQ(Status()["current"], false);
  EXPECT_HAS(AdviceOn("source"), "promote --dry-run");
  Reading(4).rates->bytes_received = 1e6;
  EXPECT_HAS(AdviceOn("lag"), "is shipping, but this copy is 10 min behind");
}

TEST_F(ReportTest, StandbyThatCannotBeReadIsNotCurrent) {
  MakeStandby();
  Log(4).unreadable = true;
  Log(4).problem = "the state cannot be read";
  EXPECT_EQ(Status()["current"], false);
  EXPECT_EQ(Status()["logs"][Raw(Log(4).id)]["open"], false);

  MakeStandby();
  Log(4).health.stripes_by_lost = {0, 0, 0, 0, 0, 1};
  EXPECT_EQ(Status()["current"], false);
}

TEST_F(ReportTest, CrippledStandbyIsToldNeitherToPromoteNorToEvict) {
  MakeStandby();
  for (size_t node = 1; node <= 5; ++node) {
    Silence(node);
  }
  Log(0).staleness_ms = 600'000;
  Log(0).health.stripes_by_lost = {0, 0, 0, 0, 0, 9};
  for (const Advice& advice : BuildReport(survey_).advice) {
    EXPECT_EQ(advice.action.find("`harbor"), std::string::npos) << advice.action;
  }
  EXPECT_HAS(AdviceOn("too-few-nodes"), "takes 14 nodes, and 13 are up");
}

TEST_F(ReportTest, TheNodesOfAMachineCountAsOne) {
  survey_ = HealthySurvey(Role::kPrimary, 10);
  size_t placed = 0;
  for (auto& [id, member] : survey_.view.members) {
    member.machine = member.domain = placed++ % 2 == 0 ? "east" : "west";
  }
  EXPECT_HAS(AdviceOn("too-few-nodes"), "takes 3 machines, and 2 are up");
}

TEST_F(ReportTest, NoClusterIsCurrentOnAnOldEtcd) {
  ASSERT_TRUE(BuildReport(survey_).current);
  survey_.etcd_is_old = true;
  EXPECT_FALSE(BuildReport(survey_).current);
  EXPECT_HAS(AdviceOn("etcd-old"), "harbor recover --force");
}

TEST_F(ReportTest, NoStripeIsWholeWhileADeadNodeCannotBeMarkedDown) {
  survey_.etcd_answers = false;
  Put(survey_.view, OwnerKey(LogId{3}), Owner{Node(4), Epoch{5}});
  Reading(4).status.logs.push_back(Log(3));
  Silence(3);
  Json status = Status();
  EXPECT_EQ(status["stripes"]["healthy"], nullptr);
  EXPECT_EQ(status["stripes"]["degraded"], nullptr);
  EXPECT_EQ(status["stripes"]["logs_unsurveyed"], 12);
  EXPECT_EQ(status["repair"]["bytes_left"], nullptr);
  EXPECT_PRED_FORMAT2(testing::IsNotSubstring, "evict", AdviceOn("nodes"));
}

TEST_F(ReportTest, UnsurveyedStripesAreNotHealthyButKnownLossesCount) {
  MakeStandby();
  Log(0).health.surveyed = false;
  EXPECT_EQ(Status()["stripes"]["healthy"], 170);
  EXPECT_TRUE(Status()["stripes"]["degraded"].is_null());

  Log(0).health.stripes_by_lost = {5, 4, 0, 0, 2, 1};
  Json stripes = Status()["stripes"];
  EXPECT_EQ(stripes["degraded"], 7);
  EXPECT_EQ(stripes["unreadable"], 1);
  EXPECT_EQ(stripes["by_blocks_remaining"], Json({{"14", 170}, {"13", 4}, {"10", 2}, {"9", 1}}));
  EXPECT_HAS(AdviceOn("unreadable"), "Do not evict");
  EXPECT_HAS(AdviceOn("no-margin"), "2 stripes");
}

TEST_F(ReportTest, RepairProgressCountsNodesThatFinishedButNotOldRepairs) {
  Log(0).health.bytes_to_rebuild = 500;
  Reading(0).rebuild = {1000, kNow - 60'000, kNow};
  Reading(1).rebuild = {1000, kNow - 60'000, kNow - 30'000};
  Reading(2).rebuild = {9000, kNow - 900'000, kNow - 800'000};
  EXPECT_TRUE(Status()["repair"]["seconds_left"].is_null());
  Reading(5).rates->bytes_rebuilt = 20;
  Reading(6).rates->bytes_rebuilt = 30;
  EXPECT_EQ(Status()["repair"]["progress"], 0.75);
  EXPECT_EQ(Status()["repair"]["seconds_left"], 10);
}

TEST_F(ReportTest, RepairHasNoTimeLeftForWhatWaitsOutTheDelay) {
  Log(0).health.bytes_to_rebuild = Log(0).health.bytes_waiting = 500;
  Reading(5).rates->bytes_rebuilt = 20;
  EXPECT_TRUE(Status()["repair"]["seconds_left"].is_null());
  Log(1).health.bytes_to_rebuild = 100;
  EXPECT_EQ(Status()["repair"]["seconds_left"], 5);
  EXPECT_EQ(Status()["repair"]["bytes_waiting"], 500);
}

TEST_F(ReportTest, NamesUnwritableDisksAndStalledLogs) {
  Reading(3).status.disk_problem = "Read-only file system";
  Log(4).stalled_ms = 20'000;
  EXPECT_EQ(Status()["nodes"][3]["unwritable"], true);
  EXPECT_EQ(Status()["nodes"][4]["unwritable"], false);
  EXPECT_HAS(AdviceOn("unwritable"), "n3 (Read-only file system)");
  EXPECT_HAS(AdviceOn("stalled"), "log 4 for up to 20");
}

TEST_F(ReportTest, BlamesFullDisksForTheStallsThatTheyCause) {
  Log(4).stalled_ms = 20'000;
  Log(4).last = 100;
  Log(4).applied = 90;
  EXPECT_HAS(AdviceOn("stalled"), "does not end");
  const auto fill = [this](Fullness fullness) {
    for (auto& [id, member] : survey_.view.members) {
      member.fullness = fullness;
    }
  };
  fill(Fullness::kShort);
  EXPECT_HAS(AdviceOn("stalled"), "the disks are too full");
  EXPECT_HAS(AdviceOn("stalled"), "storage.disk_limit");
  EXPECT_HAS(AdviceOn("disk-full"), "storage.disk_limit");
  Log(4).applied = 100;
  EXPECT_HAS(AdviceOn("stalled"), "does not end");
  fill(Fullness::kExhausted);
  EXPECT_HAS(AdviceOn("stalled"), "the disks are too full");
}

TEST_F(ReportTest, CertificateWarnsAMonthAheadAndIsCriticalInItsLastWeek) {
  Reading(2).certificate_expiry_ms = kNow + 31 * 24h / 1ms;
  EXPECT_EQ(AdviceOn("certificate"), "");
  Reading(3).certificate_expiry_ms = kNow + 29 * 24h / 1ms;
  EXPECT_HAS(AdviceOn("certificate"), ": n3.");
  EXPECT_EQ(Status()["advice"][0]["severity"], "warning");
  Reading(4).certificate_expiry_ms = kNow + 6 * 24h / 1ms;
  EXPECT_EQ(Status()["advice"][0]["severity"], "critical");
}

TEST_F(ReportTest, UnreadableStripesAreLoggedOnceAMinuteIfTheyLast) {
  Complaints complaints;
  std::vector<int> logged_at;
  for (int second = 0; second < 150; ++second) {
    const bool lost = second == 2 || second >= 10;
    Log(0).health.stripes_by_lost = {10, 0, 0, lost ? 7U : 0U};
    for (const auto& line : complaints.Review(Reading(0), {1, 2}, Instant{} + 1s * second)) {
      EXPECT_HAS(line, "7 stripes are unreadable");
      logged_at.push_back(second);
    }
  }
  EXPECT_EQ(logged_at, std::vector({13, 73, 133}));
}

TEST_F(ReportTest, FillingDiskNamesThePeerThatPinsTheLog) {
  Reading(1).fill_rate = -50;
  Reading(2).fill_rate = 100;
  Reading(3).fill_rate = 1000;
  Log(3).peers["dr"].lag_ms = 3'600'000;
  EXPECT_EQ(Status()["storage"]["seconds_until_full"], 1000);
  EXPECT_HAS(AdviceOn("disk-filling"), "n3 is full in 17 min");
  EXPECT_HAS(AdviceOn("disk-filling"), "until dr has it");
}

TEST_F(ReportTest, SlowDiskIsNamed) {
  survey_.view.members.at(Node(3)).slow = true;
  EXPECT_EQ(Status()["nodes"][2]["slow"], false);
  EXPECT_EQ(Status()["nodes"][3]["slow"], true);
  EXPECT_HAS(AdviceOn("disk-slow"), "1 disk is slow: n3");
}

TEST_F(ReportTest, ShunnedNodeIsNamedWithTheReason) {
  survey_.view.members.at(Node(3)).slow = true;
  survey_.view.members.at(Node(3)).symptom = Symptom::kCpu;
  EXPECT_EQ(Status()["nodes"][2]["shunned"], nullptr);
  EXPECT_EQ(Status()["nodes"][3]["shunned"], "cpu");
  EXPECT_EQ(Status()["nodes"][3]["slow"], false);
  EXPECT_HAS(AdviceOn("node-slow"), "1 node is slow, and shunned: n3 (cpu)");
}

TEST_F(ReportTest, NamesANodeWhoseClockIsOff) {
  survey_.readings.at(Node(2)).clock_ahead_ms = 900;
  survey_.readings.at(Node(3)).clock_ahead_ms = -3200;
  survey_.readings.at(Node(3)).peer_ahead_ms = 3200;
  EXPECT_EQ(Status()["nodes"][3]["clock_ahead_ms"], -3200);
  EXPECT_HAS(AdviceOn("clock"), "1 clock is off the cluster's time: n3 (3.2 s behind)");
  EXPECT_HAS(AdviceOn("peer-clock"), "3.2 s ahead");
}

TEST_F(ReportTest, AdviceCoversTakeoversForksAndDeposal) {
  Log(1) = {.id = LogId{1}, .epoch = Epoch{5}, .problem = "waiting for n4, n9"};
  Log(2).peers["dr"].problem = "the histories part after position 17";
  Log(2).peers["dr"].obstacle = Obstacle::kFork;
  EXPECT_HAS(AdviceOn("takeover"), "waiting for n4, n9");
  EXPECT_HAS(AdviceOn("fork"), "harbor rejoin");
  survey_ = HealthySurvey(Role::kDeposed, 4);
  EXPECT_EQ(Status()["current"], false);
  EXPECT_HAS(AdviceOn("deposed"), "harbor rejoin");
}

TEST_F(ReportTest, AdviceFollowsAProblemsKindAndNotItsWords) {
  Log(2).peers["dr"].problem = "forkland-3:7412: connection refused";
  EXPECT_EQ(Status()["advice"].size(), 1u);
  EXPECT_HAS(AdviceOn("peer"), "forkland-3");
  Log(2).peers["dr"].obstacle = Obstacle::kNeedsSeed;
  EXPECT_HAS(AdviceOn("seed"), "harbor rejoin --reseed");
}

TEST_F(ReportTest, SixHundredTroubledNodesFitOneScreen) {
  survey_ = HealthySurvey(Role::kPrimary, 600);
  EXPECT_LE(std::ranges::count(ReportScreen(BuildReport(survey_), false), '\n'), 12);
  survey_.etcd_answers = false;
  for (size_t node = 0; node < 600; ++node) {
    Log(node).peers["dr"] = {1, 99'000, false, 0, fmt::format("reason {}", node)};
    Log(node).health.stripes_by_lost = {1, 2, 3, 4};
    if (node % 3 == 0) Silence(node);
  }
  std::istringstream screen(ReportScreen(BuildReport(survey_), false));
  size_t lines = 0;
  for (std::string line; std::getline(screen, line); ++lines) {
    EXPECT_LE(line.size(), 100u) << line;
  }
  EXPECT_LE(lines, 24u) << screen.str();
}

TEST_F(ReportTest, ForeignTextCannotSteerATerminalOrBreakJson) {
  Log(0).problem = "\x1b[2J{}\n\xff";
  EXPECT_EQ(ReportScreen(BuildReport(survey_), false).find('\x1b'), std::string::npos);
  EXPECT_EQ(Status()["logs"][0]["problem"], "\x1b[2J{}\n\uFFFD");
}

}  // namespace
}  // namespace harbor
