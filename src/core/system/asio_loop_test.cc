#include "core/system/asio_loop.h"

#include <boost/asio/post.hpp>
#include <latch>
#include <map>

#include "core/runtime/future.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

Task<int> Seven() { co_return 7; }

Task<> Refuse() {
  co_await Sleep(1ms);
  Fail(Fault::kRefused, "no");
}

TEST(AsioLoop, RunsTasksOneAfterAnother) {
  AsioLoop loop;
  EXPECT_EQ(Loop::current, &loop);
  EXPECT_EQ(loop.Run(Seven()), 7);
  EXPECT_TRUE(FailedWith(Attempt([&] { loop.Run(Refuse()); }), Fault::kRefused, "no"));
  EXPECT_EQ(loop.Run(Seven()), 7);
}

TEST(AsioLoop, PostsRunInOrderAndBeforeTheEndOfTheTurn) {
  AsioLoop loop;
  std::string order;
  loop.AtEndOfTurn([&] { order += "end"; });
  loop.Post([&] { order += "a"; });
  loop.Post([&] { order += "b"; });
  loop.Run(Until([&] { return order.size() == 5; }));
  EXPECT_EQ(order, "abend");
}

TEST(AsioLoop, TheNextTurnFollowsTheSendsOfThisOne) {
  AsioLoop loop;
  std::string order;
  loop.Post([&] {
    loop.PostNextTurn([&] { order += "next"; });
    loop.Post([&] {
      loop.AtEndOfTurn([&] { order += "call "; });
      // As a client's connection does.
      boost::asio::post(loop.context(), [&] { order += "reply "; });
    });
  });
  loop.Run(Until([&] { return order.ends_with("next"); }));
  EXPECT_EQ(order, "call reply next");
}

TEST(AsioLoop, LongSleepsEndTogetherAndNeverEarly) {
  AsioLoop loop;
  std::set<Instant> ends;
  const Instant start = Now();
  for (Duration time = 1ms; time < 1500ms; time += 1ms) {
    const Instant before = Now();
    const Instant end = loop.EndOfSleep(time);
    EXPECT_GE(end, before + time);
    EXPECT_LE(end, Now() + time + time / 10);
    if (time >= 500ms) ends.insert(end);
  }
  EXPECT_LE(ends.size(), 2 + (1s + Now() - start) / 50ms);
}

TEST(AsioLoop, TimersFireInOrderNeverEarlyAndNotWhenCancelled) {
  AsioLoop loop;
  const Instant start = Now();
  std::vector<int> fired;
  const auto set = [&](int ms) {
    return loop.At(start + ms * 1ms, [&, ms] {
      EXPECT_GE(Now(), start + ms * 1ms);
      fired.push_back(ms);
    });
  };
  loop.At(kNever - 1s, [] { ADD_FAILURE(); });
  set(30);
  loop.Cancel(set(5));
  set(-10);
  set(20);
  loop.Run(Until([&] { return fired.size() == 3; }));
  EXPECT_EQ(fired, (std::vector{-10, 20, 30}));
}

TEST(AsioLoop, EndlessPostingDoesNotStarveTimers) {
  AsioLoop loop;
  bool fired = false;
  Loop::Callback spin = [&] { loop.Post(spin); };
  spin();
  loop.At(Now() + 1ms, [&] { fired = true; });
  loop.Run(Until([&] { return fired; }));
  EXPECT_TRUE(fired);
}

TEST(AsioLoop, OffloadedWorkNeverWaitsBehindOtherWork) {
  constexpr int kJobs = 50;
  AsioLoop loop;
  std::latch all_running(kJobs);
  int finished = 0;
  for (int job = 0; job < kJobs; ++job) {
    loop.Offload([&] { all_running.arrive_and_wait(); }, [&] { ++finished; }, Lane::kLocal);
  }
  loop.Run(Until([&] { return finished == kJobs; }));
  EXPECT_EQ(finished, kJobs);
}

TEST(AsioLoop, OffloadedWorkIsDestroyedOnTheLoop) {
  AsioLoop loop;
  std::thread::id destroyed_on;
  std::shared_ptr<void> witness(nullptr, [&](void*) { destroyed_on = std::this_thread::get_id(); });
  loop.Offload([witness = std::move(witness)] {}, [] {}, Lane::kLocal);
  loop.Run(Until([&] { return destroyed_on != std::thread::id(); }));
  EXPECT_EQ(destroyed_on, std::this_thread::get_id());
}

