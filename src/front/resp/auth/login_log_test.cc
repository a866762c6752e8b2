#include "front/resp/auth/login_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "testkit/world/world.h"

namespace harbor::resp {
namespace {

using testing::HasSubstr;

TEST(LoginLog, AFloodTakesAFewLinesAMinuteAndIsCounted) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  spdlog::default_logger()->sinks().push_back(sink);
  sim::World world;
  LoginLog log;
  for (int i = 0; i < 1000; ++i) {
    log.NoteFailure("flood:1", nullptr);
  }
  world.RunFor(61s);
  log.NoteFailure("later:2", nullptr);
  spdlog::default_logger()->sinks().pop_back();

  const std::vector<std::string> lines = sink->last_formatted();
  ASSERT_EQ(lines.size(), 12);
  EXPECT_THAT(lines[10], HasSubstr("990 more failed logins"));
  EXPECT_THAT(lines[11], HasSubstr("failed login from later:2"));
}

}  // namespace
}  // namespace harbor::resp
