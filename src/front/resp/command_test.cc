#include "front/resp/command.h"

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

}  // namespace
}  // namespace harbor::resp
