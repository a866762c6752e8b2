#pragma once

// For tests of expiry under boots and wrong clocks.

#include <gtest/gtest.h>

#include <source_location>

#include "node/messages/log_messages.h"
#include "testkit/simulator/expiry_judge.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

// Ample for NTP to correct a site's clocks, and for the site to believe that.
constexpr Duration kNtpWait = 2min;
constexpr Duration kLongNtpWait = 2 * kNtpWait;

// Runs a function as a job. The ledgers do not follow its keys, so these tests never settle.
class FunctionJob final : public Job {
 public:
  explicit FunctionJob(std::function<void(Transaction&)> run) : run_(std::move(run)) {}
  void Run(Transaction& transaction) override {
    run_(transaction);
    transaction.EndEntry();
  }

 private:
  std::function<void(Transaction&)> run_;
};

inline Task<Position> Perform(Node& node, std::shared_ptr<Job> job, bool writes,
                              LogId id = Scenario::kLog) {
  const auto log = node.Find(id);
  if (!log) Fail(Fault::kNotOwner, "the log has moved");
  co_return co_await (writes ? log->Submit(job) : log->Read(job)).Get();
}

inline Plan TwoLogs(Topology topology = Topology::kPair) {
  Plan plan = MakePlan(topology);
  plan.logs = 2;
  return plan;
}

class Clocks : public Scenario {
 public:
  explicit Clocks(Plan plan = TwoLogs(), uint64_t seed = 1) : Scenario(std::move(plan), seed) {
    Write();
    RunFor(3s);
  }

  Result<Position> Try(Site& site, bool writes, std::function<void(Transaction&)> run) {
    Node& owner = Owner(site);
    const auto job = std::make_shared<FunctionJob>(std::move(run));
    return Attempt(owner.machine.Call(Perform(owner, job, writes)));
  }
  // A job that is sent next gets into the log's first batch.
  void AwaitOpeningAsPrimary(Site& site) {
    const auto is_open = [](const Node& node) {
      const auto log = node.Find(kLog);
      return log && log->settings().TakesWrites();
    };
    EXPECT_TRUE(RunUntil([&] { return std::ranges::any_of(site.nodes(), is_open); }, kPatience));
  }
  void Do(Site& site, bool writes, const std::function<void(Transaction&)>& run) {
    Await("an answer", [&] { return Try(site, writes, run).ok(); });
  }
  void SetFor(Site& site, const Bytes& key, Duration life) {
    Do(site, true,
       [&](Transaction& data) { data.SetString(key, "", data.time().After(life / 1ms)); });
  }
  void SetUntil(Site& site, const Bytes& key, WallMs date) {
    Do(site, true, [&](Transaction& data) {
      data.SetString(key, "", data.time().At(date + data.time().ahead_of_date_ms));
    });
  }
  LogTime::Fate FateOf(Site& site, const Bytes& key) {
    LogTime::Fate fate{};
    Do(site, false, [&](Transaction& data) { fate = ExpiryJudge::Look(data, key).fate; });
    return fate;
  }
  // As `harbor outage` does.
  Result<uint32_t> BoundOutage(Site& site, Duration at_most, uint32_t last = 1, LogId log = kLog) {
    harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
    return Attempt(console.CallOwner(BoundGaps{log, last, at_most / 1ms}));
  }
  // The key must not be in doubt.
  bool Has(Site& site, const Bytes& key,
           std::source_location at = std::source_location::current()) {
    const LogTime::Fate fate = FateOf(site, key);
    if (fate == LogTime::Fate::kInDoubt)
      ADD_FAILURE_AT(at.file_name(), at.line()) << key << " is in doubt";
    return fate == LogTime::Fate::kLive;
  }
  // For a log with a gap that nothing can measure, where the error is a right answer too.
  bool Keeps(Site& site, const Bytes& key) { return FateOf(site, key) != LogTime::Fate::kExpired; }
  bool Serves(Site& site, const Bytes& key) { return FateOf(site, key) == LogTime::Fate::kLive; }

  // Keys last as long as asked, by a span or by a date on clocks that are `skew` from the truth.
  void ExpectKeysExpireOnTime(Site& site, Duration skew = {}) {
    SetFor(site, "span", 3s);
    SetUntil(site, "date", WallNow() + (skew + 3s) / 1ms);
    RunFor(1s);
    EXPECT_TRUE(Has(site, "span"));
    EXPECT_TRUE(Has(site, "date"));
    RunFor(3s);
    EXPECT_FALSE(Has(site, "span"));
    EXPECT_FALSE(Has(site, "date"));
  }

  void ExpectLagToShowACutLink() {
    RunFor(3s);
    EXPECT_LT(Status(dr()).staleness_ms.value(), 2000);
    world().fabric().Cut("primary", "dr");
    RunFor(20s);
    EXPECT_NEAR(Status(primary()).peers["dr"].lag_ms.value(), 20'000, 2000);
    EXPECT_NEAR(Status(dr()).staleness_ms.value(), 20'000, 2000);
    world().fabric().Heal();
  }

  static void Skew(Site& site, Duration skew) {
    for (Node& node : site.nodes()) {
      node.machine.SetWallSkew(skew);
    }
  }

  static void SetSynchronized(Site& site, bool is_synchronized) {
    for (Node& node : site.nodes()) {
      node.is_synchronized = is_synchronized;
    }
  }

  // After a new boot, the nodes have only their machines' clocks to go by.
  static void Stop(Node& node, bool new_boot) {
    if (new_boot) {
      const auto entered = node.machine.Enter();
      node.machine.disk()->Remove("clock");
      ++node.boots;
    }
    node.machine.Crash();
  }
  static void Stop(Site& site, bool new_boot) {
    for (Node& node : site.nodes()) {
      Stop(node, new_boot);
    }
  }

  void Restart(Site& site, bool new_boot) {
    Stop(site, new_boot);
    site.BootStopped();
    RunFor(3s);
  }
};

}  // namespace harbor::simulate
