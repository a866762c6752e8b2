#pragma once

#include "core/runtime/scope.h"
#include "front/web/server.h"

namespace harbor {

struct HttpRequest {
  std::string path;           // Without the query.
  std::string authorization;  // The header, or empty.
  std::string caller;         // Its address.
};

struct HttpReply {
  unsigned status = 200;
  std::string_view content_type = "text/plain; charset=utf-8";
  std::shared_ptr<const std::string> body;  // Shared, since many may be sent one large report.
};

HttpReply TextReply(unsigned status, std::string text);

// Serves GET and HEAD over HTTP/1.1, with limits on time, size and connections.
class HttpPort {
 public:
  // An Error from it is sent as a 503.
  using Handler = std::function<Task<HttpReply>(HttpRequest)>;

  // Throws as WebServer::Listen does.
  HttpPort(boost::asio::io_context& io, const Address& address, const WebOptions& options,
           WebServer::TlsSource tls, Handler handler);
  // Closes every connection, and cancels the handlers that are running.
  ~HttpPort();

  uint16_t port() const;

 private:
  class Listener;
  class Connection;
  template <class Stream>
  class StreamConnection;

  std::shared_ptr<Listener> listener_;
};

}  // namespace harbor
