#include <gtest/gtest.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using FollowingTest = SessionTest;

// A log may stop taking writes before its node has heard why.
TEST_F(FollowingTest, WaitsOutALogThatRefusesWrites) {
  options.users = {{.name = "app",
                    .password_hash = HashPassword("pw"),
                    .access = Access::kAdmin,
                    .follows = true}};
  Caller& caller = Connect();
  caller.Send("AUTH app pw");
  world.RunFor(100ms);
  ASSERT_EQ(caller.Replies(), "+OK");
  for (const std::string command : {"SET {b}k v", "WATCH {b}k"}) {
    router.log(0).refusal = Fault::kReadOnly;
    EXPECT_EQ(caller.Ask(command), "") << command;
    router.log(0).refusal.reset();
    world.RunFor(100ms);
    EXPECT_EQ(caller.Replies(), "+OK") << command;
  }
}

}  // namespace
}  // namespace harbor::resp
