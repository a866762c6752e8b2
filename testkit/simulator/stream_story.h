#pragma once

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

// Runs of faults around a primary's landing streams, in orders that independent strikes too seldom
// draw. It needs a scenario of its own, made from DrawPlan.
class StreamStory {
 public:
  // Its logs are slow to store what has landed.
  static Plan DrawPlan(sim::Rng& rng);

  explicit StreamStory(Scenario& scenario);
  ~StreamStory();
  void Tell();

 private:
  // Within tolerance, so everything must settle afterwards.
  void DeposeOwnerUnawares();
  void TakeStep(Node& old);
  // Beyond it. Every answer must still be right, but there need not be any.
  void LoseStreamsExtent();
  void SendStreamsDisksBack();
  void AcceptLossesOfStreams();

  Scenario::Fate Intercept(const Scenario::Message& message);
  void AwaitGrant();
  // With a burst of writes, whose answers nobody awaits.
  void Burden(Node& node);
  void WriteToAllLogs();
  Extent OpenExtentOfStream();

  Scenario& scenario_;
  sim::Rng& rng_;
  Site& site_;
  std::vector<LogId> streams_;  // Of log 0's grant.
  Node* deposed_ = nullptr;     // It hears of no heir.
  bool reaches_holders_ = false;
  std::set<LogId> out_of_reach_;  // For the deposed owner.
  bool heirs_grant_is_lost_ = false;
  bool heir_collects_ = false;
  Duration collect_delay_{};
  Duration commit_delay_{};  // Of streams.
};

}  // namespace harbor::simulate
