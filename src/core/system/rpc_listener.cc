#include "core/system/rpc_listener.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/system/rpc_connection.h"

namespace harbor {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kHandshakeLimit = 10s;
// Failures may be queued past a connection's bound by this much, to say that it has been reached.
constexpr size_t kRoomForFailures = 8 * kMiB;

// They must not take the descriptors that the disk and trusted connections need.
size_t MostStrangers() { return std::min<size_t>(2048, sysconf(_SC_OPEN_MAX) / 8); }

}  // namespace

class RpcListener::Connection final : public RpcConnection {
 public:
  explicit Connection(RpcListener& listener)
      : RpcConnection(listener.loop_, listener.credentials_), listener_(listener) {}

  void Start(Connections::iterator place, tcp::socket socket) {
    place_ = place;
    error_code ignored;
    from_ = socket.remote_endpoint(ignored).address();
    channel_->Accept(std::move(socket));
  }

  Instant accepted() const { return accepted_; }

 private:
  void OnTrusted() override {
    listener_.trusted_.splice(listener_.trusted_.end(), listener_.strangers_, place_);
  }

  void OnMessage(WireMessage request) override {
    if (request.kind != FrameKind::kRequest) Fail(Fault::kUnreachable, "a caller sent a reply");
    if (writer_.bytes() > kMaxQueuedBytes + kRoomForFailures) {
      Fail(Fault::kRefused, "it does not read its replies");
    }
    auto respond = [weak = std::weak_ptr(*place_), call = request.call,
                    priority = request.priority](Result<Bytes> result) {
      if (const auto self = weak.lock()) self->Reply(call, priority, std::move(result));
    };
    Signer caller{trust_};
    if (trust_ != Trust::kOwnCluster) caller.is_of = channel_->signer().is_of;
    listener_.handlers_.Start(std::move(request), std::move(caller), std::move(respond));
  }

  void Reply(uint64_t call, Priority priority, Result<Bytes> result) {
    if (result.ok() && !HasRoomFor(result->size())) {
      result = Error(Fault::kTimeout, "too many replies are waiting to be sent");
    }
    if (result.ok()) return Send({FrameKind::kReply, priority, {}, call, {}, std::move(*result)});
    Send({FrameKind::kFailure, priority, result.error().fault(), call, {}, result.error().what()});
  }

  void OnClosed(const Error& why) override {
    const bool routine = why.fault() == Fault::kUnreachable && !channel_->tls_failed();
    if (!routine) {
      listener_.Warn(fmt::format("closed a connection from {}: {}", from_.to_string(), why.what()));
    }
    (trust_ == Trust::kNone ? listener_.strangers_ : listener_.trusted_).erase(place_);
  }

  RpcListener& listener_;
  const Instant accepted_ = loop_.Now();
  Connections::iterator place_;
  boost::asio::ip::address from_;
};

RpcListener::RpcListener(AsioLoop& loop, TlsCredentials& credentials, RpcHandlers& handlers,
                         const Address& bind)
    : loop_(loop), credentials_(credentials), handlers_(handlers), acceptor_(loop.context()) {
  const HostPort at = ParseHostPort(bind);
  try {
    tcp::resolver resolver(loop.context());
    const tcp::endpoint endpoint =
        *resolver.resolve(at.host, std::to_string(at.port), tcp::resolver::numeric_service).begin();
    acceptor_ = tcp::acceptor(loop.context(), endpoint, /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    Fail(Fault::kIo, "cannot listen on {} (port {}): {}", bind, at.port, error.code().message());
  }
  scope_.Spawn(AcceptForever());
}

RpcListener::~RpcListener() = default;

Task<> RpcListener::AcceptForever() {
  while (true) {
    const Future<tcp::socket> next;
    acceptor_.async_accept([next](const error_code& error, tcp::socket socket) {
      next.Set(error ? Result<tcp::socket>(Error(Fault::kIo, error.message())) : std::move(socket));
    });
    Result<tcp::socket> socket = co_await next.Outcome();
    if (!socket.ok()) {
      // Usually a lack of descriptors, which trying again at once would not cure.
      Warn(fmt::format("cannot accept a connection: {}", socket.error().what()));
      co_await Sleep(50ms);
      continue;
    }
    if (strangers_.size() >= MostStrangers()) {
      strangers_.front()->Drop(Error(Fault::kRefused, "too many handshakes are unfinished"));
    }
    const auto place = strangers_.insert(strangers_.end(), std::make_shared<Connection>(*this));
    (*place)->Start(place, std::move(*socket));
  }
}

void RpcListener::Tidy(bool credentials_changed) {
  while (!strangers_.empty() && loop_.Now() - strangers_.front()->accepted() > kHandshakeLimit) {
    strangers_.front()->Drop(Error(Fault::kTimeout, "it did not finish its handshake"));
  }
  for (auto next = trusted_.begin(); next != trusted_.end();) {
    Connection& connection = **next++;
    if (credentials_changed) connection.ReviewTrust();
    if (connection.MustEnd()) {
      connection.Drop(Error(Fault::kRefused, "its authority is no longer trusted"));
    }
  }
}

// Anyone who can reach the port can cause these, so they must not fill the disk.
void RpcListener::Warn(std::string_view problem) {
  if (loop_.Now() < quiet_until_) return;
  quiet_until_ = loop_.Now() + 5s;
  spdlog::warn("{}", problem);
}

}  // namespace harbor
