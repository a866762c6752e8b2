#pragma once

#include <functional>
#include <memory>

#include "front/resp/auth/users.h"
#include "front/resp/protocol/counters.h"
#include "node/core.h"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace harbor {

struct WebOptions {
  std::vector<User> users;                     // Any of them may look. With none, everyone may.
  std::function<WallMs()> certificate_expiry;  // Of this node's own.
  size_t max_connections = 256;
  Duration request_timeout = 10s;  // To send a request, and again to take its answer.
};

// A node's HTTP port: /metrics, /healthz, /readyz, /primary, /api/status and the dashboard. Create,
// use and destroy it on the loop that runs `io`.
class WebServer {
 public:
  // Asked for each new connection, so that certificates can be replaced.
  using TlsSource = std::function<std::shared_ptr<boost::asio::ssl::context>()>;

  // Listens on `address`, an "ip:port", with TLS if `tls` is set.
  // Throws kIo if it cannot listen, and kRefused beyond loopback without both TLS and users.
  static std::unique_ptr<WebServer> Listen(boost::asio::io_context& io, const Address& address,
                                           WebOptions options, TlsSource tls = {});
  virtual ~WebServer() = default;

  // Starts showing this node, here and to `harbor status`. Until then it is alive but not ready.
  // Call it once. Both arguments outlive the server.
  virtual void Attach(Core& core, const RespCounters& clients) = 0;
  // With no users left, nobody may look.
  virtual void SetUsers(const std::vector<User>& users) = 0;
  // Before SetUsers, if an empty list is to shut everybody out from the start.
  virtual void RequireLogin() = 0;
  virtual uint16_t port() const = 0;
};

}  // namespace harbor
