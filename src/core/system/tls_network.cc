#include "core/system/tls_network.h"

#include "core/system/rpc_caller.h"
#include "core/system/rpc_listener.h"

namespace harbor {

TlsNetwork::TlsNetwork(AsioLoop& loop, TlsCredentials& credentials)
    : loop_(loop),
      credentials_(credentials),
      caller_(std::make_unique<RpcCaller>(loop, credentials)),
      handlers_(std::make_unique<RpcHandlers>()) {
  scope_.Spawn(Tidy());
}

TlsNetwork::~TlsNetwork() { Serve(nullptr); }

uint16_t TlsNetwork::Listen(const Address& bind, const Address& own_address) {
  listener_ = std::make_unique<RpcListener>(loop_, credentials_, *handlers_, bind);
  const Address bound = fmt::format("{}:{}", bind.substr(0, bind.rfind(':')), listener_->port());
  own_address_ = own_address.empty() ? bound : own_address;
  return listener_->port();
}

Future<Bytes> TlsNetwork::Send(const Callee& to, std::string_view method, Bytes body,
                               CallOptions options) {
  HARBOR_CHECK(method.size() <= kMaxMethodBytes);
  Future<Bytes> reply;
  if (body.size() > kMaxMessageBytes) {
    reply.Set(Error(Fault::kInvalid, fmt::format("a request of {} bytes is over the limit of {}",
                                                 body.size(), kMaxMessageBytes)));
    return reply;
  }
  WireMessage request{.kind = FrameKind::kRequest,
                      .priority = options.priority,
                      .method = std::string(method),
                      .body = std::move(body),
                      .envelope = {handlers_->self(), to.party}};
  if (listener_ && to.address == own_address_) {
    CallSelf(std::move(request), options.timeout, reply);
  } else {
    caller_->Send(to, std::move(request), options.timeout, reply);
  }
  return reply;
}

void TlsNetwork::CallSelf(WireMessage request, Duration timeout, const Future<Bytes>& reply) {
  const Instant now = loop_.Now();
  // The handler always responds, at the latest when this network goes, and so ends the timer.
  const auto timer = loop_.At(now + std::min(timeout, kNever - now), [this, reply, timeout] {
    reply.Set(TimeoutError(own_address_, timeout));
  });
  handlers_->StartSoon(std::move(request), [this, reply, timer](Result<Bytes> result) {
    loop_.Cancel(timer);
    reply.Set(std::move(result));
  });
}

void TlsNetwork::Serve(RpcServer* server) { handlers_->Serve(server); }

size_t TlsNetwork::connections() const {
  return caller_->connections() + (listener_ ? listener_->connections() : 0);
}

Task<> TlsNetwork::Tidy() {
  uint64_t version = credentials_.Refresh();
  while (true) {
    co_await Sleep(1s);
    const uint64_t before = std::exchange(version, credentials_.Refresh());
    caller_->Tidy(version != before);
    if (listener_) listener_->Tidy(version != before);
  }
}

}  // namespace harbor
