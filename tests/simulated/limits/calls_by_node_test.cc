// No event makes every log call every node. These tests count calls and bytes, not time.

#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

class CallsByNode : public LostEtcdTest {
 protected:
  static constexpr size_t kNodes = 60;
  static constexpr uint32_t kLogs = 120;

  struct Call {
    std::string from;
    std::string to;
    std::string method;
    size_t reply_bytes = 0;
  };

  CallsByNode() {
    Plan plan = QuietSite({1, 2}, kNodes);
    plan.logs = kLogs;
    Start(plan);
    AwaitAllLogs();
    scenario_->RunFor(10s);
    scenario_->intercept = [this](const Scenario::Message& message) {
      if (message.reply == nullptr) return Scenario::Fate{};
      calls_.push_back({message.to.name, message.from.name, std::string(message.method),
                        message.reply->ok() ? (**message.reply).size() : 0});
      return Scenario::Fate{};
    };
  }
  ~CallsByNode() override { scenario_->intercept = nullptr; }

  void AwaitAllLogs() {
    for (const LogId log : scenario_->logs()) {
      scenario_->Await("an owner", [&] { return site_->Owner(log) != nullptr; });
    }
  }

  // Of the methods that ask a node what it has, knows or is.
  size_t Inquiries(const std::function<bool(const Call&)>& counts) const {
    return std::ranges::count_if(calls_, [&](const Call& call) {
      const bool inquires = call.method.starts_with("census.") || call.method == "node.identity" ||
                            call.method == "cluster.etcd_memory" || call.method == "blocks.list" ||
                            call.method == "blocks.directories";
      return inquires && counts(call);
    });
  }
  size_t AllInquiries() const {
    return Inquiries([](const Call&) { return true; });
  }

  std::vector<Call> calls_;
};

TEST_F(CallsByNode, AfterAPowerCut) {
  CutPower(AllOf(*site_));
  site_->BootStopped();
  AwaitAllLogs();
  EXPECT_LT(AllInquiries(), kNodes * kLogs / 3);
}

TEST_F(CallsByNode, ForANewcomer) {
  const Node& node = site_->AddNode();
  scenario_->RunFor(1s);
  ASSERT_NE(node.core, nullptr);
  EXPECT_EQ(Inquiries([&](const Call& call) { return call.to == node.name(); }), 0);
}

TEST_F(CallsByNode, InARecover) {
  LoseEtcdAnd({});
  scenario_->RunFor(3s);
  std::vector<Member> listed = ListedNodes(*site_);
  for (Member& node : listed) {
    node.release = 0;  // As in a config file.
  }
  calls_.clear();
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, listed)).ok());
  std::erase_if(calls_, [&](const Call& call) { return call.from != site_->admin().name(); });
  size_t bytes = 0;
  for (const Call& call : calls_) {
    bytes += call.method.starts_with("node.") ? call.reply_bytes : 0;
  }
  EXPECT_LT(calls_.size(), 8 * (kNodes + kLogs));
  EXPECT_LT(bytes, 500 * kNodes) << "rosters that are alike are read once";

  calls_.clear();
  AwaitAllLogs();
  EXPECT_LT(AllInquiries(), kNodes * kLogs / 3);
}

TEST(Marks, OfANodesLogsShareATransaction) {
  Plan plan = QuietSite({1, 2}, 4);
  plan.logs = 40;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.RunFor(10s);
  scenario.clients().Start(1ms);
  size_t transactions = 0;
  size_t marks = 0;
  const auto watcher = site.etcd().on_commit;
  site.etcd().on_commit = [&](const MetaStore::Transaction& transaction) {
    if (watcher) watcher(transaction);
    ++transactions;
    marks += transaction.put.size();
  };
  scenario.RunFor(2s);
  site.etcd().on_commit = watcher;
  EXPECT_LT(transactions, 2 * 50);
  EXPECT_GT(marks, 5 * transactions);
  scenario.Finish();
}

// Ten busy logs on ten nodes, which mark them every 200 ms.
class MarksOfManyNodes : public testing::Test {
 protected:
  static constexpr size_t kLogs = 10;

  static Plan TenLogs() {
    Plan plan = QuietSite({1, 2}, kLogs);
    plan.logs = kLogs;
    return plan;
  }

  MarksOfManyNodes() {
    scenario_.RunFor(10s);
    scenario_.clients().Start(1ms);
    scenario_.RunFor(1s);
  }

  // Yields how many transactions had marks.
  size_t CountFor(Duration time) {
    size_t transactions = 0;
    const auto watcher = site_.etcd().on_commit;
    site_.etcd().on_commit = [&](const MetaStore::Transaction& transaction) {
      if (watcher) watcher(transaction);
      ++transactions;
      for (const auto& [key, value] : transaction.put) {
        ++puts_[key];
      }
    };
    scenario_.RunFor(time);
    site_.etcd().on_commit = watcher;
    return transactions;
  }

  size_t LogsMarkedAtLeast(size_t times) {
    size_t logs = 0;
    for (uint32_t log = 0; log < kLogs; ++log) {
      logs += puts_[PointerKey(LogId{log})] >= times;
    }
    return logs;
  }

  Node& Gatherer() {
    return *std::ranges::min_element(
        site_.nodes(), {}, [](const Node& node) { return NodeIdOf(node.machine.name()); });
  }

  Scenario scenario_{TenLogs()};
  Site& site_ = scenario_.primary();
  std::map<std::string, size_t> puts_;
};

TEST_F(MarksOfManyNodes, ShareATransactionAndAreNoRarer) {
  EXPECT_LE(CountFor(2s), 11);
  EXPECT_EQ(LogsMarkedAtLeast(9), kLogs);
  scenario_.Finish();
}

TEST_F(MarksOfManyNodes, GoOnWhileTheirGathererCannotReachEtcd) {
  site_.etcd().cut_off.insert(Gatherer().machine.name());
  CountFor(2s);
  EXPECT_EQ(LogsMarkedAtLeast(9), kLogs - 1);
  scenario_.Finish();
}

TEST_F(MarksOfManyNodes, MissNoRoundWhenTheirGathererLosesPower) {
  Gatherer().machine.LosePower();
  CountFor(2s);
  EXPECT_GE(LogsMarkedAtLeast(9), kLogs - 1);
  scenario_.Finish();
}

}  // namespace
}  // namespace harbor::simulate
