#pragma once

// A request is a packable struct with `using Reply = ...` and a `kMethod` name.
// A reply of Bytes travels as it is, since packing and unpacking would each copy it.
// Requests may be lost, repeated, delayed or reordered: every handler must stay safe if they are.

#include <functional>
#include <map>

#include "base/pack.h"
#include "runtime/future.h"

namespace harbor {

// "host:port".
using Address = std::string;

// The methods of one node.
class RpcServer {
 public:
  // `handler` takes a Request by value and returns Task<Request::Reply>.
  template <class Request, class Handler>
  void Handle(Handler handler) {
    methods_[std::string(Request::kMethod)] = [handler](BytesView body) {
      return PackReply(handler(Unpack<Request>(body)));
    };
  }

  // Callers from another cluster may use only the methods named "mirror.*".
  Task<Bytes> Dispatch(std::string method, Bytes body, bool from_own_cluster);

 private:
  template <class Reply>
  static Task<Bytes> PackReply(Task<Reply> reply) {
    if constexpr (std::is_same_v<Reply, Bytes>) {
      co_return co_await reply;
    } else {
      co_return Pack(co_await reply);
    }
  }

  std::map<std::string, std::function<Task<Bytes>(BytesView)>, std::less<>> methods_;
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
  virtual Future<Bytes> Send(const Address& to, std::string_view method, Bytes body,
                             CallOptions options) = 0;

  // Starts serving `server`; null stops, and cancels the handlers that are running.
  virtual void Serve(RpcServer* server) = 0;

  // Sends at once, even if the result is never awaited.
  template <class Request>
  Task<typename Request::Reply> Call(const Address& to, const Request& request,
                                     CallOptions options = {}) {
    return CallPacked<Request>(to, Pack(request), options);
  }
  template <class Request>
  Task<typename Request::Reply> CallPacked(const Address& to, Bytes request, CallOptions options) {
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
