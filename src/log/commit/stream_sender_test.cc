#include "log/commit/stream_sender.h"

#include <gtest/gtest.h>

#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

constexpr LogId kFirst{20000};
constexpr LogId kSecond{20001};

class SendingToStreams : public testing::Test {
 protected:
  SendingToStreams() {
    for (const LogId stream : {kFirst, kSecond}) {
      rig_.world.Run(Claim::Win(rig_.cluster, stream));
      takes_[stream] = 2ms;
    }
    for (int i = 0; i < 50; ++i) {
      TimeToLand();
    }
    messages_.clear();
  }

  Task<Appended> Answer(AppendPieces request) {
    messages_.emplace_back(request.stream, request.batches.size());
    co_await Sleep(takes_[request.stream]);
    co_return Appended{refuses_[request.stream]};
  }

  Future<bool> Send() { return sender_.Send({}, {kFirst, kSecond}); }
  bool Lands(const Future<bool>& batch) { return rig_.world.Run(batch.Get()); }
  Duration TimeToLand() {
    const Instant began = Now();
    EXPECT_TRUE(Lands(Send()));
    return Now() - began;
  }

  using Messages = std::vector<std::pair<LogId, size_t>>;

  LogRig rig_{{1, 2}, 4};
  std::map<LogId, Duration> takes_;
  std::map<LogId, std::vector<uint32_t>> refuses_;
  Messages messages_;
  StreamSender sender_{rig_.cluster, std::bind_front(&SendingToStreams::Answer, this)};
};

TEST_F(SendingToStreams, BatchesOfOneTurnShareAMessageAndOnlyARefusedOneGoesOn) {
  refuses_[kFirst] = {1};
  for (const Future<bool>& batch : {Send(), Send(), Send()}) {
    EXPECT_TRUE(Lands(batch));
  }
  EXPECT_EQ(messages_, (Messages{{kFirst, 3}, {kSecond, 1}}));
}

TEST_F(SendingToStreams, AStalledStreamDelaysOneBatchAndIsUsedAgainOnceItAnswers) {
  takes_[kFirst] = 1s;
  EXPECT_LT(TimeToLand(), 15ms);
  EXPECT_LT(TimeToLand(), 3ms);
  takes_[kFirst] = 2ms;
  rig_.world.RunFor(1s);
  EXPECT_LT(TimeToLand(), 3ms);
  EXPECT_EQ(messages_, (Messages{{kFirst, 1}, {kSecond, 1}, {kSecond, 1}, {kFirst, 1}}));
}

TEST_F(SendingToStreams, ALateReceiptStillCountsIfTheSecondStreamRefuses) {
  takes_[kFirst] = 25ms;
  refuses_[kSecond] = {0};
  EXPECT_GE(TimeToLand(), 25ms);
}

TEST_F(SendingToStreams, GivesUpSoonIfBothStallAndThenAtOnce) {
  takes_[kFirst] = takes_[kSecond] = 1s;
  const Instant began = Now();
  EXPECT_FALSE(Lands(Send()));
  EXPECT_LT(Now() - began, 55ms);  // One patience for the first, and four for the second.
  const Future<bool> next = Send();
  EXPECT_TRUE(next.ready() && !Lands(next));
  EXPECT_EQ(messages_.size(), 2);
}

}  // namespace
}  // namespace harbor
