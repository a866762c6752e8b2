#include <gtest/gtest.h>

#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

constexpr Duration kLife = 200ms;

struct FunctionJob final : Job {
  FunctionJob(std::function<void(Transaction&)> work, bool is_brief)
      : work(std::move(work)), is_brief(is_brief) {}
  void Run(Transaction& transaction) override { work(transaction); }
  bool brief() const override { return is_brief; }

  const std::function<void(Transaction&)> work;
  const bool is_brief;
};

// The parameter says whether reads are brief, as commands are and scripts are not.
class ReadBesideACommit : public testing::TestWithParam<bool> {
 protected:
  ReadBesideACommit() {
    const Future<Position> set = Write([](Transaction& data) {
      data.SetString("lock", "held", data.time().After(kLife / 1ms));
      data.SetString("lease", "held", data.time().After(60'000));
    });
    rig_.world.Run(set.Get());
  }

  Future<Position> Write(std::function<void(Transaction&)> work) {
    const auto entry = [work = std::move(work)](Transaction& data) {
      work(data);
      data.EndEntry();
    };
    return log_->executor.Submit(std::make_shared<FunctionJob>(entry, false));
  }

  // The write runs before the lock's deadline, and is still being committed after it.
  void PassDeadlineInCommit(Duration sync_time, std::function<void(Transaction&)> work) {
    for (auto& [id, node] : rig_.nodes) {
      node.machine.drive().sync_time = sync_time;
    }
    commit_ = Write(std::move(work));
    rig_.world.Run(Pause(kLife + 1ms));
    ASSERT_FALSE(commit_.ready());
  }

  Result<Position> Read(std::function<void(Transaction&)> work) {
    const auto job = std::make_shared<FunctionJob>(std::move(work), GetParam());
    return rig_.world.Attempt(log_->executor.Read(job));
  }

  Bytes Get(BytesView key) {
    Bytes value;
    *Read([&](Transaction& data) { value = data.Get(key).value; });
    return value;
  }

  static void CopyLock(Transaction& data) { data.SetString("copy", data.Get("lock").value, 0); }

  LogRig rig_{{1, 2}, 4, Role::kPrimary};
  std::unique_ptr<LogContext> context_ = rig_.Win();
  std::unique_ptr<OpenLog> log_ = rig_.Open(*context_);
  Future<Position> commit_;
};

TEST_P(ReadBesideACommit, ShowsNoKeyPastItsDeadline) {
  PassDeadlineInCommit(250ms, CopyLock);
  EXPECT_EQ(Get("lock"), "");
}

TEST_P(ReadBesideACommit, ShowsAKeyThatTheCommitRenews) {
  PassDeadlineInCommit(250ms, [](Transaction& data) { data.SetExpiry("lock", 0); });
  EXPECT_EQ(Get("lock"), "held");
  EXPECT_TRUE(commit_.ready());
}

TEST_P(ReadBesideACommit, ShowsAnExpiryOnlyWithTheWritesThatSawTheKey) {
  PassDeadlineInCommit(250ms, CopyLock);
  std::pair<Bytes, Bytes> seen;
  *Read([&](Transaction& data) { seen = {data.Get("copy").value, data.Get("lock").value}; });
  EXPECT_EQ(seen.first, "held");
  EXPECT_EQ(seen.second, "");
}

TEST_P(ReadBesideACommit, CountsALifeFromItsOwnTime) {
  PassDeadlineInCommit(250ms, CopyLock);
  int64_t left_ms = 0;
  *Read([&](Transaction& data) {
    left_ms = data.time().SureEnd(data.Get("lease").deadline) - data.time().now_ms;
  });
  EXPECT_LE(left_ms, 60'000 - kLife / 1ms);
}

TEST_P(ReadBesideACommit, WaitsWithoutAnExpiryOnlyIfItCannotBeStopped) {
  PassDeadlineInCommit(250ms, CopyLock);
  EXPECT_EQ(Get("lease"), "held");
  EXPECT_EQ(commit_.ready(), !GetParam());
}

TEST_P(ReadBesideACommit, ThatIsStuckRefusesOnlyTheExpiredKey) {
  PassDeadlineInCommit(20s, CopyLock);
  const Instant start = Now();
  EXPECT_TRUE(Read([](Transaction& data) { data.Get("lock"); }).Is(Fault::kUnavailable));
  EXPECT_EQ(Get("lease"), "held");
  EXPECT_LT(Now() - start, 1s);
}

INSTANTIATE_TEST_SUITE_P(, ReadBesideACommit, testing::Bool());

}  // namespace
}  // namespace harbor
