#include <gtest/gtest.h>

#include "log/state/rows.h"
#include "testkit/fakes/log_rig.h"
#include "testkit/fakes/sample_keys.h"
#include "testkit/world/sim_loop.h"

namespace harbor {
namespace {

constexpr size_t kKeysPerJob = 500;

// Makes collections of every type, which live for a second.
struct MakeExpiring final : Job {
  explicit MakeExpiring(size_t first) : first(first) {}

  void Run(Transaction& transaction) override {
    const auto types = std::span(kAllKeyTypes).subspan(1);
    for (size_t i = first; i < first + kKeysPerJob; ++i) {
      const Bytes key = std::to_string(i);
      StorePart(transaction, SampleKey(key, types[i % types.size()], 1));
      EXPECT_TRUE(transaction.SetExpiry(key, transaction.time().After(1000)));
      transaction.EndEntry();
    }
  }
  size_t input_bytes() const override { return 300 * kKiB; }
  Account account() const override { return Account{1}; }

  const size_t first;
};

struct SetOneString final : Job {
  void Run(Transaction& transaction) override {
    transaction.SetString("string", "value", 0);
    transaction.EndEntry();
  }
  size_t input_bytes() const override { return 100; }
  Account account() const override { return Account{2}; }
};

// A client offers 5,000 collections a second, and the sweep finds half as many.
class SlowSweep : public testing::Test {
 protected:
  SlowSweep() {
    rig_.engine.buffer_bytes = 256 * kMiB;
    rig_.engine.misses = [](BytesView row_key) {
      return row_key.starts_with(DeadlineRowKey(0, "").front());
    };
    rig_.engine.wait = [this] { sim::SimLoop::Current().Block(page_time_); };
    context_ = rig_.Win();
    log_ = rig_.Open(*context_);
    scope_.Spawn(Flood());
  }

  Task<> Flood() {
    for (;; made_ += kKeysPerJob) {
      const Instant next = Now() + 100ms;
      const Future<Position> done = log_->executor.Submit(std::make_shared<MakeExpiring>(made_));
      co_await done.Get();
      co_await SleepUntil(next);
    }
  }

  size_t Stored() {
    size_t stored = 0;
    const Bytes headers = RowKey(RowKind::kHash, "");
    rig_.world.Run(log_->applier.SnapshotFrom(log_->entries.last()))
        ->Scan(headers, PrefixEnd(headers), [&](BytesView, BytesView) { return ++stored > 0; });
    return stored;
  }

  LogRig rig_{{1, 2}, 4, Role::kPrimary};
  Duration page_time_ = 100ms;
  size_t made_ = 0;
  std::unique_ptr<LogContext> context_;
  std::unique_ptr<OpenLog> log_;
  Scope scope_;
};

TEST_F(SlowSweep, SlowsTheClientThatOutrunsItAndNoOther) {
  Duration slowest{};
  for (const Instant end = Now() + 30s; Now() < end; rig_.world.Run(Pause(100ms))) {
    const Instant began = Now();
    rig_.world.Run(log_->executor.Submit(std::make_shared<SetOneString>()).Get());
    slowest = std::max(slowest, Now() - began);
  }
  EXPECT_LT(Stored(), 40'000);
  EXPECT_GT(made_, 60'000);
  EXPECT_LT(slowest, 100ms);
}

TEST_F(SlowSweep, DoesNotStopWritesWhileItIsStuck) {
  rig_.world.Run(Pause(12s));
  page_time_ = 11s;
  const size_t before = made_;
  rig_.world.Run(Pause(10s));
  EXPECT_GE(made_ - before, 8 * kKeysPerJob);
  page_time_ = 1ms;
  rig_.world.Run(Pause(2s));
}

}  // namespace
}  // namespace harbor
