#include <gtest/gtest.h>

#include "log/state/rows.h"
#include "testkit/fakes/log_rig.h"
#include "testkit/world/sim_loop.h"

namespace harbor {
namespace {

constexpr Duration kColdRead = 2s;

// Adds one to a key, and may pad the log with a value of its own.
struct Increment final : Job {
  void Run(Transaction& transaction) override {
    count = std::atoi(transaction.Get(key).value.c_str()) + 1;
    transaction.SetString(key, std::to_string(count), 0);
    if (padding > 0) transaction.SetString("padding", Bytes(padding, 'x'), 0);
    transaction.EndEntry();
    ran = true;
  }
  bool brief() const override { return true; }
  size_t input_bytes() const override { return padding; }
  const void* sender() const override { return from; }
  Account account() const override { return Account{reinterpret_cast<uintptr_t>(from)}; }
  Duration time_taken() const override { return takes; }
  void Foresee(std::vector<ReadHint>& hints) const override {
    if (foreseen) hints.push_back({key});
  }

  Bytes key;
  const void* from = nullptr;
  size_t padding = 0;
  Duration takes{};
  bool foreseen = true;
  int count = 0;
  bool ran = false;
  Future<Position> done;
};

// Sets a key to a string, or one field of it.
struct Overwrite final : Job {
  Overwrite(Bytes key, bool as_hash) : key(std::move(key)), as_hash(as_hash) {}

  void Run(Transaction& transaction) override {
    if (as_hash) {
      had_field = transaction.SetField(key, "field", "value");
    } else {
      transaction.SetString(key, "value", 0);
    }
    transaction.EndEntry();
  }
  bool blind() const override { return !as_hash; }
  const void* sender() const override { return nullptr; }
  void Foresee(std::vector<ReadHint>& hints) const override {
    hints.push_back({.key = key, .only_replaced = !as_hash});
    ++looks;
  }

  const Bytes key;
  const bool as_hash;
  bool had_field = false;
  mutable int looks = 0;
};

// Keys that start with "cold" always miss the caches.
class Pipelining : public testing::Test {
 protected:
  Pipelining() {
    rig_.engine.misses = [](BytesView row_key) { return row_key.substr(1).starts_with("cold"); };
    rig_.engine.wait = [this] {
      ++cold_reads_;
      sim::SimLoop::Current().Block(std::exchange(next_read_, kColdRead));
    };
  }

  void Open() {
    context_ = rig_.Win();
    log_ = rig_.Open(*context_);
    Await(Send(0, "first"));
  }

  std::shared_ptr<Increment> Send(size_t sender, Bytes key, size_t padding = 0,
                                  bool foreseen = true) {
    const auto job = std::make_shared<Increment>();
    job->key = std::move(key);
    job->from = &senders_.at(sender);
    job->padding = padding;
    job->foreseen = foreseen;
    job->done = log_->executor.Submit(job);
    return job;
  }

  Position Await(const std::shared_ptr<Increment>& job) { return rig_.world.Run(job->done.Get()); }
  void RunFor(Duration time) { rig_.world.Run(Pause(time)); }
  template <class Condition>
  void RunUntil(Condition holds) {
    for (const Instant give_up = Now() + 10s; !holds() && Now() < give_up;) {
      RunFor(10us);
    }
    ASSERT_TRUE(holds());
  }

