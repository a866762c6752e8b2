#include "system/tls_channel.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// The most that one connection reads or writes before the others have their turn.
constexpr size_t kBurstBytes = 256 * kKiB;
// TCP's own retries back off, and would notice a healed network late.
constexpr Duration kRedialAfter = 1s;

void SetOptions(int socket) {
  const auto set = [socket](int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Leaves the backlog with the user, who can still reorder it.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kBurstBytes);
  // Frees the connections of machines that have vanished.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
}

}  // namespace

TlsChannel::TlsChannel(AsioLoop& loop, TlsCredentials& credentials, User& user)
    : loop_(loop),
      credentials_(credentials),
      user_(&user),
      socket_(loop.context()),
      last_heard_(loop.Now()) {}

void TlsChannel::Connect(HostPort to, bool check_host) {
  if (check_host) expected_host_ = to.host;
  error_code not_numeric;
  const auto address = asio::ip::make_address(to.host, not_numeric);
  if (not_numeric) return Resolve(to);
  Dial({{address, to.port}});
}

// Asio's asynchronous resolver has one thread, on which a slow name would hold up all others.
void TlsChannel::Resolve(const HostPort& to) {
  struct Answer {
    Endpoints endpoints;
    error_code error;
  };
  const auto answer = std::make_shared<Answer>();
  const auto look_up = [&context = loop_.context(), to, answer] {
    tcp::resolver resolver(context);
    const auto found = resolver.resolve(to.host, std::to_string(to.port),
                                        tcp::resolver::numeric_service, answer->error);
    answer->endpoints.assign(found.begin(), found.end());
  };
  loop_.Offload(look_up, [this, self = shared_from_this(), answer] {
    if (user_ == nullptr) return;
    if (!answer->error) return Dial(std::move(answer->endpoints));
    Break(Error(Fault::kUnreachable, "cannot resolve the name: " + answer->error.message()));
  });
}

void TlsChannel::Dial(Endpoints endpoints) {
  redial_ = loop_.At(loop_.Now() + kRedialAfter, [this] {
    error_code ignored;
    socket_.close(ignored);
  });
  auto connected = [this, self = shared_from_this(), endpoints](const error_code& error,
                                                                const tcp::endpoint&) mutable {
    if (user_ == nullptr) return;
    loop_.Cancel(redial_);
    if (error == asio::error::operation_aborted || (!error && !socket_.is_open())) {
      std::ranges::rotate(endpoints, endpoints.begin() + 1);
      return Dial(std::move(endpoints));
    }
    if (error) return Break(Error(Fault::kUnreachable, error.message()));
    StartTls(/*as_server=*/false);
  };
  asio::async_connect(socket_, endpoints, std::move(connected));
}

void TlsChannel::Accept(Socket socket) {
  socket_ = std::move(socket);
  StartTls(/*as_server=*/true);
}

void TlsChannel::StartTls(bool as_server) {
  SetOptions(socket_.native_handle());
  stream_.emplace(socket_, *credentials_.MutualContext());
  ssl_ = stream_->native_handle();
  if (!expected_host_.empty()) HARBOR_CHECK(SSL_set1_host(ssl_, expected_host_.c_str()));
  stream_->async_handshake(
      as_server ? asio::ssl::stream_base::server : asio::ssl::stream_base::client,
      [this, self = shared_from_this()](const error_code& error) {
        if (error) return Break(Error(Fault::kUnreachable, error.message()));
        Guarded(&TlsChannel::Secured);
      });
}

void TlsChannel::Secured() {
  secured_ = true;
  user_->OnSecured();
  Write();
  Read();
}

TlsChannel::Trust TlsChannel::trust() const {
  const auto* chain = SSL_get0_verified_chain(ssl_);
  if (sk_X509_num(chain) <= 0) return Trust::kNone;
  return credentials_.TrustIn(sk_X509_value(chain, sk_X509_num(chain) - 1));
}

void TlsChannel::Read() {
  stream_->async_read_some(asio::buffer(buffer_), [this, self = shared_from_this()](
                                                      const error_code& error, size_t count) {
    if (error) return Break(Error(Fault::kUnreachable, error.message()));
    received_ = BytesView(buffer_.data(), count);
    Guarded(&TlsChannel::Deliver);
  });
}

void TlsChannel::Deliver() {
  last_heard_ = loop_.Now();
  user_->OnBytes(received_);
  Read();
}

void TlsChannel::WantToWrite() {
  wants_to_write_ = true;
  if (!secured_ || socket_full_ || std::exchange(write_scheduled_, true)) return;
  loop_.AtEndOfTurn([this, self = shared_from_this()] {
    write_scheduled_ = false;
    Guarded(&TlsChannel::Write);
  });
}

void TlsChannel::Write() {
  if (socket_full_ || !wants_to_write_) return;
  unsent_.clear();
  wants_to_write_ = user_->Fill(unsent_, kBurstBytes);
  socket_full_ = true;
  asio::async_write(*stream_, asio::buffer(unsent_),
                    [this, self = shared_from_this()](const error_code& error, size_t) {
                      socket_full_ = false;
                      if (!error) Guarded(&TlsChannel::Write);
                    });
}

void TlsChannel::Guarded(void (TlsChannel::*step)()) {
  if (user_ == nullptr) return;
  try {
    (this->*step)();
  } catch (const Error& error) {
    Break(error);
  }
}

void TlsChannel::Break(const Error& why) {
  User* user = user_;
  Close();
  if (user != nullptr) user->OnClosed(why);
}

void TlsChannel::Close() {
  user_ = nullptr;
  loop_.Cancel(redial_);
  error_code ignored;
  socket_.close(ignored);
}

}  // namespace harbor
