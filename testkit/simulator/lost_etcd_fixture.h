#pragma once

// For directed tests in which etcd is restored from a backup, or rebuilt.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

using Nodes = std::vector<Node*>;

inline Nodes AllOf(Site& site) {
  Nodes nodes;
  for (Node& node : site.nodes()) {
    nodes.push_back(&node);
  }
  return nodes;
}

inline void CutPower(const Nodes& nodes) {
  for (Node* node : nodes) {
    node->machine.LosePower();
  }
}

// Yields a function that stops the site, and puts its nodes' disks back as they are now.
inline std::function<void()> SnapshotOfDisks(Site& site) {
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : site.nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  return [images] {
    for (const auto& [node, image] : images) {
      node->machine.LosePower();
      node->machine.drive().Restore(image);
    }
  };
}

class LostEtcdTest : public testing::Test {
 protected:
  static constexpr LogId kLog = Scenario::kLog;

  void Start(Plan plan, const std::string& name = "primary") {
    scenario_.emplace(std::move(plan));
    user_.emplace(*scenario_);
    site_ = &scenario_->site(name);
  }

  Result<> TryToRecover(bool force = false) {
    scenario_->RunFor(3s);
    return scenario_->Attempt(user_->Recover(*site_, ListedNodes(*site_), force));
  }

  std::vector<CopyId> CopiesOn(Node& node, LogId log, std::optional<StreamKind> kind) {
    auto list = scenario_->Attempt(Call(node, ListCopies{log}));
    std::vector<CopyId> copies;
    for (const StoredCopy& copy : list.ok() ? list->copies : std::vector<StoredCopy>{}) {
      if (!kind || copy.id.kind == *kind) copies.push_back(copy.id);
    }
    return copies;
  }

  template <class Request>
  Task<typename Request::Reply> Call(Node& node, const Request& request) {
    return site_->admin().network().Call(AnyoneAt(node.machine.address()), request);
  }

  // The nodes with any copy of the log, or of this kind.
  Nodes HoldersOf(LogId log, std::optional<StreamKind> kind = {}) {
    Nodes nodes = AllOf(*site_);
    std::erase_if(nodes, [&](Node* node) { return CopiesOn(*node, log, kind).empty(); });
    return nodes;
  }

  void Erase(Node& node, LogId log, std::optional<StreamKind> kind = {}) {
    const DeleteCopies request{Epoch{UINT64_MAX}, CopiesOn(node, log, kind)};
    ASSERT_TRUE(scenario_->Attempt(Call(node, request)).ok());
  }

  // The whole site loses power, and returns without etcd's contents and these disks.
  void LoseEtcdAnd(const Nodes& wiped) {
    CutPower(AllOf(*site_));
    site_->etcd().Wipe();
    for (Node* node : wiped) {
      node->machine.drive().Wipe();
    }
    site_->BootStopped();
  }

  void ExpectClosed(std::string_view reason, LogId log = kLog) {
    scenario_->RunFor(20s);
    EXPECT_EQ(site_->Owner(log), nullptr);
    EXPECT_NE(scenario_->Describe().find(reason), std::string::npos) << scenario_->Describe();
  }

  // Two holders miss the log's move to other nodes. Yields them.
  Nodes LeaveTwoBehind() {
    Nodes stale = HoldersOf(kLog, StreamKind::kDirectory);
    std::erase(stale, &scenario_->Owner(*site_));
    stale[1] = &scenario_->Owner(*site_);
    stale.resize(2);
    CutPower(stale);
    return stale;
  }

  std::optional<Scenario> scenario_;
  std::optional<Operator> user_;
  Site* site_ = nullptr;
};

}  // namespace harbor::simulate
