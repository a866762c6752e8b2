#pragma once

#include "log/commit/applier.h"

namespace harbor {

// One log's leave to make a commit above kFullCommitBytes. Such a commit holds several copies of
// its entries until they are applied, so a node's logs take turns, and a slow engine holds back
// the writers.
class LargeTurn {
 public:
  // `granted` is notified when the turn begins.
  LargeTurn(LogContext& context, Applier& applier, Signal& granted)
      : context_(context), applier_(applier), granted_(granted) {}

  bool held() const { return turn_ != nullptr; }

  // Joins the node's line, unless the log is in it or has the turn.
  void Ask();
  // Asks, and waits.
  Task<> Take();
  // Waits until the commit is applied, and gives the turn back. Yields as AbsorbLargeCommit.
  Task<std::shared_ptr<const Snapshot>> End();
  // Leaves the line, or gives back a turn that was not used.
  void Drop();

 private:
  Task<> StandInLine();

  LogContext& context_;
  Applier& applier_;
  Signal& granted_;
  Credit::Loan turn_;
  Scope in_line_;
};

}  // namespace harbor
