#include "front/resp/refusals.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>

namespace harbor::resp {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::string_view kFull = "-ERR max number of clients reached\r\n";

}  // namespace

// Its pending socket operation keeps it alive.
class Refusals::Refusal : public std::enable_shared_from_this<Refusal> {
 public:
  Refusal(Connection::Socket socket, Connection::TlsContext tls)
      : socket_(std::move(socket)), tls_context_(std::move(tls)) {}

  void Start() {
    if (!tls_context_) return Tell(socket_);
    tls_.emplace(socket_, *tls_context_);
    tls_->async_handshake(asio::ssl::stream_base::server,
                          [this, self = shared_from_this()](const error_code& error) {
                            if (!error) Tell(*tls_);
                          });
  }

  void Close() {
    error_code ignored;
    socket_.close(ignored);
  }

 private:
  void Tell(auto& stream) {
    asio::async_write(stream, asio::buffer(kFull),
                      [this, self = shared_from_this()](error_code error, size_t /*size*/) {
                        socket_.shutdown(Connection::Socket::shutdown_send, error);
                        DiscardInput();
                      });
  }

  void DiscardInput() {
    socket_.async_read_some(asio::buffer(input_), [this, self = shared_from_this()](
                                                      const error_code& error, size_t /*size*/) {
      if (!error) DiscardInput();
    });
  }

  Connection::Socket socket_;
  const Connection::TlsContext tls_context_;
  std::optional<asio::ssl::stream<Connection::Socket&>> tls_;
  std::array<char, 4 * kKiB> input_{};
};

void Refusals::Add(Connection::Socket socket, Connection::TlsContext tls) {
  std::erase_if(refusals_, [](const auto& one) { return one.second.expired(); });
  if (refusals_.size() == kMostAtOnce) CloseOldest();
  const auto refusal = std::make_shared<Refusal>(std::move(socket), std::move(tls));
  refusals_.emplace_back(Now(), refusal);
  refusal->Start();
}

void Refusals::CloseOlderThan(Instant time) {
  while (!refusals_.empty() && refusals_.front().first < time) {
    CloseOldest();
  }
}

void Refusals::CloseOldest() {
  if (const auto refusal = refusals_.front().second.lock()) refusal->Close();
  refusals_.pop_front();
}

}  // namespace harbor::resp
