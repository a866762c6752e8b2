#pragma once

#include <deque>

#include "cluster/etcd/http_connection.h"

namespace harbor {

// Spare connections to one member of etcd. A handshake costs the member far more than a request
// does. If each late answer cost a connection, a busy member would only get busier, so those that
// their callers gave up on are kept too, and serve again once they have finished.
class ConnectionPool {
 public:
  // One that can take a request now, or null.
  std::unique_ptr<HttpConnection> Take();
  void Keep(std::unique_ptr<HttpConnection> connection);
  void Clear() { spares_.clear(); }

 private:
  std::deque<std::unique_ptr<HttpConnection>> spares_;  // Latest first.
};

}  // namespace harbor
