#include "front/resp/client_stream.h"

#include <boost/asio/post.hpp>

#include "core/base/error.h"
#include "core/system/keepalive.h"

namespace harbor::resp {
namespace {

namespace asio = boost::asio;
using Socket = ClientStream::Socket;
using ErrorCode = ClientStream::ErrorCode;

// A network that is away for a moment must not cost a pool its idle connections.
constexpr Duration kKeepAlivePatience = 2min;

int ReadSocket(BIO* bio, char* data, size_t size, size_t* done) {
  ErrorCode error;
  *done = static_cast<Socket*>(BIO_get_data(bio))->read_some(asio::buffer(data, size), error);
  BIO_clear_retry_flags(bio);
  if (error == asio::error::would_block) BIO_set_retry_read(bio);
  return error ? 0 : 1;
}

int WriteSocket(BIO* bio, const char* data, size_t size, size_t* done) {
  ErrorCode error;
  *done = static_cast<Socket*>(BIO_get_data(bio))->write_some(asio::buffer(data, size), error);
  BIO_clear_retry_flags(bio);
  if (error == asio::error::would_block) BIO_set_retry_write(bio);
  return error ? 0 : 1;
}

// OpenSSL's own for sockets would raise SIGPIPE, and keep the number of a descriptor that is
// closed.
BIO* NewBio(Socket& socket) {
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "client");
    HARBOR_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, ReadSocket);
    BIO_meth_set_write_ex(method, WriteSocket);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  HARBOR_CHECK(bio != nullptr);
  BIO_set_data(bio, &socket);
  BIO_set_init(bio, 1);
  return bio;
}

// What a call of OpenSSL that returned `result` has to wait for, if anything.
std::optional<Socket::wait_type> AwaitedBy(SSL* ssl, int result, ErrorCode& error) {
  const int why = SSL_get_error(ssl, result);
  ERR_clear_error();
  if (why == SSL_ERROR_WANT_READ) return Socket::wait_read;
  if (why == SSL_ERROR_WANT_WRITE) return Socket::wait_write;
  if (why == SSL_ERROR_ZERO_RETURN) {
    error = asio::error::eof;
  } else if (why != SSL_ERROR_NONE) {
    error = asio::error::connection_aborted;
  }
  return std::nullopt;
}

}  // namespace

ClientStream::ClientStream(Socket socket, const TlsContext& tls) : socket_(std::move(socket)) {
  ErrorCode ignored;
  socket_.non_blocking(true, ignored);
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  KeepAlive(socket_.native_handle(), kKeepAlivePatience);
  if (!tls) return;
  ssl_.reset(SSL_new(tls->native_handle()));
  HARBOR_CHECK(ssl_ != nullptr);
  SSL_set_mode(ssl_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  BIO* bio = NewBio(socket_);
  SSL_set_bio(ssl_.get(), bio, bio);
}

void ClientStream::Handshake(Handler done) {
  Complete([this](size_t& /*bytes*/) { return ssl_ ? SSL_accept(ssl_.get()) : 1; },
           std::move(done));
}

void ClientStream::Complete(TlsStep step, Handler done) {
  ErrorCode error;
  size_t bytes = 0;
  ERR_clear_error();
  const int result = step(bytes);
  if (const auto awaited = result == 1 ? std::nullopt : AwaitedBy(ssl_.get(), result, error)) {
    return socket_.async_wait(
        *awaited, [this, step = std::move(step), done = std::move(done)](const ErrorCode& failure) {
          failure ? done(failure, 0) : Complete(step, done);
        });
  }
  asio::post(socket_.get_executor(),
             [done = std::move(done), error, bytes] { done(error, bytes); });
}

void ClientStream::AwaitInput(std::function<void(const ErrorCode&)> ready) {
  socket_.async_wait(read_awaits_, std::move(ready));
}

BytesView ClientStream::Read(size_t limit, ErrorCode& error) {
  static_assert(kMostReadBytes >= SSL3_RT_MAX_PLAIN_LENGTH);
  thread_local Bytes buffer(kMostReadBytes, '\0');
  HARBOR_CHECK(limit > 0 && limit <= kMostReadBytes);
  if (!ssl_) return {buffer.data(), socket_.read_some(asio::buffer(buffer, limit), error)};
  // A whole record, so that OpenSSL keeps no input which the socket would not announce.
  size_t size = 0;
  ERR_clear_error();
  errno = 0;
  const int result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size);
  const bool was_reset = errno == ECONNRESET;
  const auto awaited = result == 1 ? std::nullopt : AwaitedBy(ssl_.get(), result, error);
  if (error && was_reset) error = asio::error::connection_reset;
  if (awaited) error = asio::error::would_block;
  read_awaits_ = awaited.value_or(Socket::wait_read);
  return {buffer.data(), size};
}

void ClientStream::Write(BytesView bytes, Handler done) {
  if (!ssl_) return socket_.async_write_some(asio::buffer(bytes), std::move(done));
  Complete(
      [this, bytes](size_t& sent) {
        return SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &sent);
      },
      std::move(done));
}

}  // namespace harbor::resp
