// What crosses the link is paid for by node, and not by log. These tests count messages and bytes.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "core/base/checksum.h"
#include "log/commit/collection.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

Plan PairOf(size_t primaries, size_t standbys, uint32_t logs) {
  Plan plan = MakePlan();
  plan.sites[0].nodes = primaries;
  plan.sites[1].nodes = standbys;
  plan.logs = logs;
  plan.every_value_bytes = 100;
  plan.compressible = true;
  return plan;
}

// For ten seconds, a link that has become longer seems to have no room.
void ShipInRounds(Scenario& scenario) {
  scenario.world().fabric().between_sites.latency += 15ms;
  scenario.RunFor(1s);
}

TEST(ShippingByNode, TakesOneMessageATickForAllLogs) {
  Scenario scenario(PairOf(4, 9, 40));
  AwaitMirrored(scenario, scenario.primary());
  scenario.clients().Start(5ms);
  scenario.RunFor(2s);
  ShipInRounds(scenario);
  scenario.clients().Start(300us);
  size_t messages = 0;
  size_t batches = 0;
  size_t sent_bytes = 0;
  size_t entry_bytes = 0;
  scenario.intercept = [&](const Message& message) {
    if (!ShipsEntries(message)) return Fate{};
    ++messages;
    if (message.method != Land::kMethod) return Fate{};
    sent_bytes += message.request.size();
    for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
      ++batches;
      entry_bytes += EntryBytesOf(batch.chunk);
    }
    return Fate{};
  };
  constexpr int kTicks = 30;
  scenario.RunFor(kTicks * MirrorOptions().batch_interval);
  EXPECT_LT(messages, 4 * kTicks * 5 / 4);
  EXPECT_GT(batches, 3 * messages);
  EXPECT_LT(sent_bytes, entry_bytes * 2 / 3);
  scenario.Finish();
}

// A link with room takes each commit at once. That may cost a message for each, but no more.
TEST(ShippingByNode, ByDefaultSendsEachEntryOnceAndSharesMessages) {
  constexpr uint32_t kLogs = 40;
  const Plan plan = PairOf(4, 9, kLogs);
  // In their own stripes, a node's logs commit apart.
  if (plan.options.open_log.landing_bytes == 0) GTEST_SKIP();
  Scenario scenario(plan);
  AwaitMirrored(scenario, scenario.primary());
  scenario.clients().Start(5ms);
  scenario.RunFor(6s);
  scenario.clients().Start(300us);
  scenario.RunFor(500ms);
  std::map<std::string_view, size_t> calls;
  std::set<std::pair<LogId, Position>> batches;
  size_t copies = 0;
  size_t link_bytes = 0;
  size_t entry_bytes = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.from.site == message.to.site) return Fate{};
    if (message.reply != nullptr) {
      link_bytes += message.reply->ok() ? (*message.reply)->size() : 0;
      return Fate{};
    }
    link_bytes += message.request.size();
    const bool is_named = ShipsEntries(message) || message.method == CopyReceipts::kMethod;
    ++calls[!is_named ? "other" : ShipsEntries(message) ? "ship" : "receipts"];
    if (message.method != Land::kMethod) return Fate{};
    for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
      ++copies;
      if (batches.emplace(batch.log, batch.chunk.first).second) {
        entry_bytes += EntryBytesOf(batch.chunk);
      }
    }
    return Fate{};
  };
  scenario.RunFor(1s);
  EXPECT_GT(batches.size(), 1000);
  EXPECT_LT(copies, batches.size() * 21 / 20);
  EXPECT_LT(calls["ship"], batches.size() * 3 / 4);
  EXPECT_LT(calls["receipts"], calls["ship"] / 3);
  EXPECT_LE(calls["other"], 2 * kLogs);
  EXPECT_LT(link_bytes, entry_bytes);
  scenario.Finish();
}

// The standby's stripes in 60 rounds. The senders' messages come 0 to 2 ms late, and each sender's
// lateness changes every time.
constexpr int kRounds = 60;
size_t CountStripesOfLanders(bool in_rounds) {
  Plan plan = PairOf(4, 9, 4);
  plan.sites[1].code = {3, 1};  // Its streams need no trailers.
  Scenario scenario(plan);
  AwaitMirrored(scenario, scenario.primary());
  scenario.clients().Start(1ms);
  scenario.RunFor(2s);
  if (in_rounds) ShipInRounds(scenario);
  uint64_t messages = 0;
  std::set<std::pair<CopyId, uint64_t>> stripes;
  scenario.intercept = [&](const Message& message) {
    if (message.reply != nullptr || message.to.site != "dr") return Fate{};
    if (message.method == Land::kMethod) return Fate{.delay = 1us * (Mix(++messages) % 2000)};
    if (message.method != AppendBlocks::kMethod) return Fate{};
    const auto append = Unpack<AppendBlocks>(message.request);
    if (IsLandingStream(append.copy.log) && append.copy.kind == StreamKind::kLog &&
        append.offset > 0) {
      stripes.emplace(append.copy, append.offset);
    }
    return Fate{};
  };
  scenario.RunFor(kRounds * MirrorOptions().batch_interval);
  EXPECT_GT(messages, (in_rounds ? 3 : 8) * kRounds);
  const size_t count = stripes.size();
  scenario.Finish();
  return count;
}

