#pragma once

// A request is a packable struct with `using Reply = ...` and a `kMethod` name.
// A reply of Bytes travels as it is, since packing and unpacking would each copy it.
// Requests may be lost, repeated, delayed or reordered: every handler must stay safe if they are.

#include <functional>
#include <map>

#include "core/base/pack.h"
#include "core/runtime/future.h"
#include "core/runtime/party.h"
#include "core/runtime/trust.h"

namespace harbor {

// Whether callers from another cluster may use the method.
constexpr bool CrossesClusters(std::string_view method) { return method.starts_with("mirror."); }

// The methods of one node.
class RpcServer {
 public:
  // `handler` takes a Request by value and returns Task<Request::Reply>. A request that names its
  // sender has `CheckSender(const Signer&)`, which runs first and may throw.
  template <class Request, class Handler>
  void Handle(Handler handler) {
    methods_[std::string(Request::kMethod)] = [handler](BytesView body,
                                                        [[maybe_unused]] const Signer& caller) {
      auto request = Unpack<Request>(body);
      if constexpr (requires { request.CheckSender(caller); }) request.CheckSender(caller);
      return PackReply(handler(std::move(request)));
    };
  }

  // Who this process is, to its callers and to those it calls.
  const Party& self() const { return self_; }
  void Identify(Party self) { self_ = self; }
  void RefuseSuperseded(std::function<bool(const Party&)> is_superseded) {
    is_superseded_ = std::move(is_superseded);
  }

  // A request that is meant for another party fails with kUnreachable, as if nobody were here.
  Task<Bytes> Dispatch(Envelope envelope, std::string method, Bytes body, Signer caller);

 private:
  void CheckEnvelope(const Envelope& envelope, std::string_view method) const;

  template <class Reply>
  static Task<Bytes> PackReply(Task<Reply> reply) {
    if constexpr (std::is_same_v<Reply, Bytes>) {
      co_return co_await reply;
    } else {
      co_return Pack(co_await reply);
    }
  }

  Party self_;
  std::function<bool(const Party&)> is_superseded_;
  std::map<std::string, std::function<Task<Bytes>(BytesView, const Signer&)>, std::less<>> methods_;
};

struct CallOptions {
  Priority priority = Priority::kRead;
  Duration timeout = 5s;
};

// Reaches other nodes. The simulator replaces it.
class Network {
 public:
  virtual ~Network() = default;

  // Sends at once. Calls to one address at one priority normally start in the order sent, and bulk
  // priorities never hold up urgent ones. Fails with the handler's Error, kUnreachable or kTimeout.
  virtual Future<Bytes> Send(const Callee& to, std::string_view method, Bytes body,
                             CallOptions options) = 0;

  // Starts serving `server`; null stops, and cancels the handlers that are running.
  virtual void Serve(RpcServer* server) = 0;

  // Whether that cluster has Trust::kReceiver, so that its word on who leads counts for nothing.
  virtual bool IsReceiver(std::string_view /*cluster*/) const { return false; }

  // Sends at once, even if the result is never awaited.
  template <class Request>
  Task<typename Request::Reply> Call(const Callee& to, const Request& request,
                                     CallOptions options = {}) {
    return CallPacked<Request>(to, Pack(request), options);
  }
  // Any trusted cluster may answer. Use PeerAt if it matters which does.
  template <class Request>
    requires(CrossesClusters(Request::kMethod))
  Task<typename Request::Reply> Call(const Address& to, const Request& request,
                                     CallOptions options = {}) {
    return Call(AnyoneAt(to), request, options);
  }
  template <class Request>
  Task<typename Request::Reply> CallPacked(const Callee& to, Bytes request, CallOptions options) {
    return UnpackReply<typename Request::Reply>(
        Send(to, Request::kMethod, std::move(request), options));
  }

 private:
  template <class Reply>
  static Task<Reply> UnpackReply(Future<Bytes> reply) {
    if constexpr (std::is_same_v<Reply, Bytes>) {
      co_return co_await reply.Get();
    } else {
      co_return Unpack<Reply>(co_await reply.Get());
    }
  }
};

}  // namespace harbor
