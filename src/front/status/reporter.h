#pragma once

#include "front/status/complaints.h"
#include "node/core.h"

namespace harbor {

// Samples one node each second, logs its troubles, and serves front/status/reading.h. Destroyed
// before its Core.
class Reporter {
 public:
  explicit Reporter(Core& core, std::function<WallMs()> certificate_expiry = {});

  NodeReading Read();
  const Totals& totals() const { return meter_.totals(); }

 private:
  static Task<NodeReading> AnswerReading(std::weak_ptr<Reporter*> reporter);
  static Task<GetNodeView::Reply> AnswerView(Core& core);
  Task<> Sample();

  Core& core_;
  std::function<WallMs()> certificate_expiry_;
  Meter meter_;
  Complaints complaints_;
  // Handlers stay registered for as long as the Core lives, so they hold this weakly.
  std::shared_ptr<Reporter*> self_ = std::make_shared<Reporter*>(this);
  Scope scope_;
};

}  // namespace harbor
