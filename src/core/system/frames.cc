#include "core/system/frames.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace harbor {
namespace {

constexpr BytesView kMagic = "HRBR";
constexpr size_t kLeastPart = kKiB;

size_t MemoryOf(const WireMessage& message) { return sizeof message + message.body.size(); }

void AppendHeader(Bytes& out, const FrameHeader& header) {
  out.append(reinterpret_cast<const char*>(&header), sizeof header);
}

void AppendEnvelope(Bytes& out, const Envelope& envelope) {
  AppendHeader(out, {.kind = FrameKind::kEnvelope});
  for (const Party& party : {envelope.from, envelope.to}) {
    const WireParty wire{Raw(party.cluster), Raw(party.node), Raw(party.incarnation)};
    out.append(reinterpret_cast<const char*>(&wire), sizeof wire);
  }
}

Party ParseParty(const char* bytes) {
  WireParty wire{};
  std::memcpy(&wire, bytes, sizeof wire);
  return {ClusterId{wire.cluster.value()}, NodeId{wire.node.value()},
          Incarnation{wire.incarnation.value()}};
}

std::string Describe(WireVersions versions) {
  if (versions.oldest == versions.newest) return fmt::format("version {}", versions.newest);
  return fmt::format("versions {} to {}", versions.oldest, versions.newest);
}

void RequireSharedVersion(WireVersions theirs) {
  if (theirs.oldest <= kWireVersions.newest && theirs.newest >= kWireVersions.oldest) return;
  Fail(Fault::kRefused, "the other side speaks wire {}; this build speaks {}; upgrade {}",
       Describe(theirs), Describe(kWireVersions),
       theirs.newest < kWireVersions.oldest ? "the other side" : "this side");
}

// Moves bytes from `input` until `out` has `size`. Returns whether it has.
bool FillTo(Bytes& out, size_t size, BytesView& input) {
  const BytesView taken = input.substr(0, size - out.size());
  out += taken;
  input.remove_prefix(taken.size());
  return out.size() == size;
}

void RequireFormat(bool holds) {
  if (!holds) Fail(Fault::kUnreachable, "the other side sent a malformed frame");
}

bool IsSignal(FrameKind kind) { return kind == FrameKind::kPing || kind == FrameKind::kPong; }

}  // namespace

FrameWriter::FrameWriter()
    : preface_(Bytes(kMagic) + static_cast<char>(kWireVersions.newest) +
               static_cast<char>(kWireVersions.oldest)) {}

void FrameWriter::Push(WireMessage message) {
  bytes_ += MemoryOf(message);
  queues_[Raw(message.priority)].messages.push_back(std::move(message));
}

void FrameWriter::PushSignal(FrameKind kind) {
  if (std::ranges::count(signals_, kind) == 0) signals_.push_back(kind);
}

void FrameWriter::Withdraw(Priority priority, uint64_t call) {
  Queue& queue = queues_[Raw(priority)];
  // Requests are queued in the order of their numbers.
  const auto found = std::ranges::find_if(
      queue.messages, [call](const WireMessage& message) { return message.call >= call; });
  if (found == queue.messages.end() || found->call != call) return;
  if (found == queue.messages.begin() && queue.sent > 0) return;
  bytes_ -= MemoryOf(*found);
  queue.messages.erase(found);
}

bool FrameWriter::Fill(Bytes& out, size_t limit) {
  out += preface_;
  preface_.clear();
  for (const FrameKind kind : signals_) {
    AppendHeader(out, {.kind = kind});
  }
  signals_.clear();
  for (Queue& queue : queues_) {
    while (!queue.messages.empty() && out.size() < limit) {
      AppendFrame(queue, out, limit - out.size());
    }
  }
  return bytes_ > 0;
}