  LogRig rig_{{1, 2}, 4, Role::kPrimary};
  std::array<char, 8> senders_{};
  size_t cold_reads_ = 0;
  Duration next_read_ = kColdRead;
  std::unique_ptr<LogContext> context_;
  std::unique_ptr<OpenLog> log_;
};

TEST_F(Pipelining, AColdKeyDelaysOnlyItsOwnSender) {
  Open();
  const auto cold = Send(0, "cold");
  const auto behind = Send(0, "warm");
  const auto other = Send(1, "warm");
  const Instant start = Now();
  Await(other);
  EXPECT_LT(Now() - start, kColdRead / 2);
  EXPECT_FALSE(behind->ran);
  EXPECT_LT(Await(cold), Await(behind));
  EXPECT_EQ(other->count, 1);
  EXPECT_EQ(behind->count, 2);
  EXPECT_EQ(cold_reads_, 1);
}

TEST_F(Pipelining, AFetchedRowDoesNotHideWhatWasAppliedMeanwhile) {
  Open();
  const auto slow = Send(0, "cold");
  RunFor(10ms);
  for (int i = 0; i < 3; ++i) {
    next_read_ = 1ms;
    Await(Send(1, "cold"));
    RunFor(100ms);
  }
  ASSERT_FALSE(slow->ran);
  ASSERT_EQ(log_->applier.applied(), log_->entries.last());
  Await(slow);
  EXPECT_EQ(slow->count, 4);
  EXPECT_EQ(cold_reads_, 4);
}

TEST_F(Pipelining, ARowIsReadAgainIfTooMuchWasWrittenMeanwhile) {
  rig_.options.tail_bytes = 4 * kKiB;
  Open();
  const auto slow = Send(0, "cold");
  RunFor(10ms);
  next_read_ = 1ms;
  Await(Send(1, "cold", 8 * kKiB));
  RunFor(100ms);
  Await(slow);
  EXPECT_EQ(slow->count, 2);
  EXPECT_EQ(cold_reads_, 3);
}

TEST_F(Pipelining, ABlindWriteIsFetchedForOnlyIfItMayReplaceAHash) {
  Open();
  const auto write = [this](Bytes key, bool as_hash) {
    const auto job = std::make_shared<Overwrite>(std::move(key), as_hash);
    rig_.world.Run(log_->executor.Submit(job).Get());
    RunFor(100ms);
    return job->looks;
  };
  EXPECT_EQ(write("string", false), 0);
  write("hash", true);
  EXPECT_EQ(write("string", false), 1);  // In the filters.
  EXPECT_GT(write("hash", false), 1);
}

TEST_F(Pipelining, ABlindWriteDropsAHashThatCameAfterTheFiltersWereAsked) {
  Open();
  const auto send = [this](Bytes key, bool as_hash) {
    return log_->executor.Submit(std::make_shared<Overwrite>(std::move(key), as_hash));
  };
  rig_.world.Run(send("other", true).Get());
  std::ignore = send("key", true);
  std::ignore = send("cold", true);  // Meanwhile that hash is applied, and so forgotten.
  const Position last = rig_.world.Run(send("key", false).Get());
  const auto rows = rig_.world.Run(log_->applier.SnapshotFrom(last));
  EXPECT_TRUE(rows->Get(RowKey(RowKind::kString, "key")));
  EXPECT_FALSE(rows->Get(RowKey(RowKind::kHash, "key")));
  EXPECT_FALSE(rows->Get(RowKey(RowKind::kField, "key", "field")));
}

TEST_F(Pipelining, AnUnforeseenReadLeavesTheLoop) {
  Open();
  const Instant start = Now();
  const auto job = Send(0, "cold", 0, /*foreseen=*/false);
  Await(job);
  EXPECT_EQ(job->count, 1);
  EXPECT_GE(Now() - start, kColdRead);  // Only another thread's wait takes simulated time.
}

TEST_F(Pipelining, TheNextBatchRunsWhileTheLastCommits) {
  Open();
  // Otherwise a commit may be over by chance before another thread has run the next batch.
  for (auto& [id, node] : rig_.nodes) {
    node.machine.drive().sync_time = 20ms;
  }
  const Position before = log_->entries.last();
  const auto first = Send(0, "warm", kMiB);
  const auto second = Send(0, "warm", kMiB);
  const auto third = Send(0, "warm", kMiB);
  RunUntil([&] { return third->ran; });
  EXPECT_EQ(log_->entries.last(), before);
  EXPECT_FALSE(first->done.ready());
  EXPECT_EQ(Await(third), before + 3);
  EXPECT_EQ(third->count, 3);
}

TEST_F(Pipelining, ABatchThatNeverStartedToCommitIsKnownNotToHave) {
  rig_.options.commit_bytes = 1;
  Open();
  const auto first = Send(0, "warm", kMiB);
  const auto second = Send(0, "warm", kMiB);
  RunUntil([&] { return second->ran; });
  log_.reset();
  EXPECT_TRUE(rig_.world.Attempt(first->done.Get()).Is(Fault::kUnknownOutcome));
  EXPECT_TRUE(rig_.world.Attempt(second->done.Get()).Is(Fault::kNotOwner));
}

TEST_F(Pipelining, AJobPassesThoseOfSendersThatHaveHadTheirTurns) {
  Open();
  std::vector<std::shared_ptr<Increment>> slow;
  for (int i = 0; i < 60; ++i) {
    slow.push_back(Send(i % 3, "warm"));
    slow.back()->takes = Job::kTurn;
  }
  const auto quick = Send(3, "warm");
  Await(quick);
  EXPECT_LE(quick->count, 4);
  Await(slow.back());
}

TEST_F(Pipelining, OnlyHeavySendersWaitForTheEngine) {
  rig_.engine.intake_limit = kMiB;
  Open();
  std::shared_ptr<Increment> heavy;
  for (int i = 0; i < 40; ++i) {
    heavy = Send(1, "warm", kMiB);
  }
  for (int i = 0; i < 20; ++i) {
    RunFor(70ms);
    const Instant start = Now();
    Await(Send(2, "other"));
    EXPECT_LT(Now() - start, 100ms);
  }
  EXPECT_FALSE(heavy->ran);
  Await(heavy);
}

struct MakeExpiringHashes final : Job {
  void Run(Transaction& transaction) override {
    for (int i = 0; i < 100'000; ++i) {
      transaction.SetField(std::to_string(i), "f", "v");
      transaction.SetExpiry(std::to_string(i), transaction.time().After(1000));
      transaction.EndEntry();
    }
  }
};

TEST_F(Pipelining, SweepsTakeAllThatIsDueThoughEachRoundWaitsLong) {
  rig_.engine.buffer_bytes = 64 * kMiB;
  Open();
  const Position made =
      rig_.world.Run(log_->executor.Submit(std::make_shared<MakeExpiringHashes>()).Get());
  for (auto& [id, node] : rig_.nodes) {
    node.machine.drive().sync_time = 200ms;
  }
  RunFor(8s);
  const auto rows = rig_.world.Run(log_->applier.SnapshotFrom(made));
  size_t left = 0;
  rows->Scan("h", "i", [&](BytesView, BytesView) { return ++left > 0; });
  EXPECT_EQ(left, 0);
}

TEST_F(Pipelining, ManySendersKeepTheirOrderAndLoseNoUpdate) {
  rig_.options.tail_bytes = 64 * kKiB;
  Open();
  sim::Rng& rng = rig_.world.rng();
  std::vector<std::shared_ptr<Increment>> jobs;
  for (int i = 0; i < 600; ++i) {
    next_read_ = rng.OneOf<Duration>({100us, 5ms, 50ms});
    const Bytes key = fmt::format("{}{}", rng.Chance(0.3) ? "cold" : "warm", rng.Between(0, 2));
    jobs.push_back(
        Send(rng.Between(0, 7), key, rng.Chance(0.03) ? 100 * kKiB : 0, rng.Chance(0.98)));
    RunFor(rng.OneOf<Duration>({0us, 100us, 20ms}));
  }
  std::map<const void*, Position> last_of_sender;
  std::map<Bytes, std::map<Position, int>> counts;
  for (const auto& job : jobs) {
    const Position position = Await(job);
    EXPECT_LT(std::exchange(last_of_sender[job->from], position), position);
    counts[job->key][position] = job->count;
  }
  for (const auto& [key, by_position] : counts) {
    int expected = 0;
    for (const auto& [position, count] : by_position) {
      EXPECT_EQ(count, ++expected) << key;
    }
  }
}

}  // namespace
}  // namespace harbor
