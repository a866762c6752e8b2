#pragma once

// clang-format off
#include "core/system/asio_loop.h"  // Before any other Asio header.
// clang-format on

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

namespace harbor::resp {

// A client's socket, with or without TLS. It keeps no buffer while it waits, so what a node holds
// for a client is what the client's session has been fed. Asio's own TLS stream keeps four.
//
// Handlers are called from the loop, never from the call, and must keep the stream alive.
class ClientStream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using TlsContext = std::shared_ptr<boost::asio::ssl::context>;
  using ErrorCode = boost::system::error_code;
  using Handler = std::function<void(const ErrorCode&, size_t bytes)>;

  static constexpr size_t kMostReadBytes = 64 * kKiB;

  // `tls` may be null.
  ClientStream(Socket socket, const TlsContext& tls);
  ClientStream(const ClientStream&) = delete;

  Socket& socket() { return socket_; }
  bool has_tls() const { return ssl_ != nullptr; }
  void Handshake(Handler done);
  // Calls `ready` once Read is worth trying.
  void AwaitInput(std::function<void(const ErrorCode&)> ready);
  // Yields what has arrived, up to `limit` or with TLS one record, in a buffer that all streams
  // of the thread share. With nothing, sets `error`: to `would_block` if more may come.
  BytesView Read(size_t limit, ErrorCode& error);
  // Sends the start of `bytes`, which must outlive the call of `done`.
  void Write(BytesView bytes, Handler done);

 private:
  // Returns as OpenSSL's calls do, and may set the count of bytes.
  using TlsStep = std::function<int(size_t& bytes)>;

  void Complete(TlsStep step, Handler done);

  Socket socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
  Socket::wait_type read_awaits_ = Socket::wait_read;
};

}  // namespace harbor::resp
