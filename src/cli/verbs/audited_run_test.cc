#include "cli/verbs/audited_run.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(AuditedRun, AVerbThatNobodyHasListedIsRecorded) {
  EXPECT_TRUE(IsAudited("a new verb", {.config_path = "dr.toml"}));
  EXPECT_FALSE(IsAudited("a new verb", {.config_path = "dr.toml", .is_dry_run = true}));
  EXPECT_FALSE(IsAudited("status", {.config_path = "dr.toml"}));
}

TEST(AuditedRun, LeavesOutLoginsAndQueries) {
  const std::pair<std::string, std::string> cases[] = {
      {"redis://host:1/0", "redis://host:1/0"},
      {"redis://ann:secret@host", "redis://***@host"},
      {"--from=rediss://:se@cr/et@host", "--from=rediss://***@host"},
      {"host:1,password=secret", "host:1,password=***"},
      {"--from=host:1,ssl=true,Password=secret", "--from=host:1,ssl=***"},
      {"host:1;pwd=secret", "host:1;pwd=***"},
      {"host:1,password=sec@ret", "***"},
      {"ann:secret,password=x@host", "***"},
      {"ann:secret@host", "***@host"},
      {"--from=ann:secret@host", "--from=***@host"},
      {"s3://bucket/path?key=secret", "s3://bucket/path?***"},
      {"redis://ann:sec?ret@host", "redis://***"},
      {"redis://host?password=sec@ret", "redis://***"}};
  for (const auto& [word, shown] : cases) {
    EXPECT_EQ(WithoutSecrets({"import", word}), "import " + shown);
  }
}

TEST(AuditedRun, AnArgumentCannotPassForAnotherLine) {
  EXPECT_EQ(WithoutSecrets({"peer", "a b\n\x1b", ""}), R"(peer "a b\n\x1b" "")");
}

}  // namespace
}  // namespace harbor
