#include "log/execute/job_line.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr size_t kCommit = 2 * kMiB;

struct NamedJob final : Job {
  void Run(Transaction&) override {}
  size_t input_bytes() const override { return bytes; }
  const void* sender() const override { return from; }
  Account account() const override { return Account(name[0]); }
  bool upkeep() const override { return name[0] == 'd'; }

  std::string name;
  size_t bytes = 0;
  const void* from = nullptr;
};

class JobLineTest : public testing::Test {
 protected:
  // A name's first letter is its sender.
  void Add(const std::string& name, size_t bytes) {
    const auto job = std::make_shared<NamedJob>();
    job->name = name;
    job->bytes = bytes;
    job->from = &senders_.at(name[0] - 'a');
    line_.Add({{job, nullptr}, {}});
  }

  std::string Order(bool with_large = true) const {
    std::string names;
    for (const auto& [job, rows, may_read] : line_.First(with_large)) {
      names += (names.empty() ? "" : " ") + dynamic_cast<NamedJob&>(*job).name;
    }
    return names;
  }

  std::array<char, 4> senders_{};
  JobLine line_;
};

TEST_F(JobLineTest, JobsPassOnlyOtherSendersLargeOnes) {
  Add("a1", kMaxValueBytes);
  Add("a2", 1);
  Add("b1", kMiB);
  Add("b2", kMaxValueBytes);
  Add("c1", 1);
  EXPECT_EQ(Order(/*with_large=*/false), "");
  line_.PassLargeJobs();
  EXPECT_EQ(Order(), "b1 c1 a1 a2 b2");
  EXPECT_EQ(Order(/*with_large=*/false), "b1 c1");
}

TEST_F(JobLineTest, SmallJobsGetAQuarterOfACommitOnceThereIsABacklog) {
  Add("a1", kMiB);
  Add("a2", 1);
  Add("b1", kCommit / 8);
  line_.PassBacklog(kCommit);
  EXPECT_EQ(Order(), "a1 a2 b1");

  Add("c1", kMiB);
  Add("d1", kCommit / 8);
  Add("b2", 1);
  line_.PassBacklog(kCommit);
  EXPECT_EQ(Order(), "b1 d1 a1 a2 c1 b2");
}

TEST_F(JobLineTest, ThoseThatUsedLeastGoFirstAndUpkeepEveryOtherTime) {
  for (const char* name : {"a1", "b1", "d1", "a2", "c1", "b2"}) {
    Add(name, 1);
  }
  Shares shares;
  shares.Charge(Account('a'), {.bytes = 2 * kMiB});
  shares.Charge(Account('b'), {.time = 10ms});
  line_.OrderBy(shares);
  EXPECT_EQ(Order(), "d1 c1 b1 b2 a1 a2");
  line_.OrderBy(shares);
  EXPECT_EQ(Order(), "c1 b1 b2 a1 a2 d1");
  EXPECT_EQ(line_.PassHeavySenders(shares, kMiB), 3);

  shares.Fade(Instant(1min));
  EXPECT_EQ(line_.PassHeavySenders(shares, kMiB), 5);
}

TEST_F(JobLineTest, SmallJobsThatEachFillACommitStarveNoOther) {
  Add("a1", kCommit + 1);
  for (const char* expected : {"b1 a1", "a1 b1"}) {
    Add("b1", 1);
    line_.PassBacklog(kCommit);
    EXPECT_EQ(Order(), expected);
    line_.TakeStarted(1);
  }
}

}  // namespace
}  // namespace harbor
