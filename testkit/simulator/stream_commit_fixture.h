#pragma once

// For directed tests in which a primary's acknowledged writes are only in its landing streams.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {

class StreamCommitTest : public testing::TestWithParam<Code> {
 protected:
  using Message = Scenario::Message;
  using Fate = Scenario::Fate;
  static constexpr LogId kLog = Scenario::kLog;

  // Its logs store what has landed only once a minute.
  static Plan SlowToStore(Plan plan) {
    plan.options.open_log.landing_bytes = 64 * kKiB;
    plan.options.open_log.store_interval = 15s;
    plan.options.open_log.heartbeat_interval = 24h;
    plan.options.open_log.extent_bytes = kMiB;
    plan.expiring_share = 0;  // No expiry can be committed below full width.
    return plan;
  }
  static Plan WithSpareNodes(size_t spare) {
    return SlowToStore(QuietSite(GetParam(), GetParam().width() + spare));
  }

  // Returns once every log has two streams open.
  void Start(Plan plan = WithSpareNodes(6), uint64_t seed = 1) {
    scenario_.emplace(std::move(plan), seed);
    // Sites note their reign's age when they first meet, and a change of settings ends a grant.
    if (scenario_->sites().size() > 1) scenario_->RunFor(5s);
    for (const LogId log : scenario_->logs()) {
      scenario_->Await("a grant of two streams", [&] {
        AwaitAnswer(*scenario_, site(), log, Clients::Request::kReadThenWrite);
        scenario_->RunFor(500ms);
        return grants().GrantOf(log).streams.size() == 2;
      });
      // The first batch to land is stored at once.
      scenario_->RunFor(500ms);
      AwaitAnswer(*scenario_, site(), log, Clients::Request::kReadThenWrite);
    }
    scenario_->RunFor(2s);
    streams_ = grants().GrantOf(kLog).streams;
    scenario_->intercept = [this](const Message& message) {
      if (Appends(message, streams_[1])) std::swap(streams_[0], streams_[1]);
      return Fate{};
    };
    WriteToStream();
    scenario_->intercept = nullptr;
    scenario_->RunFor(1s);
  }

  // Yields the position of a write that is in no stripe of the log's own.
  Position WriteToStream(LogId log = kLog) {
    const Position last = AwaitAnswer(*scenario_, site(), log, Clients::Request::kReadThenWrite);
    EXPECT_LT(grants().StoredThrough(log), last);
    return last;
  }

  Site& site() { return scenario_->primary(); }
  GrantWatch& grants() { return scenario_->monitor().grants(site()); }
  Node& LanderOf(LogId stream) { return site().node(site().view().OwnerOf(stream).node); }
  size_t Writes() { return site().ledger(kLog).Writes(); }

  Extent OpenExtentOf(LogId log) {
    return *scenario_->Attempt(ReadDirectory(site(), log))->state.open;
  }
  std::vector<Node*> HoldersOf(LogId log) {
    const Extent open = OpenExtentOf(log);
    std::vector<Node*> nodes;
    for (const Holder& holder : open.holders) {
      nodes.push_back(&site().node(holder.node));
    }
    return nodes;
  }

  void AwaitHeirOf(const Node& old) {
    scenario_->Await("an heir", [&] { return site().Owner(kLog) && site().Owner(kLog) != &old; });
  }
  void CutAllPower() {
    for (Node& node : site().nodes()) {
      node.machine.LosePower();
    }
  }

  // These hold for a request and for its reply.
  static bool Appends(const Message& message, LogId stream) {
    return message.method == AppendPieces::kMethod &&
           Unpack<AppendPieces>(message.request).stream == stream;
  }
  static bool Collects(const Message& message, LogId stream) {
    return message.method == Collect::kMethod && Unpack<Collect>(message.request).stream == stream;
  }

  std::optional<Scenario> scenario_;
  std::vector<LogId> streams_;  // Of log 0: first choice, then second.
};

inline auto BothCodes() { return testing::Values(Code{1, 2}, Code{10, 4}); }

}  // namespace harbor::simulate
