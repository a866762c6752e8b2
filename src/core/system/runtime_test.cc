// The coroutine tools of src/core/runtime, which need a loop to run on.

#include "core/runtime/future.h"
#include "core/system/asio_loop.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

class Runtime : public testing::Test {
 protected:
  // Lets all that is posted run.
  void Settle() { loop_.Run(Nap()); }
  static Task<> Nap() {
    for (int turn = 0; turn < 20; ++turn) {
      co_await Sleep(50us);
    }
  }

  Task<> Note(std::string text) {
    notes_ += text;
    co_return;
  }

  Task<> NoteWhenNotified(std::string text, Instant deadline = kNever) {
    const bool notified = co_await signal_.Wait(deadline);
    notes_ += notified ? text : "timeout";
  }

  Task<> HoldLockUntilNotified(std::string text) {
    const Mutex::Guard guard = co_await mutex_.Lock();
    notes_ += text;
    co_await signal_.Wait();
  }

  Task<> NoteUnderLock(std::string text) {
    const Mutex::Guard guard = co_await mutex_.Lock();
    notes_ += text;
  }

  AsioLoop loop_;
  std::string notes_;
  Signal signal_;
  Mutex mutex_;
  Scope scope_;
};

Task<int> Count(int depth) { co_return depth == 0 ? 0 : 1 + co_await Count(depth - 1); }

Task<> Refuse() {
  co_await Sleep(0s);
  Fail(Fault::kRefused, "no");
}

Task<> HoldForever(std::shared_ptr<int> /*held*/) { co_await SleepUntil(kNever); }

TEST_F(Runtime, ATaskStartsOnlyWhenAwaited) {
  Task<> task = Note("ran");
  EXPECT_EQ(notes_, "");
  loop_.Run(std::move(task));
  EXPECT_EQ(notes_, "ran");
}

TEST_F(Runtime, TasksPassValuesAndErrorsUp) {
  EXPECT_EQ(loop_.Run(Count(1000)), 1000);
  EXPECT_TRUE(FailedWith(loop_.Run(Try(Refuse())), Fault::kRefused, "no"));
}

TEST_F(Runtime, AScopeForgetsFinishedTasksAndDestroysCancelledOnes) {
  const auto held = std::make_shared<int>();
  scope_.Spawn(Note("ran"));
  scope_.Spawn(HoldForever(held));
  EXPECT_EQ(scope_.size(), 1);
  EXPECT_EQ(held.use_count(), 2);
  scope_.Cancel();
  EXPECT_EQ(scope_.size(), 0);
  EXPECT_EQ(held.use_count(), 1);
}

TEST_F(Runtime, AScopeReportsErrors) {
  Scope scope([&](const Error& error) { notes_ += error.what(); });
  scope.Spawn(Refuse());
  Settle();
  EXPECT_EQ(notes_, "no");
}

TEST_F(Runtime, ASignalWakesItsWaitersInOrderFromTheLoop) {
  scope_.Spawn(NoteWhenNotified("a"));
  scope_.Spawn(NoteWhenNotified("b", Now() + 1h));
  signal_.Notify();
  scope_.Spawn(NoteWhenNotified("too late"));
  EXPECT_EQ(notes_, "");
  Settle();
  EXPECT_EQ(notes_, "ab");
}

TEST_F(Runtime, AWaitEndsOnceAtItsDeadline) {
  scope_.Spawn(NoteWhenNotified("notified", Now()));
  Settle();
  signal_.Notify();
  Settle();
  EXPECT_EQ(notes_, "timeout");
}

TEST_F(Runtime, AWaiterCancelledAfterNotifyNeverResumes) {
  scope_.Spawn(NoteWhenNotified("resumed", Now()));
  signal_.Notify();
  scope_.Cancel();
  Settle();
  EXPECT_EQ(notes_, "");
}

TEST_F(Runtime, AMutexServesInOrderOfArrival) {
  scope_.Spawn(HoldLockUntilNotified("a"));
  scope_.Spawn(NoteUnderLock("b"));
  scope_.Spawn(NoteUnderLock("c"));
  Settle();
  EXPECT_EQ(notes_, "a");
  signal_.Notify();
  loop_.Post([&] { scope_.Spawn(NoteUnderLock("d")); });  // Between the unlock and b's waking.
  Settle();
  EXPECT_EQ(notes_, "abcd");
  EXPECT_FALSE(mutex_.locked());
}

TEST_F(Runtime, AMutexKeepsItsOrderWhenALatecomerArrivesAsItIsHandedOn) {
  scope_.Spawn(HoldLockUntilNotified("a"));
  scope_.Spawn(HoldLockUntilNotified("b"));
  scope_.Spawn(NoteUnderLock("c"));
  signal_.Notify();
  loop_.Post([&] { scope_.Spawn(NoteUnderLock("d")); });
  Settle();
  signal_.Notify();
  Settle();
  EXPECT_EQ(notes_, "abcd");
}

TEST_F(Runtime, CancellingAHolderOrAWaiterPassesTheMutexOn) {
  Scope holder;
  Scope waiter;
  holder.Spawn(HoldLockUntilNotified("a"));
  waiter.Spawn(NoteUnderLock("b"));
  holder.Cancel();
  scope_.Spawn(NoteUnderLock("c"));
  waiter.Cancel();
  Settle();
  EXPECT_EQ(notes_, "ac");
}

TEST_F(Runtime, AFutureKeepsItsFirstOutcome) {
  const Future<int> future;
  loop_.Post([&] {
    future.Set(1);
    future.Set(Error(Fault::kTimeout, "late"));
  });
  EXPECT_EQ(loop_.Run(future.Get()), 1);
}

TEST_F(Runtime, BlockingCarriesErrorsBack) {
  const auto result = loop_.Run(Try(Blocking([] { Fail(Fault::kIo, "disk"); })));
  EXPECT_TRUE(FailedWith(result, Fault::kIo, "disk"));
}

TEST_F(Runtime, GatherHandsOverOutcomesAsTheyFinish) {
  const Future<int> slow;
  const Future<int> failing;
  Gather<int> gather;
  gather.Add(0, slow.Get());
  gather.Add(1, failing.Get());
  EXPECT_FALSE(loop_.Run(gather.Next(Now() + 1ms)));
  failing.Set(Error(Fault::kCorrupt, "bad"));
  slow.Set(5);

  const auto first = loop_.Run(gather.Next());
  EXPECT_EQ(first->tag, 1);
  EXPECT_TRUE(FailedWith(first->result, Fault::kCorrupt));
  EXPECT_EQ(gather.pending(), 1);
  EXPECT_EQ(*loop_.Run(gather.Next())->result, 5);
  EXPECT_FALSE(loop_.Run(gather.Next()));
}

TEST_F(Runtime, GatherCancelsWhatIsLeft) {
  const auto held = std::make_shared<int>();
  {
    Gather<> gather;
    gather.Add(0, HoldForever(held));
    EXPECT_EQ(held.use_count(), 2);
  }
  EXPECT_EQ(held.use_count(), 1);
}

}  // namespace
}  // namespace harbor
