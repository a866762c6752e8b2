#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "mirror/wire/messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;
using Request = Scenario::Request;

constexpr uint32_t kLogs = 16;
// Less than an append's timeout, and enough for every turn that a standstill allows.
constexpr Duration kStall = 6s;

// Each site is one node, so that it has every log.
Plan CrowdedNodes() {
  Plan plan = MakePlan();
  for (SitePlan& site : plan.sites) {
    site.code = {1, 0};
    site.nodes = 1;
  }
  plan.logs = kLogs;
  plan.every_value_bytes = kFullCommitBytes + kKiB;
  return plan;
}

bool IsLargeRequest(const Message& message) {
  return message.reply == nullptr && message.request.size() > kFullCommitBytes;
}

// One write for each log. They do not all state their size beforehand.
std::vector<Future<Position>> WriteEverywhere(Scenario& scenario, Scope& scope) {
  Site& site = scenario.primary();
  std::vector<Future<Position>> writes;
  for (const LogId log : scenario.logs()) {
    scenario.Await("an owner", [&] { return site.Owner(log) != nullptr; });
  }
  scenario.RunFor(3s);
  for (const LogId log : scenario.logs()) {
    const Request request = Raw(log) % 2 ? Request::kBlindWrite : Request::kReadThenWrite;
    writes.push_back(Start(scope, scenario.clients().Send(site, log, request)));
  }
  return writes;
}

void AwaitAll(Scenario& scenario, const std::vector<Future<Position>>& writes, Duration limit) {
  const auto done = [&] { return std::ranges::all_of(writes, &Future<Position>::ready); };
  scenario.Await("every write", done, limit);
  for (const Future<Position>& write : writes) {
    EXPECT_TRUE(scenario.Attempt(write.Get()).ok());
  }
}

TEST(LargeValues, AStalledDiskHoldsAtMostFourOfANodesCommits) {
  Scenario scenario(CrowdedNodes());
  size_t commits = 0;
  scenario.intercept = [&](const Message& message) {
    if (!AppendsEntries(message) || !IsLargeRequest(message)) return Fate{};
    ++commits;
    return Fate{.delay = kStall};
  };
  Scope scope;
  const auto writes = WriteEverywhere(scenario, scope);
  scenario.RunFor(kStall - 100ms);
  EXPECT_EQ(commits, 4);
  scenario.intercept = nullptr;
  AwaitAll(scenario, writes, Scenario::kPatience);
  scenario.Finish();
}

// Claims a size, and only notes that it ran.
class NamedJob final : public Job {
 public:
  NamedJob(std::string name, const void* sender, size_t bytes, std::vector<std::string>& ran)
      : name_(std::move(name)), sender_(sender), bytes_(bytes), ran_(ran) {}

  void Run(Transaction&) override { ran_.push_back(name_); }
  size_t input_bytes() const override { return bytes_; }
  const void* sender() const override { return sender_; }

 private:
  const std::string name_;
  const void* const sender_;
  const size_t bytes_;
  std::vector<std::string>& ran_;
};

Task<Position> Submit(std::shared_ptr<ServedLog> log, std::shared_ptr<Job> job) {
  co_return co_await log->Submit(std::move(job)).Get();
}

TEST(LargeValues, ASmallJobPassesOnlyOtherSendersLargeOnes) {
  Scenario scenario(CrowdedNodes());
  Site& site = scenario.primary();
  scenario.Await("owners", [&] {
    return std::ranges::all_of(scenario.logs(), [&](LogId log) { return site.Owner(log); });
  });
  scenario.RunFor(3s);
  scenario.intercept = [&](const Message& message) {
    return Fate{.delay = AppendsEntries(message) && IsLargeRequest(message) ? kStall : 0s};
  };
  Scope scope;
  std::vector<Future<Position>> jobs;
  for (uint32_t log = 1; log <= 4; ++log) {
    jobs.push_back(Start(scope, scenario.clients().Send(site, LogId{log}, Request::kBlindWrite)));
  }
  scenario.RunFor(3s);

  // Those logs now have all of the node's turns.
  Node& owner = *site.Owner(LogId{0});
  std::vector<std::string> ran;
  const auto submit = [&](std::string name, const void* sender, size_t bytes) {
    auto job = std::make_shared<NamedJob>(std::move(name), sender, bytes, ran);
    jobs.push_back(Start(scope, owner.machine.Call(Submit(owner.Find(LogId{0}), std::move(job)))));
    scenario.RunFor(100ms);
  };
  const std::array<char, 3> senders{};
  submit("large 0", &senders[0], kMaxValueBytes);
  submit("small 0", &senders[0], 1);
  submit("large 1", &senders[1], kMaxValueBytes);
  submit("small 2", &senders[2], 1);
  EXPECT_EQ(ran, std::vector<std::string>{"small 2"});

  scenario.intercept = nullptr;
  AwaitAll(scenario, jobs, Scenario::kPatience);
  EXPECT_EQ(ran, (std::vector<std::string>{"small 2", "large 0", "small 0", "large 1"}));
  scenario.Finish();
}