void FrameWriter::AppendFrame(Queue& queue, Bytes& out, size_t room) {
  const WireMessage& message = queue.messages.front();
  const bool first = queue.sent == 0;
  if (first && std::exchange(envelope_, message.envelope) != message.envelope) {
    AppendEnvelope(out, envelope_);
  }
  const BytesView method = first ? BytesView(message.method) : BytesView();
  // A few bytes too many would cost another TLS record, and another packet.
  const size_t head = sizeof(FrameHeader) + method.size();
  const size_t most = std::max(room, head + kLeastPart) - head;
  const BytesView part = BytesView(message.body).substr(queue.sent, most);
  AppendHeader(out, {.kind = first ? message.kind : FrameKind::kMore,
                     .priority = message.priority,
                     .fault = message.fault,
                     .method_bytes = static_cast<uint8_t>(method.size()),
                     .part_bytes = static_cast<uint32_t>(part.size()),
                     .body_bytes = static_cast<uint32_t>(message.body.size()),
                     .call = message.call});
  out += method;
  out += part;
  queue.sent += part.size();
  if (queue.sent < message.body.size()) return;
  bytes_ -= MemoryOf(message);
  queue.messages.pop_front();
  queue.sent = 0;
}

std::optional<WireMessage> FrameReader::Next(BytesView& input) {
  if (expecting_ == Expecting::kPreface && !ReadPreface(input)) return std::nullopt;
  while (true) {
    if (expecting_ == Expecting::kEnvelope && !ReadEnvelope(input)) return std::nullopt;
    if (expecting_ == Expecting::kHeader) {
      if (!FillTo(head_, sizeof frame_, input)) return std::nullopt;
      std::memcpy(&frame_, head_.data(), sizeof frame_);
      head_.clear();
      if (IsSignal(frame_.kind)) return WireMessage{.kind = frame_.kind};
      if (frame_.kind == FrameKind::kEnvelope) {
        expecting_ = Expecting::kEnvelope;
        continue;
      }
      BeginFrame();
      expecting_ = Expecting::kPayload;
    }
    std::optional<Unfinished>& unfinished = unfinished_[Raw(frame_.priority)];
    WireMessage& message = unfinished->message;
    if (!FillTo(message.method, method_end_, input) || !FillTo(message.body, body_end_, input)) {
      return std::nullopt;
    }
    expecting_ = Expecting::kHeader;
    if (body_end_ < unfinished->body_bytes) continue;
    WireMessage whole = std::move(message);
    unfinished.reset();
    return whole;
  }
}

bool FrameReader::ReadPreface(BytesView& input) {
  const bool whole = FillTo(head_, kMagic.size() + sizeof(WireVersions), input);
  if (head_.size() <= kMagic.size()) return false;
  if (!head_.starts_with(kMagic)) {
    Fail(Fault::kUnreachable, "the other side does not speak Harbor's node protocol");
  }
  const auto newest = static_cast<uint8_t>(head_[kMagic.size()]);
  // Version 1 sends no second number.
  if (newest == 1) RequireSharedVersion({.newest = 1, .oldest = 1});
  if (!whole) return false;
  RequireSharedVersion({.newest = newest, .oldest = static_cast<uint8_t>(head_.back())});
  head_.clear();
  expecting_ = Expecting::kHeader;
  return true;
}

bool FrameReader::ReadEnvelope(BytesView& input) {
  if (!FillTo(head_, 2 * sizeof(WireParty), input)) return false;
  envelope_ = {ParseParty(head_.data()), ParseParty(head_.data() + sizeof(WireParty))};
  head_.clear();
  expecting_ = Expecting::kHeader;
  return true;
}

void FrameReader::BeginFrame() {
  RequireFormat(frame_.kind >= FrameKind::kRequest && frame_.kind <= FrameKind::kMore);
  RequireFormat(Raw(frame_.priority) < kPriorities && frame_.body_bytes <= kMaxMessageBytes);
  std::optional<Unfinished>& unfinished = unfinished_[Raw(frame_.priority)];
  if (frame_.kind == FrameKind::kMore) {
    RequireFormat(unfinished && unfinished->message.call == frame_.call);
    RequireFormat(frame_.method_bytes == 0);
  } else {
    RequireFormat(!unfinished);
    unfinished = {{frame_.kind, frame_.priority, frame_.fault, frame_.call}, frame_.body_bytes};
    unfinished->message.envelope = envelope_;
    unfinished->message.body.reserve(frame_.body_bytes);
  }
  method_end_ = unfinished->message.method.size() + frame_.method_bytes;
  body_end_ = unfinished->message.body.size() + frame_.part_bytes;
  RequireFormat(body_end_ <= unfinished->body_bytes);
}

}  // namespace harbor
