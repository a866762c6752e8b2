#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

// Their buffers have 4 MiB in all.
class SixteenLogs : public RocksTest {
 protected:
  SixteenLogs() {
    for (FakeFileStore& store : other_stores_) {
      others_.push_back(loop_.Run(factory_.Open(store)));
    }
  }

  // In entries of 1 KiB, from one flush to the next.
  Position EntriesInAFlush() {
    loop_.Run(engine_->Flush());
    const Position before = engine_->flushed().position;
    while (engine_->flushed().position == before) {
      loop_.Run(Fill(*engine_, 1, kKiB));
    }
    return engine_->flushed().position - before;
  }

  std::array<FakeFileStore, 15> other_stores_;
  std::vector<std::unique_ptr<Engine>> others_;
  const std::unique_ptr<Engine> engine_ = Open();
};

TEST_F(SixteenLogs, LeaveTheBuffersToTheOneThatIsBusy) {
  loop_.Run(Fill(*engine_, 4096, kKiB));
  EXPECT_GT(EntriesInAFlush(), 700);  // An equal share would hold under 128.
}

TEST_F(SixteenLogs, FlushOneThatHasFallenQuietAtItsNextEntry) {
  loop_.Run(Fill(*engine_, 4096, kKiB));
  loop_.Run(engine_->Flush());
  loop_.Run(Fill(*engine_, 600, kKiB));
  const Position quiet_at = engine_->applied().position;
  ASSERT_EQ(engine_->flushed().position, quiet_at - 600);
  for (size_t other = 0; other < 3; ++other) {
    loop_.Run(others_[other]->Apply(log_));
  }
  loop_.Run(Fill(*engine_, 1, 1));
  RunUntil([&] { return engine_->flushed().position > quiet_at; });
  EXPECT_EQ(engine_->flushed().position, quiet_at + 1);
}

}  // namespace
}  // namespace harbor
