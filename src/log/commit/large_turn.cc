#include "log/commit/large_turn.h"

namespace harbor {

void LargeTurn::Ask() {
  if (!held() && in_line_.size() == 0) in_line_.Spawn(StandInLine());
}

Task<> LargeTurn::StandInLine() {
  co_await applier_.AwaitRoomForLargeRun();
  turn_ = co_await context_.node->large_commits.Take();
  granted_.Notify();
}

Task<> LargeTurn::Take() {
  Ask();
  while (!held()) {
    co_await granted_.Wait();
  }
}

Task<std::shared_ptr<const Snapshot>> LargeTurn::End() {
  auto snapshot = co_await applier_.AbsorbLargeCommit();
  Drop();
  co_return snapshot;
}

void LargeTurn::Drop() {
  in_line_.Cancel();
  turn_.reset();
}

}  // namespace harbor
