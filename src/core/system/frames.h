#pragma once

// The wire format inside TLS. Each side first sends "HRBR" and the versions it speaks, then frames.
// A long message is cut into frames, between which more urgent messages may pass.

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <list>
#include <optional>
#include <vector>

#include "core/base/error.h"
#include "core/runtime/party.h"

namespace harbor {

// A connection uses the newest version that both sides speak. A build that speaks several must
// hear the other side's before it sends a frame.
struct WireVersions {
  uint8_t newest;
  uint8_t oldest;
};
constexpr WireVersions kWireVersions{.newest = 4, .oldest = 4};

constexpr size_t kPriorities = Raw(Priority::kScrub) + 1;
constexpr size_t kMaxMethodBytes = 255;

enum class FrameKind : uint8_t {
  kRequest = 1,
  kReply = 2,
  kFailure = 3,  // The body is the error's text.
  kMore = 4,     // Continues the unfinished message of its priority.
  kPing = 5,     // Asks for a kPong.
  kPong = 6,
  kEnvelope = 7,  // Two WireParty, from and to. They hold for all requests that start after it.
};

// Followed by the method's name, and then by this frame's part of the body.
struct FrameHeader {
  FrameKind kind;
  Priority priority;
  Fault fault;
  uint8_t method_bytes;
  boost::endian::little_uint32_t part_bytes;
  boost::endian::little_uint32_t body_bytes;
  boost::endian::little_uint64_t call;
};
static_assert(sizeof(FrameHeader) == 20);

struct WireParty {
  boost::endian::little_uint64_t cluster;
  boost::endian::little_uint32_t node;
  boost::endian::little_uint64_t incarnation;
};
static_assert(sizeof(WireParty) == 20);

struct WireMessage {
  FrameKind kind{};
  Priority priority{};
  Fault fault{};
  uint64_t call = 0;
  std::string method;
  Bytes body;
  Envelope envelope;  // Of a request.
};

// Queues messages and turns them into bytes, most urgent first.
class FrameWriter {
 public:
  FrameWriter();

  void Push(WireMessage message);
  // Goes ahead of all messages. Does nothing if one of this kind is waiting.
  void PushSignal(FrameKind kind);
  // Drops a request, unless some of it has been sent.
  void Withdraw(Priority priority, uint64_t call);
  // Appends frames until `out` has `limit` bytes, or a little more. Returns whether more are
  // waiting.
  bool Fill(Bytes& out, size_t limit);
  // The memory that the queued messages take.
  size_t bytes() const { return bytes_; }

 private:
  struct Queue {
    std::list<WireMessage> messages;
    size_t sent = 0;  // Of the first message's body.
  };

  void AppendFrame(Queue& queue, Bytes& out, size_t room);

  Bytes preface_;
  Envelope envelope_;  // The last one sent.
  std::vector<FrameKind> signals_;
  std::array<Queue, kPriorities> queues_;
  size_t bytes_ = 0;
};

// Turns bytes back into messages and signals.
class FrameReader {
 public:
  // Consumes `input` up to the end of the next message. Throws kRefused if no wire version is
  // shared, and kUnreachable for bytes that break the format.
  std::optional<WireMessage> Next(BytesView& input);

 private:
  enum class Expecting { kPreface, kHeader, kEnvelope, kPayload };
  struct Unfinished {
    WireMessage message;
    size_t body_bytes = 0;
  };

  bool ReadPreface(BytesView& input);
  bool ReadEnvelope(BytesView& input);
  void BeginFrame();

  Expecting expecting_ = Expecting::kPreface;
  Bytes head_;  // As much as has arrived of the preface, a header or an envelope.
  Envelope envelope_;
  FrameHeader frame_{};
  size_t method_end_ = 0;  // The sizes of the method and the body at the end of this frame.
  size_t body_end_ = 0;
  std::array<std::optional<Unfinished>, kPriorities> unfinished_;
};

}  // namespace harbor
