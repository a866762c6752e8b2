#include "front/web/http_port.h"

#include "core/system/asio_loop.h"
// Asio's headers need the one above.
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "core/system/user_port.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using beast::error_code;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;
using Response = http::response<http::span_body<const char>>;

constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr Duration kAcceptRetry = 100ms;

Response MakeResponse(const HttpReply& reply) {
  Response response;
  response.result(reply.status);
  response.set(http::field::content_type, std::string(reply.content_type));
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  response.set("X-Content-Type-Options", "nosniff");
  if (reply.status == 401) response.set(http::field::www_authenticate, "Basic realm=\"Harbor\"");
  if (reply.status == 405) response.set(http::field::allow, "GET, HEAD");
  response.body() = {reply.body->data(), reply.body->size()};
  response.prepare_payload();
  return response;
}

// Nothing if the client has gone, or has run out of time.
std::optional<HttpReply> ReplyToBadRequest(error_code error) {
  const bool malformed = error.category() == make_error_code(http::error::bad_method).category();
  if (!malformed || error == http::error::end_of_stream) return std::nullopt;
  if (error == http::error::header_limit) {
    return TextReply(431, fmt::format("a request's headers may take {} bytes", kMaxHeaderBytes));
  }
  if (error == http::error::body_limit || error == http::error::unexpected_body) {
    return TextReply(413, "this port is read-only, and takes no request body");
  }
  return TextReply(400, "not an HTTP request: " + error.message());
}

}  // namespace

HttpReply TextReply(unsigned status, std::string text) {
  return {.status = status, .body = std::make_shared<std::string>(std::move(text) + "\n")};
}

// Kept alive by its pending operation or its running handler.
class HttpPort::Connection {
 public:
  virtual ~Connection() = default;
  virtual void Close() = 0;

  Instant last_active = Now();
};

class HttpPort::Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(tcp::acceptor acceptor, const WebOptions& options, WebServer::TlsSource tls,
           Handler handler)
      : handler(std::move(handler)),
        timeout(options.request_timeout),
        acceptor_(std::move(acceptor)),
        max_connections_(options.max_connections),
        tls_(std::move(tls)) {}

  void Accept();
  void Stop();
  bool stopped() const { return !acceptor_.is_open(); }
  uint16_t port() const { return acceptor_.local_endpoint().port(); }

  const Handler handler;
  const Duration timeout;

 private:
  void Admit(tcp::socket socket);
  void MakeRoom();

  tcp::acceptor acceptor_;
  asio::steady_timer retry_{acceptor_.get_executor()};
  size_t max_connections_;
  WebServer::TlsSource tls_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

