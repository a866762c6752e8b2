#pragma once

#include <functional>
#include <memory>

#include "front/resp/protocol/counters.h"
#include "front/resp/protocol/options.h"
#include "log/owner/served_log.h"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace harbor {

namespace resp {
class FellowPorts;
}

// A node's client port: the Redis Cluster protocol. Create, use and destroy it on the loop that
// runs `io`. Destroying it closes every connection at once.
class RespServer {
 public:
  // Asked for each new connection, so that certificates can be replaced.
  using TlsSource = std::function<std::shared_ptr<boost::asio::ssl::context>()>;

  // Listens on `address`, an "ip:port", with TLS if `tls` is set. `logs` outlives the server.
  // Throws kIo if it cannot listen, and kRefused beyond loopback without both TLS and users.
  static std::unique_ptr<RespServer> Listen(boost::asio::io_context& io, const Address& address,
                                            LogRouter& logs, RespOptions options,
                                            TlsSource tls = {});
  virtual ~RespServer() = default;

  // `fellows` outlives the server. A branch's port gives that branch's number.
  virtual void Join(resp::FellowPorts& fellows, std::optional<uint32_t> branch) = 0;

  virtual uint16_t port() const = 0;
  virtual const RespCounters& counters() const = 0;
  // Of the requests that await their logs.
  virtual size_t backlog_bytes() const = 0;
  // Closes the connections of users that are gone or changed. With no users left, nobody gets in.
  virtual void SetUsers(const std::vector<User>& users) = 0;
  // Before SetUsers, if an empty list is to shut everybody out from the start.
  virtual void RequireLogin() = 0;

  // Holds this part of `node_buffer_bytes` from now on. Large values may be told to wait.
  virtual void ScaleBuffers(double share, bool takes_large_values) = 0;

  // For a clean stop, after the node has handed its logs over: takes no more connections or
  // requests, sends the replies in flight, and closes. Gives up after `limit`.
  virtual Task<> Drain(Duration limit = 5s) = 0;
};

}  // namespace harbor
