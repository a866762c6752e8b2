#include "core/system/frames.h"

#include <algorithm>
#include <map>
#include <random>

#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

// Runs of three calls share one.
Envelope EnvelopeOf(uint64_t call) {
  return {{ClusterId{1}, NodeId{2}, Incarnation{3}},
          {ClusterId{4}, NodeId{5}, Incarnation{call / 3}}};
}

WireMessage Request(uint64_t call, Priority priority, Bytes body) {
  return {FrameKind::kRequest, priority,        {}, call, fmt::format("method.{}", call),
          std::move(body),     EnvelopeOf(call)};
}

Bytes Drain(FrameWriter& writer) {
  Bytes out;
  writer.Fill(out, SIZE_MAX);
  return out;
}

std::vector<uint64_t> CallsIn(BytesView wire) {
  FrameReader reader;
  std::vector<uint64_t> calls;
  while (const auto message = reader.Next(wire)) {
    calls.push_back(message->call);
  }
  return calls;
}

TEST(Frames, MessagesSurviveAnyInterleavingAndAnyCuts) {
  std::mt19937 random(1);
  FrameWriter writer;
  std::map<uint64_t, Bytes> sent;
  Bytes wire;
  for (uint64_t call = 1; call <= 300; ++call) {
    const size_t sizes[] = {0, 1, random() % 300, 64 * kKiB, random() % (200 * kKiB)};
    Bytes& body = sent[call] = Bytes(sizes[random() % 5], '\0');
    std::ranges::generate(body, std::ref(random));
    writer.Push(Request(call, static_cast<Priority>(random() % kPriorities), body));
    writer.Fill(wire, wire.size() + random() % 100);
  }
  wire += Drain(writer);
  EXPECT_EQ(writer.bytes(), 0);

  FrameReader reader;
  for (BytesView rest = wire; !rest.empty();) {
    BytesView piece = rest.substr(0, 1 + random() % 40);
    rest.remove_prefix(piece.size());
    while (const auto message = reader.Next(piece)) {
      EXPECT_EQ(message->method, fmt::format("method.{}", message->call));
      EXPECT_TRUE(message->body == sent.at(message->call));
      EXPECT_TRUE(message->envelope == EnvelopeOf(message->call));
      sent.erase(message->call);
    }
  }
  EXPECT_TRUE(sent.empty());
}

TEST(Frames, TheSidesNeedOneVersionInCommon) {
  const auto greet = [](BytesView preface) { return Attempt([&] { CallsIn(preface); }); };
  EXPECT_TRUE(greet("HRBR\4\4").ok());
  EXPECT_TRUE(greet("HRBR\7\2").ok());
  EXPECT_TRUE(FailedWith(greet("HRBR\7\5"), Fault::kRefused,
                         "speaks wire versions 5 to 7; this build speaks version 4; upgrade this"));
  EXPECT_TRUE(FailedWith(greet("HRBR\3\3"), Fault::kRefused, "speaks wire version 3; this build"));
  EXPECT_TRUE(FailedWith(greet("HRBR\1"), Fault::kRefused,
                         "speaks wire version 1; this build speaks version 4; upgrade the other"));
}

TEST(Frames, AnUrgentMessagePassesOneThatIsHalfSent) {
  FrameWriter writer;
  writer.Push(Request(1, Priority::kScrub, Bytes(kMiB, 's')));
  Bytes wire;
  writer.Fill(wire, 100 * kKiB);
  writer.Push(Request(2, Priority::kRepair, "r"));
  writer.Push(Request(3, Priority::kFlush, Bytes(kMiB, 'f')));
  EXPECT_EQ(CallsIn(wire + Drain(writer)), (std::vector<uint64_t>{3, 2, 1}));
}

TEST(Frames, OnlyAnUnsentRequestIsWithdrawn) {
  FrameWriter writer;
  for (uint64_t call = 1; call <= 3; ++call) {
    writer.Push(Request(call, Priority::kFlush, Bytes(kMiB, 'x')));
  }
  Bytes wire;
  writer.Fill(wire, 100);
  writer.Withdraw(Priority::kFlush, 1);
  writer.Withdraw(Priority::kFlush, 2);
  EXPECT_EQ(CallsIn(wire + Drain(writer)), (std::vector<uint64_t>{1, 3}));
}

TEST(Frames, DamagedBytesGiveAnErrorOrBoundedMessages) {
  FrameWriter writer;
  for (uint64_t call = 1; call <= 5; ++call) {
    WireMessage request = Request(call, Priority::kRead, "body");
    request.envelope = {};
    writer.Push(std::move(request));
  }
  const Bytes wire = Drain(writer);
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    Bytes damaged = wire;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    refused += !Attempt([&] { EXPECT_LE(CallsIn(damaged).size(), 10); }).ok();
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace harbor