TEST(AsioLoop, ServesWorkThatWaitsForItEvenWhileBeingDestroyed) {
  std::latch answered(1);
  bool finished = false;
  {
    AsioLoop loop;
    const auto work = [&] {
      loop.PostFromThread([&] { answered.count_down(); });
      answered.wait();
    };
    loop.Offload(work, [&] { finished = true; }, Lane::kLocal);
  }
  EXPECT_TRUE(finished);
}

TEST(ThreadPool, JobsInTurnShareOneThread) {
  AsioLoop loop;
  const auto thread_id = [] { return std::this_thread::get_id(); };
  const std::thread::id first = loop.Run(Blocking(thread_id));
  EXPECT_NE(first, thread_id());
  for (int job = 0; job < 100; ++job) {
    EXPECT_EQ(loop.Run(Blocking(thread_id)), first);
  }
}

TEST(ThreadPool, IdleThreadsExit) {
  AsioLoop loop;
  std::latch release(1);
  ThreadPool pool(8, 10ms);
  for (int job = 0; job < 8; ++job) {
    pool.Run([&] { release.wait(); }, [] {});
  }
  EXPECT_EQ(pool.threads(), 8);
  release.count_down();
  loop.Run(Until([&] { return pool.threads() == 0; }));
}

// OpenSSL keeps such data, and must not free it while the process exits.
TEST(ThreadPool, OutlivesItsThreadsLocalData) {
  struct SlowToFree {
    ~SlowToFree() {
      std::this_thread::sleep_for(50ms);
      ++*freed;
    }
    std::shared_ptr<std::atomic<int>> freed;
  };
  for (const Duration idle_limit : {0s, 10s}) {
    const auto freed = std::make_shared<std::atomic<int>>(0);
    std::latch all_run(4);
    const auto work = [&] {
      thread_local const SlowToFree data{freed};
      all_run.arrive_and_wait();
    };
    {
      ThreadPool pool(4, idle_limit);
      for (int job = 0; job < 4; ++job) {
        pool.Run(work, [] {});
      }
    }
    EXPECT_EQ(*freed, 4);
  }
}

TEST(ThreadPool, JobsBeyondItsThreadsWaitInOrder) {
  std::latch release(1);
  std::vector<int> order;
  {
    ThreadPool pool(1);
    pool.Run([&] { release.wait(); }, [] {});
    for (int job = 0; job < 4; ++job) {
      pool.Run([&order, job] { order.push_back(job); }, [] {});
    }
    EXPECT_EQ(pool.threads(), 1);
    release.count_down();
  }
  EXPECT_EQ(order, (std::vector{0, 1, 2, 3}));
}

TEST(ThreadPool, AFloodOfWorkOnTablesIsBoundedAndLeavesThreadsForLocalWork) {
  AsioLoop loop;
  std::latch release(1);
  std::atomic<int> started = 0;
  std::vector<Task<Done>> flood;
  flood.reserve(2000);
  for (int job = 0; job < 2000; ++job) {
    flood.push_back(BlockingOnTables([&] {
      ++started;
      release.wait();
    }));
  }
  loop.Run(Until([&] { return started >= 512; }));
  EXPECT_EQ(loop.Run(Blocking([&] { return started.load(); })), 512);
  release.count_down();
  for (Task<Done>& job : flood) {
    loop.Run(std::move(job));
  }
}

TEST(TimerHeap, MatchesASortedMap) {
  std::mt19937 random(1);
  TimerHeap heap;
  using Key = std::pair<Instant, int>;
  std::map<Key, int> model;
  std::vector<std::pair<Loop::TimerId, Key>> ever_added;
  int fired = -1;
  for (int step = 0; step < 50'000; ++step) {
    const unsigned action = random() % 8;
    if (action < 4 || model.empty()) {
      const Key key{Instant(Duration(random() % 100)), step};
      ever_added.emplace_back(heap.Add(key.first, [&, step] { fired = step; }), key);
      model[key] = step;
    } else if (action < 6) {
      const size_t age = random() % std::min<size_t>(ever_added.size(), 200);
      const auto [id, key] = ever_added.rbegin()[age];  // It may be gone already.
      heap.Remove(id);
      model.erase(key);
    } else {
      heap.PopEarliest()();
      ASSERT_EQ(fired, model.begin()->second);
      model.erase(model.begin());
    }
    ASSERT_EQ(heap.Earliest(), model.empty() ? kNever : model.begin()->first.first);
  }
}

}  // namespace
}  // namespace harbor