TEST(ShippingByNode, TakesOneCommitARoundForAllNodes) {
  EXPECT_LT(CountStripesOfLanders(/*in_rounds=*/true), kRounds * 5 / 4);
}

TEST(ShippingByNode, ALanderKeepsItsPaceHoweverOftenTheSourceCommits) {
  EXPECT_LT(CountStripesOfLanders(/*in_rounds=*/false),
            kRounds * MirrorOptions().batch_interval / 5ms * 5 / 4);
}

TEST(ShippingByNode, FollowsCommitsThatOutlastARound) {
  Plan plan = PairOf(4, 9, 16);
  if (plan.options.open_log.landing_bytes == 0) GTEST_SKIP();
  Scenario scenario(plan);
  AwaitMirrored(scenario, scenario.primary());
  std::map<std::string, Instant> receipts;  // Each node's last from a stream.
  std::vector<Duration> waits;
  size_t messages = 0;
  scenario.intercept = [&](const Message& message) {
    const Instant now = scenario.world().scheduler().now();
    if (message.method == AppendPieces::kMethod && message.reply != nullptr) {
      receipts[message.to.name] = now;
    } else if (ShipsEntries(message) && receipts.contains(message.from.name)) {
      waits.push_back(now - receipts.at(message.from.name));
    }
    messages += ShipsEntries(message);
    return Fate{.delay = AppendsEntries(message) && message.to.site == "primary" ? 20ms : 0ms};
  };
  scenario.clients().Start(1ms);
  scenario.RunFor(3s);
  messages = 0;
  waits.clear();
  scenario.RunFor(1s);
  std::ranges::sort(waits);
  EXPECT_LT(waits.at(waits.size() / 2) / 1us, 2000);
  EXPECT_LT(messages, 4 * (1s / MirrorOptions().batch_interval));
  scenario.Finish();
}

TEST(ShippingByNode, ABatchThatIsRefusedInABundleDoesNotCount) {
  Scenario scenario(PairOf(4, 6, 16));
  AwaitMirrored(scenario, scenario.primary());
  scenario.clients().Start(500us);
  // Otherwise logs that commit to their own stripes seldom share a message.
  scenario.RunFor(1s);
  ShipInRounds(scenario);
  size_t partly_refused = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method == Land::kMethod && message.reply != nullptr && message.reply->ok()) {
      const size_t refused = Unpack<Landed>(**message.reply).refused.size();
      partly_refused += refused > 0 && refused < BatchesIn(Unpack<Land>(message.request)).size();
    }
    // So that new landers open every grant but one.
    return Fate{.lost = message.method == Collect::kMethod &&
                        Unpack<Collect>(message.request).log == Scenario::kLog};
  };
  for (const LogId stream : ExistingStreams(scenario.dr().view())) {
    scenario.RunFor(1s);
    scenario.dr().Owner(stream)->machine.Crash();
  }
  // The simulator checks each watermark against the disks.
  scenario.RunFor(2s);
  EXPECT_GT(partly_refused, 0);
  scenario.Finish();
}

TEST(ShippingByNode, GrantsMoveToTheNewStreamsOfAStandbyThatGrows) {
  constexpr LogId kThirdStream{kFirstLandingStream + 2};
  Scenario scenario(PairOf(12, 16, 36));
  AwaitMirrored(scenario, scenario.primary());
  scenario.clients().Start(5ms);
  ASSERT_EQ(ExistingStreams(scenario.dr().view()).size(), 2);
  scenario.RunFor(1s);
  bool is_used = false;
  scenario.intercept = [&](const Message& message) {
    is_used |=
        message.method == Land::kMethod && Unpack<Land>(message.request).stream == kThirdStream;
    return Fate{};
  };
  scenario.dr().AddNode();
  EXPECT_TRUE(scenario.RunUntil([&] { return is_used; }, 5s));
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
