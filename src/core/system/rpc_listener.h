#pragma once

#include <list>

#include "core/system/rpc_handlers.h"
#include "core/system/tls_channel.h"

namespace harbor {

// A network's port and its incoming connections.
class RpcListener {
 public:
  // Throws kIo, naming the address.
  RpcListener(AsioLoop& loop, TlsCredentials& credentials, RpcHandlers& handlers,
              const Address& bind);
  ~RpcListener();

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  // Closes connections that never finished their handshake, and those that are no longer trusted.
  void Tidy(bool credentials_changed);
  size_t connections() const { return strangers_.size() + trusted_.size(); }

 private:
  class Connection;
  using Connections = std::list<std::shared_ptr<Connection>>;

  Task<> AcceptForever();
  void Warn(std::string_view problem);

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  RpcHandlers& handlers_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Connections strangers_;  // Still in their handshake, oldest first.
  Connections trusted_;
  Instant quiet_until_;
  Scope scope_;
};

}  // namespace harbor
