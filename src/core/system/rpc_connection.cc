#include "core/system/rpc_connection.h"

namespace harbor {
namespace {

// On a slow link a ping can wait long behind a large message, so its receiver speaks up unasked.
constexpr Duration kShowProgressEvery = 250ms;
// When a cluster's old authority is withdrawn, callers get this long to move to new connections.
constexpr Duration kTimeToMove = 30s;

}  // namespace

RpcConnection::RpcConnection(AsioLoop& loop, TlsCredentials& credentials)
    : loop_(loop),
      channel_(std::make_shared<TlsChannel>(loop, credentials, static_cast<User&>(*this))),
      last_progress_shown_(loop.Now()) {
  channel_->WantToWrite();  // The preface.
}

void RpcConnection::ReviewTrust() {
  if (distrusted() || trust_ == Trust::kNone || channel_->trust() == trust_) return;
  ends_at_ = loop_.Now() + (trust_ == Trust::kOwnCluster ? kTimeToMove : 0s);
}

void RpcConnection::Send(WireMessage message) {
  writer_.Push(std::move(message));
  channel_->WantToWrite();
}

void RpcConnection::SendSignal(FrameKind kind) {
  writer_.PushSignal(kind);
  channel_->WantToWrite();
}

void RpcConnection::OnSecured() {
  trust_ = channel_->trust();
  if (trust_ == Trust::kNone) Fail(Fault::kUnreachable, "its authority is no longer trusted");
  OnTrusted();
}

void RpcConnection::ShowProgress() {
  if (channel_->last_heard() - last_progress_shown_ < kShowProgressEvery) return;
  last_progress_shown_ = channel_->last_heard();
  SendSignal(FrameKind::kPong);
}

void RpcConnection::OnBytes(BytesView bytes) {
  while (!bytes.empty()) {
    std::optional<WireMessage> message = reader_.Next(bytes);
    if (!message) {
      ShowProgress();
    } else if (message->kind == FrameKind::kPing) {
      SendSignal(FrameKind::kPong);
    } else if (message->kind != FrameKind::kPong) {
      OnMessage(std::move(*message));
    }
  }
}

}  // namespace harbor
