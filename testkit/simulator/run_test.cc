#include "testkit/simulator/run.h"

#include <gtest/gtest.h>

namespace harbor::simulate {
namespace {

TEST(Run, SeedReplaysExactly) {
  ShowLog("off");
  std::set<uint64_t> hashes;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const RunSummary first = RunSeed(seed);
    const RunSummary second = RunSeed(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.events, second.events) << "seed " << seed;
    hashes.insert(first.trace_hash);
  }
  EXPECT_EQ(hashes.size(), 20);
}

}  // namespace
}  // namespace harbor::simulate
