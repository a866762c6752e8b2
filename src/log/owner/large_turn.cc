#include "log/owner/large_turn.h"

namespace harbor {
namespace {

constexpr Duration kRoomCheckInterval = 5ms;
constexpr Duration kLongestWaitForRoom = 500ms;

}  // namespace

void LargeTurn::Ask() {
  if (!held() && in_line_.size() == 0) in_line_.Spawn(StandInLine());
}

Task<> LargeTurn::StandInLine() {
  // Waiting for room after the commit would hold up the log's small writes too. But those may take
  // all room that appears, so the wait is short. After it, applying holds back all writers alike.
  const Instant give_up = Now() + kLongestWaitForRoom;
  while (!applier_.HasRoomForLargeRun() && Now() < give_up) {
    const Counted waiting = context_.node->NoteWaitForRoom();
    co_await Sleep(kRoomCheckInterval);
  }
  turn_.emplace(co_await context_.node->large_commits.Await());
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