TEST(LargeValues, AFlushIsNotPacedWhileAWriteWaitsForRoom) {
  Plan plan = QuietSite({1, 0}, 1);
  plan.every_value_bytes = 128 * kKiB;
  plan.engine = {.buffer_bytes = 16 * kMiB, .part_bytes = 2 * kMiB};
  plan.options.open_log = {};
  Scenario scenario(plan);
  Site& site = scenario.primary();
  Node& owner = scenario.Owner(site);
  size_t table_bytes = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method == AppendBlocks::kMethod && message.reply == nullptr) {
      const auto append = Unpack<AppendBlocks>(message.request);
      if (append.copy.kind == StreamKind::kTable) table_bytes += append.bytes.size();
    }
    return Fate{};
  };
  // At this rate the table is paced to take 4 s.
  while (table_bytes == 0) {
    scenario.Write();
    scenario.RunFor(300ms);
  }
  ASSERT_LT(table_bytes, 4 * kMiB);

  site.engines_have_room = false;
  Scope scope;
  std::vector<std::string> ran;
  const auto job = std::make_shared<NamedJob>("large", nullptr, kMaxValueBytes, ran);
  const auto done = Start(scope, owner.machine.Call(Submit(owner.Find(LogId{0}), job)));
  scenario.RunFor(300ms);
  EXPECT_GT(table_bytes, 15 * kMiB);
  site.engines_have_room = true;
  AwaitAll(scenario, {done}, 100ms);
  scenario.Finish();
}

TEST(LargeValues, AnotherLogsFlushKeepsItsPaceUnlessTheNodeIsCrowded) {
  Plan plan = QuietSite({1, 0}, 1);
  plan.logs = 2;
  plan.every_value_bytes = 128 * kKiB;
  plan.engine = {.buffer_bytes = 16 * kMiB, .part_bytes = 2 * kMiB};
  plan.options.open_log = {};
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.Await("owners", [&] { return site.Owner(LogId{0}) && site.Owner(LogId{1}); });
  Node& owner = *site.Owner(LogId{1});
  size_t table_bytes = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method == AppendBlocks::kMethod && message.reply == nullptr) {
      const auto append = Unpack<AppendBlocks>(message.request);
      if (append.copy.kind == StreamKind::kTable && append.copy.log == LogId{0}) {
        table_bytes += append.bytes.size();
      }
    }
    return Fate{};
  };
  while (table_bytes == 0) {
    scenario.Write();
    scenario.RunFor(300ms);
  }

  site.engines_have_room = false;
  Scope scope;
  std::vector<std::string> ran;
  const auto job = std::make_shared<NamedJob>("large", nullptr, kMaxValueBytes, ran);
  const auto done = Start(scope, owner.machine.Call(Submit(owner.Find(LogId{1}), job)));
  scenario.RunFor(200ms);
  EXPECT_LT(table_bytes, 5 * kMiB);
  site.nodes_are_crowded = true;
  scenario.RunFor(250ms);
  EXPECT_GT(table_bytes, 15 * kMiB);
  site.engines_have_room = true;
  AwaitAll(scenario, {done}, 100ms);
  scenario.Finish();
}

TEST(LargeValues, AWriteGoesOnThoughRoomNeverAppears) {
  Scenario scenario(QuietSite({1, 0}, 1));
  scenario.Write();
  Node& owner = scenario.Owner(scenario.primary());
  scenario.primary().engines_have_room = false;
  Scope scope;
  std::vector<std::string> ran;
  const auto job = std::make_shared<NamedJob>("large", nullptr, kMaxValueBytes, ran);
  AwaitAll(scenario, {Start(scope, owner.machine.Call(Submit(owner.Find(LogId{0}), job)))}, 1s);
  scenario.Finish();
}

TEST(LargeValues, AStalledLinkHoldsAtMostSixOfANodesBatchesAndNoWrite) {
  Scenario scenario(CrowdedNodes());
  size_t batches = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method != Batch::kMethod || !IsLargeRequest(message)) return Fate{};
    ++batches;
    return Fate{.lost = true};
  };
  Scope scope;
  const auto writes = WriteEverywhere(scenario, scope);
  const Instant start = Now();
  AwaitAll(scenario, writes, 1s);
  // Until the first shipper gives up on its receipt.
  scenario.RunFor(start + 1900ms - Now());
  EXPECT_GE(batches, 3);
  EXPECT_LE(batches, 6);
  scenario.Finish();
}

TEST(LargeValues, AStalledStandbyRefusesBatchesAndLaterGetsThemAll) {
  Scenario scenario(CrowdedNodes());
  size_t refusals = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method == Batch::kMethod && message.reply != nullptr) {
      refusals += message.reply->Is(Fault::kUnavailable);
    }
    const bool stalls = AppendsEntries(message) && IsLargeRequest(message);
    return Fate{.delay = stalls && message.from.site == "dr" ? kStall : 0s};
  };
  Scope scope;
  AwaitAll(scenario, WriteEverywhere(scenario, scope), 1s);
  scenario.Await("a refusal", [&] { return refusals > 0; });
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
