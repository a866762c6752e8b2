#include "cluster/etcd/etcd_flags.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/error.h"

namespace harbor {
namespace {

bool HasFlag(const std::string& release, const std::string& start) {
  const auto flags = EtcdFlagsForVersion("etcd Version: " + release + "\nGit SHA: none\n");
  return std::ranges::any_of(flags, [&](const auto& flag) { return flag.starts_with(start); });
}

TEST(EtcdFlags, AreSpelledAsTheReleaseSpellsThem) {
  for (const std::string release : {"3.4.21", "3.5.21"}) {
    EXPECT_TRUE(HasFlag(release, "--experimental-watch-progress-notify-interval=1s"));
  }
  for (const std::string release : {"3.6.0", "3.7.0-rc.0", "3.10.1"}) {
    EXPECT_TRUE(HasFlag(release, "--watch-progress-notify-interval=1s"));
    EXPECT_FALSE(HasFlag(release, "--experimental"));
    EXPECT_FALSE(HasFlag(release, "--snapshot-count"));
  }
}

TEST(EtcdFlags, AreRefusedForEachReleaseThatAnswersBeforeItSyncs) {
  for (const std::string release : {"3.4.16", "3.4.20", "3.5.0", "3.5.4"}) {
    EXPECT_THROW(HasFlag(release, ""), Error) << release;
  }
  for (const std::string release : {"3.4.21", "3.4.23", "3.5.5", "3.6.0"}) {
    EXPECT_NO_THROW(HasFlag(release, "")) << release;
  }
}

TEST(EtcdFlags, AreRefusedForAnOldOrMissingProgram) {
  EXPECT_THROW(HasFlag("3.4.9", ""), Error);
  EXPECT_THROW(EtcdFlagsForVersion("usage: ..."), Error);
  EXPECT_THROW(EtcdFlagsFor("/no/such/etcd"), Error);
}

}  // namespace
}  // namespace harbor
