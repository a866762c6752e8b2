#include "front/resp/jobs/command.h"

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using CallTest = SessionTest;

TEST_F(CallTest, ARejectionTakesBackHalfOfAReply) {
  const Command halting{"halting", "", 2, Access::kReadOnly, kOneKey, [](const Call& call) {
                          call.reply.Array(2);
                          call.reply.Integer(1);
                          Reject("WRONGTYPE no");
                        }};
  Bytes text = "+earlier\r\n";
  Reply reply(text, Protocol::kResp2);
  const auto reading = Reading::Create(router.store(0).rows, WallNow());
  const BytesView args[] = {"halting", "b"};
  Duration script_time{};
  const Call call{reading->transaction(), args,       reply, node().jobs->cursors,
                  node().jobs->scripts,   script_time};
  EXPECT_THROW(call.Run(halting), Rejection);
  EXPECT_EQ(text, "+earlier\r\n");
}

class IdleTime : public SessionTest {
 protected:
  // The messages that are half a minute idle, after an outage of a minute.
  Bytes IdleAfterOutage() {
    Connect().Ask("XADD b 1 f v;XGROUP CREATE b g 0;XREADGROUP GROUP g ann STREAMS b >");
    LogTime time(WallNow() + 10);
    time.gaps.Add({.at_ms = WallNow(), .length_ms = 60'000}, SpellId{1});
    Bytes text;
    Reply reply(text, Protocol::kResp2);
    const auto reading = Reading::Create(router.store(0).rows, time);
    const BytesView args[] = {"xpending", "b", "g", "IDLE", "30000", "-", "+", "1"};
    Duration script_time{};
    Call{reading->transaction(), args,       reply, node().jobs->cursors,
         node().jobs->scripts,   script_time}
        .Run(ResolveCommand(args));
    return text;
  }
};

TEST_F(IdleTime, CountsAMeasuredOutage) {
  EXPECT_THAT(IdleAfterOutage(), testing::HasSubstr("ann"));
}

}  // namespace
}  // namespace harbor::resp
