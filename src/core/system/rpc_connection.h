#pragma once

#include "core/system/frames.h"
#include "core/system/tls_channel.h"

namespace harbor {

// What both ends of a connection between nodes share: messages over TLS, and signs of life.
class RpcConnection : private TlsChannel::User {
 public:
  using Trust = TlsChannel::Trust;

  // The most that one connection queues for sending.
  static constexpr size_t kMaxQueuedBytes = 128 * kMiB;

  RpcConnection(AsioLoop& loop, TlsCredentials& credentials);
  RpcConnection(const RpcConnection&) = delete;
  virtual ~RpcConnection() { channel_->Close(); }

  // Notes whether the other side has lost the trust that it had when it connected.
  void ReviewTrust();
  // Whether it has, and the time for finishing calls is over.
  bool MustEnd() const { return loop_.Now() >= ends_at_; }
  bool distrusted() const { return ends_at_ != kNever; }
  // Ends the connection as if it had broken, which may destroy this object.
  void Drop(const Error& why) { OnClosed(why); }

 protected:
  virtual void OnTrusted() {}
  virtual void OnMessage(WireMessage message) = 0;
  // Must have the owner destroy this object.
  void OnClosed(const Error& why) override = 0;

  bool HasRoomFor(size_t bytes) const { return writer_.bytes() + bytes <= kMaxQueuedBytes; }
  void Send(WireMessage message);
  void SendSignal(FrameKind kind);

  AsioLoop& loop_;
  const std::shared_ptr<TlsChannel> channel_;
  FrameWriter writer_;
  Trust trust_ = Trust::kNone;

 private:
  void OnSecured() override;
  void OnBytes(BytesView bytes) override;
  void OnPartOfRecord() override { ShowProgress(); }
  void ShowProgress();
  bool Fill(Bytes& out, size_t limit) override { return writer_.Fill(out, limit); }

  FrameReader reader_;
  Instant ends_at_ = kNever;
  Instant last_progress_shown_;
};

}  // namespace harbor
