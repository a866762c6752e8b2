#pragma once

#include <memory>

#include "core/runtime/rpc.h"
#include "core/system/tls_credentials.h"

namespace harbor {

class AsioLoop;
class RpcCaller;
class RpcListener;
class RpcHandlers;
struct WireMessage;

// The real network: calls multiplexed over mutual TLS.
//
// kUnreachable means that a connection was refused or broke, or led to another party; mere silence
// is always kTimeout. Besides those, a call fails with kInvalid if it is over kMaxMessageBytes,
// with kUnavailable if too many bytes are queued for its address, and with kRefused if the other
// side has another wire version, or is of a peer cluster and the method is not "mirror.*".
class TlsNetwork final : public Network {
 public:
  // Both must outlive the network. It can make calls without ever listening.
  TlsNetwork(AsioLoop& loop, TlsCredentials& credentials);
  ~TlsNetwork() override;

  // Accepts connections at `bind`, and returns the port, which the system picks if given as 0.
  // Calls to `own_address`, by default the bound one, skip the socket. Throws kIo, naming the port.
  uint16_t Listen(const Address& bind, const Address& own_address = "");

  Future<Bytes> Send(const Callee& to, std::string_view method, Bytes body,
                     CallOptions options) override;
  void Serve(RpcServer* server) override;
  bool IsReceiver(std::string_view cluster) const override {
    return credentials_.IsReceiver(cluster);
  }

  // Open connections, in both directions.
  size_t connections() const;

 private:
  void CallSelf(WireMessage request, Duration timeout, const Future<Bytes>& reply);
  Task<> Tidy();

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  Address own_address_;
  std::unique_ptr<RpcCaller> caller_;
  std::unique_ptr<RpcHandlers> handlers_;
  std::unique_ptr<RpcListener> listener_;
  Scope scope_;
};

}  // namespace harbor