template <class Stream>
class HttpPort::StreamConnection final
    : public Connection,
      public std::enable_shared_from_this<StreamConnection<Stream>> {
 public:
  template <class... Args>
  StreamConnection(std::shared_ptr<Listener> listener, std::shared_ptr<asio::ssl::context> tls,
                   Args&&... stream_args)
      : listener_(std::move(listener)),
        tls_(std::move(tls)),
        stream_(std::forward<Args>(stream_args)...) {}

  void Start() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      StartTimeout();
      stream_.async_handshake(asio::ssl::stream_base::server,
                              [self = this->shared_from_this()](error_code error) {
                                if (!error) self->Read();
                              });
    } else {
      Read();
    }
  }

  void Close() override {
    closed_ = true;
    beast::get_lowest_layer(stream_).close();
    answering_.Cancel();
  }

 private:
  void StartTimeout() { beast::get_lowest_layer(stream_).expires_after(listener_->timeout); }

  void Read() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(0);
    StartTimeout();
    http::async_read(stream_, buffer_, *parser_,
                     [self = this->shared_from_this()](error_code error, size_t) {
                       if (!self->closed_) self->OnRead(error);
                     });
  }

  void OnRead(error_code error) {
    if (error) {
      if (auto reply = ReplyToBadRequest(error)) Write(*reply, false);
      return;
    }
    last_active = Now();
    const http::verb method = parser_->get().method();
    if (method != http::verb::get && method != http::verb::head) {
      return Write(TextReply(405, "this port is read-only: use GET"), false);
    }
    answering_.Spawn(Answer(this->shared_from_this()));
  }

  static Task<> Answer(std::shared_ptr<StreamConnection> self) {
    const auto& request = self->parser_->get();
    const auto target = request.target();
    error_code ignored;
    const auto caller = beast::get_lowest_layer(self->stream_).socket().remote_endpoint(ignored);
    Result<HttpReply> reply = co_await Try(self->listener_->handler(
        {.path = std::string(target.substr(0, target.find('?'))),
         .authorization = std::string(request[http::field::authorization]),
         .caller = fmt::format("{}:{}", caller.address().to_string(), caller.port())}));
    self->Write(reply.ok() ? *reply : TextReply(503, reply.error().what()), request.keep_alive());
  }

  void Write(const HttpReply& reply, bool keep_alive) {
    body_ = reply.body;
    response_ = MakeResponse(reply);
    response_.keep_alive(keep_alive);
    if (parser_->get().method() == http::verb::head) response_.body() = {};
    StartTimeout();
    http::async_write(stream_, response_,
                      [self = this->shared_from_this(), keep_alive](error_code error, size_t) {
                        self->body_.reset();
                        if (!error && keep_alive) self->Read();
                      });
  }

  std::shared_ptr<Listener> listener_;
  std::shared_ptr<asio::ssl::context> tls_;
  Stream stream_;
  bool closed_ = false;
  beast::flat_buffer buffer_{2 * kMaxHeaderBytes};
  std::optional<http::request_parser<http::empty_body>> parser_;
  std::shared_ptr<const std::string> body_;
  Response response_;
  Scope answering_;
};

void HttpPort::Listener::Accept() {
  acceptor_.async_accept([self = shared_from_this()](error_code error, tcp::socket socket) {
    if (self->stopped()) return;
    if (!error) {
      self->Admit(std::move(socket));
      return self->Accept();
    }
    // Such as when the process has no file descriptors left.
    self->retry_.expires_after(kAcceptRetry);
    self->retry_.async_wait([self](error_code) { self->Accept(); });
  });
}

void HttpPort::Listener::Admit(tcp::socket socket) {
  MakeRoom();
  const auto start = [this](auto connection) {
    connections_.push_back(connection);
    connection->Start();
  };
  if (tls_) {
    const auto context = tls_();
    start(std::make_shared<StreamConnection<TlsStream>>(shared_from_this(), context,
                                                        std::move(socket), *context));
  } else {
    start(std::make_shared<StreamConnection<beast::tcp_stream>>(shared_from_this(), nullptr,
                                                                std::move(socket)));
  }
}

// The longest idle connection goes, not the new one, so that idlers cannot shut out a health check.
void HttpPort::Listener::MakeRoom() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  if (connections_.size() < max_connections_) return;
  const auto idlest = std::ranges::min_element(
      connections_, {}, [](const auto& connection) { return connection.lock()->last_active; });
  idlest->lock()->Close();
  connections_.erase(idlest);
}

void HttpPort::Listener::Stop() {
  acceptor_.close();
  for (const auto& weak : connections_) {
    if (const auto connection = weak.lock()) connection->Close();
  }
}

HttpPort::HttpPort(asio::io_context& io, const Address& address, const WebOptions& options,
                   WebServer::TlsSource tls, Handler handler) {
  tcp::acceptor acceptor =
      OpenUserPort(io, address, "HTTP", /*secured=*/tls && !options.users.empty());
  listener_ =
      std::make_shared<Listener>(std::move(acceptor), options, std::move(tls), std::move(handler));
  listener_->Accept();
}

HttpPort::~HttpPort() { listener_->Stop(); }

uint16_t HttpPort::port() const { return listener_->port(); }

}  // namespace harbor
