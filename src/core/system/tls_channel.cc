#include "core/system/tls_channel.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <sys/ioctl.h>

#include <boost/asio/ssl/context.hpp>

#include "core/runtime/ticks.h"
#include "core/system/host_names.h"
#include "core/system/keepalive.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// The most that one connection reads or writes before the others have their turn.
constexpr size_t kBurstBytes = 64 * kKiB;
// Leaves room for the headers of TLS and TCP, so that a burst makes one of the kernel's packets.
constexpr size_t kPlainBytesPerWrite = kBurstBytes - kKiB;
// TCP's own first retry comes after a second. Later ones back off, and would notice a healed
// network late.
constexpr Duration kRedialAfter = 2s;
constexpr Duration kLongestTimedDial = 10s;
constexpr Duration kUnacknowledgedLimit = 3s;
constexpr Duration kLookInterval = 250ms;
constexpr Duration kLeastStall = 1s;
// One AES-GCM key is good for some 2^24 records (RFC 8446, 5.5), and OpenSSL does not count them.
constexpr size_t kWritesPerKey = 4096;

// Shared by a thread's channels, and meaningful only within one step of one channel.
struct Scratch {
  std::unique_ptr<char[]> received{new char[kBurstBytes]};
  std::unique_ptr<char[]> record{new char[SSL3_RT_MAX_PLAIN_LENGTH]};
  Bytes to_send;
  Bytes spare;  // Empty. A channel borrows its room for ciphertext.
};
thread_local Scratch scratch;

// SSL_get_error needs that. Looking is much cheaper than clearing.
void ForgetOpenSslErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

void SetOptions(int socket) {
  const auto set = [socket](int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Leaves the backlog with the user, who can still reorder it.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 4 * kBurstBytes);
  // Frees the connections of machines that have vanished.
  KeepAlive(socket, /*patience=*/20s);
}

tcp_info InfoOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Without timestamps, TCP does not time a handshake that it had to repeat.
Duration RoundTripOfDial(int socket, Duration took) {
  const Duration timed = 1us * InfoOf(socket).tcpi_rtt;
  return timed > 0s ? timed : took;
}

// Only an answer tells a long link from a cut one. So this waits for a dial that nobody needs any
// longer, while its successor is free to notice the end of a cut.
void TimeDial(AsioLoop& loop, TlsChannel::Socket dialling, Duration so_far, LinkTcp& link) {
  const auto socket = std::make_shared<TlsChannel::Socket>(std::move(dialling));
  const auto timer = loop.At(loop.Now() + kLongestTimedDial, [socket] {
    error_code ignored;
    std::ignore = socket->close(ignored);
  });
  const Instant began = loop.Now() - so_far;
  socket->async_wait(tcp::socket::wait_write, [=, &loop, &link](const error_code& error) {
    if (error) return;
    loop.Cancel(timer);
    const int handle = socket->native_handle();
    if (InfoOf(handle).tcpi_state != TCP_ESTABLISHED) return;
    link.round_trip = RoundTripOfDial(handle, loop.Now() - began);
  });
}

// TCP doubles its pause between tries, so it would stay silent after a cut for up to as long again.
void LimitBackoff(int socket) {
  constexpr int kTcpRtoMaxMs = 44;  // From Linux 6.15 on.
  constexpr int kLongestPauseMs = 1000;
  if (4us * InfoOf(socket).tcpi_rtt > 1ms * kLongestPauseMs) return;
  setsockopt(socket, IPPROTO_TCP, kTcpRtoMaxMs, &kLongestPauseMs, sizeof kLongestPauseMs);
}

const X509* VerifiedRoot(const SSL* ssl) {
  const auto* chain = SSL_get0_verified_chain(ssl);
  return sk_X509_num(chain) > 0 ? sk_X509_value(chain, sk_X509_num(chain) - 1) : nullptr;
}

}  // namespace

TlsChannel::TlsChannel(AsioLoop& loop, TlsCredentials& credentials, User& user)
    : loop_(loop),
      credentials_(credentials),
      user_(&user),
      socket_(loop.context()),
      last_heard_(loop.Now()) {}

void TlsChannel::Connect(HostPort to, bool check_host) {
  host_ = to.host;
  checks_host_ = check_host;
  const auto dial = [this, self = shared_from_this(),
                     port = to.port](Result<HostNames::Addresses> found) {
    if (user_ == nullptr) return;
    if (!found.ok()) return Break(found.error());
    Endpoints endpoints;
    for (const asio::ip::address& address : *found) {
      endpoints.emplace_back(address, port);
    }
    const size_t others = endpoints.size() - 1;
    Dial(std::move(endpoints), others);
  };
  HostNames::Of(loop_).Find(to.host, dial);
}

void TlsChannel::Dial(Endpoints endpoints, size_t refusals) {
  if (link_ != nullptr) round_trip_ = link_->round_trip;
  const Instant began = loop_.Now();
  redial_ = loop_.At(began + Patience(kRedialAfter), [this] { GiveUpDial(); });
  const tcp::endpoint at = endpoints.front();
  error_code unopened;  // Then connecting tries again, and reports it.
  std::ignore = socket_.close(unopened);
  std::ignore = socket_.open(at.protocol(), unopened);
  if (link_ != nullptr && !unopened) SetLinkOptions();
  socket_.async_connect(at, [this, self = shared_from_this(), endpoints = std::move(endpoints),
                             refusals, began](const error_code& error) mutable {
    if (user_ == nullptr) return;
    loop_.Cancel(redial_);
    const bool is_silent =
        error == asio::error::operation_aborted || (!error && !socket_.is_open());
    if (is_silent || (error && refusals > 0)) {
      std::ranges::rotate(endpoints, endpoints.begin() + 1);
      return Dial(std::move(endpoints), is_silent ? refusals : refusals - 1);
    }
    if (error) return Break(Error(Fault::kUnreachable, error.message()));
    reached_ = endpoints.front().address();
    // On a long link, TLS will take too long to be the first sign of life.
    if (link_ != nullptr) {
      last_heard_ = loop_.Now();
      link_->round_trip = RoundTripOfDial(socket_.native_handle(), loop_.Now() - began);
      LimitBackoff(socket_.native_handle());
    }
    StartTls(/*as_server=*/false);
    Guarded(&TlsChannel::Handshake);
  });
}

void TlsChannel::GiveUpDial() {
  error_code failed;
  const tcp::endpoint own = socket_.local_endpoint(failed);
  if (!failed && link_ != nullptr && loop_.Now() >= link_->next_timing) {
    link_->next_timing = loop_.Now() + kRedialAfter;
    Socket kept(loop_.context(), own.protocol(), socket_.release());
    TimeDial(loop_, std::move(kept), Patience(kRedialAfter), *link_);
  }
  std::ignore = socket_.close(failed);
}

void TlsChannel::CrossLink(LinkTcp& link) { link_ = &link; }

// TCP that takes each loss for congestion carries about 1.3 MB/s over 40 ms if one packet in 1,000
// is lost. See journal/real-links.md.
void TlsChannel::SetLinkOptions() {
  constexpr std::string_view kBbr = "bbr";
  const int socket = socket_.native_handle();
  link_->lacks_bbr = setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) != 0;
  if (!link_->NeedsSmallPackets(loop_.Now())) return;
  setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &kSmallSegmentBytes, sizeof kSmallSegmentBytes);
  if (!std::exchange(has_small_packets_, true)) ++link_->small_connections;
}

void TlsChannel::NoteSent(size_t bytes) {
  if (link_ != nullptr && segment_bytes_ == 0) {
    segment_bytes_ = InfoOf(socket_.native_handle()).tcpi_snd_mss;
  }
  if (const size_t packet = std::min(bytes, segment_bytes_); packet > largest_packet_) {
    largest_packet_ = packet;
    largest_packet_end_ = bytes_sent_ + packet;
  }
  bytes_sent_ += bytes;
  WatchForStall();
}

void TlsChannel::CountRetransmissions() {
  const uint32_t total = InfoOf(socket_.native_handle()).tcpi_total_retrans;
  link_->retransmitted_packets += total - std::exchange(retransmitted_, total);
}

void TlsChannel::DoubtAddress() { HostNames::Of(loop_).Doubt(host_); }

bool TlsChannel::IsMisdirected() const {
  return reached_ && HostNames::Of(loop_).HasLeft(host_, *reached_);
}

void TlsChannel::Accept(Socket socket) {
  socket_ = std::move(socket);
  StartTls(/*as_server=*/true);
}

void TlsChannel::StartTls(bool as_server) {
  SetOptions(socket_.native_handle());
  round_trip_ = RoundTripOfDial(socket_.native_handle(), link_ != nullptr ? link_->round_trip : 0s);
  ssl_.reset(SSL_new(credentials_.MutualContext()->native_handle()));
  BIO* bio = BIO_new(BioMethod());
  HARBOR_CHECK(ssl_ && bio);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  // This takes IP addresses too.
  if (checks_host_) HARBOR_CHECK(SSL_set1_host(ssl_.get(), host_.c_str()));
  if (as_server) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
  }
  AwaitReadable();
}

// OpenSSL reads from `received_` and writes to `unsent_`, so that many records share a system call.
const BIO_METHOD* TlsChannel::BioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "channel");
    BIO_meth_set_read(method, [](BIO* bio, char* out, int room) {
      BytesView& received = static_cast<TlsChannel*>(BIO_get_data(bio))->received_;
      BIO_clear_retry_flags(bio);
      if (received.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t count = received.copy(out, room);
      received.remove_prefix(count);
      return static_cast<int>(count);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsChannel*>(BIO_get_data(bio))->unsent_.append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

TlsChannel::Trust TlsChannel::trust() const {
  const X509* root = VerifiedRoot(ssl_.get());
  return root != nullptr ? credentials_.TrustIn(root) : Trust::kNone;
}

Signer TlsChannel::signer() const {
  const X509* root = VerifiedRoot(ssl_.get());
  return root != nullptr ? credentials_.SignerOf(root) : Signer{};
}

void TlsChannel::AwaitReadable() {
  socket_.async_wait(Socket::wait_read, [this, self = shared_from_this()](const error_code&) {
    Guarded(&TlsChannel::Read);
    if (user_ != nullptr) AwaitReadable();
  });
}

void TlsChannel::Read() {
  const ssize_t count =
      recv(socket_.native_handle(), scratch.received.get(), kBurstBytes, MSG_DONTWAIT);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count < 0) Fail(Fault::kUnreachable, "{}", std::generic_category().message(errno));
  if (count == 0) Fail(Fault::kUnreachable, "the other side closed the connection");
  last_heard_ = loop_.Now();
  received_ = BytesView(scratch.received.get(), count);
  if (!secured_) Handshake();
  if (secured_) Decrypt();
}

void TlsChannel::Handshake() {
  ForgetOpenSslErrors();
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) {
    if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) FailTls();
    return SendCiphertext();
  }
  secured_ = true;
  user_->OnSecured();
  if (user_ != nullptr) Write();
}

void TlsChannel::Decrypt() {
  while (user_ != nullptr && !received_.empty()) {
    ForgetOpenSslErrors();
    const int count = SSL_read(ssl_.get(), scratch.record.get(), SSL3_RT_MAX_PLAIN_LENGTH);
    if (count > 0) {
      user_->OnBytes(BytesView(scratch.record.get(), count));
    } else if (SSL_get_error(ssl_.get(), count) != SSL_ERROR_WANT_READ) {
      FailTls();
    } else {
      user_->OnPartOfRecord();
    }
  }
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
  if (socket_full_) return;
  if (wants_to_write_ && secured_ && unsent_.size() < kBurstBytes / 2) {
    Bytes& plain = scratch.to_send;
    plain.clear();
    wants_to_write_ = user_->Fill(plain, kPlainBytesPerWrite);
    if (!plain.empty()) Encrypt(plain);
  }
  SendCiphertext();
  if (wants_to_write_) WantToWrite();
}

void TlsChannel::Encrypt(BytesView plain) {
  constexpr size_t kRoomForRecordHeaders = 512;
  if (unsent_.empty()) unsent_.swap(scratch.spare);
  unsent_.reserve(unsent_.size() + plain.size() + kRoomForRecordHeaders);
  ForgetOpenSslErrors();
  if (++writes_under_key_ > kWritesPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    writes_under_key_ = 0;
  }
  if (SSL_write(ssl_.get(), plain.data(), plain.size()) <= 0) FailTls();
}

void TlsChannel::SendCiphertext() {
  if (unsent_.empty() || socket_full_) return;
  const ssize_t count =
      send(socket_.native_handle(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) NoteSent(count);
  // Reading reports a broken connection, and first finds the alert that says why it broke.
  const bool broken = count < 0 && errno != EAGAIN && errno != EINTR;
  if (broken) shutdown(socket_.native_handle(), SHUT_RDWR);
  if (broken || count == std::ssize(unsent_)) {
    unsent_.clear();
    if (unsent_.capacity() > scratch.spare.capacity()) unsent_.swap(scratch.spare);
    return Bytes().swap(unsent_);
  }

  unsent_.erase(0, std::max<ssize_t>(count, 0));
  socket_full_ = true;
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](const error_code&) {
    socket_full_ = false;
    Guarded(&TlsChannel::Write);
  });
}

void TlsChannel::WatchForStall() {
  if (stall_watch_) return;
  stall_watch_ = loop_.At(NextTick(kLookInterval), [this] {
    const auto self = shared_from_this();
    stall_watch_.reset();
    Guarded(&TlsChannel::LookForStall);
  });
}

// Drops a connection that a partition has stalled, since TCP's own retries would resume late.
// TCP_USER_TIMEOUT would also drop one whose window a slow proxy keeps closed, though the other end
// says that bytes arrive.
void TlsChannel::LookForStall() {
  int unacknowledged = 0;
  ioctl(socket_.native_handle(), SIOCOUTQ, &unacknowledged);
  const std::pair progress(bytes_sent_ - unacknowledged, last_heard_);
  const bool moved = std::exchange(progress_, progress) != progress;
  looks_without_progress_ = moved ? 0 : looks_without_progress_ + 1;
  if (link_ != nullptr) CountRetransmissions();
  if (unacknowledged == 0) return;
  if (link_ != nullptr && looks_without_progress_ == Patience(kLeastStall) / kLookInterval &&
      largest_packet_ > kSmallSegmentBytes && progress.first < largest_packet_end_ &&
      InfoOf(socket_.native_handle()).tcpi_retransmits > 0) {
    link_->NoteStallOnLargePacket(loop_.Now());
  }
  // The stall began before the last look that saw progress.
  if ((looks_without_progress_ + 1) * kLookInterval >= Patience(kUnacknowledgedLimit)) {
    Fail(Fault::kUnreachable, "Connection timed out");
  }
  WatchForStall();
}

void TlsChannel::FailTls() {
  const bool hung_up = SSL_get_error(ssl_.get(), 0) == SSL_ERROR_ZERO_RETURN;
  std::string reason = TakeOpenSslError();
  if (hung_up) Fail(Fault::kUnreachable, "the other side closed the connection");
  tls_failed_ = true;
  const long verdict = SSL_get_verify_result(ssl_.get());
  if (verdict != X509_V_OK) {
    reason =
        fmt::format("its certificate is not trusted: {}", X509_verify_cert_error_string(verdict));
  }
  SendCiphertext();  // The alert, which tells the other side why.
  Fail(Fault::kUnreachable, "TLS failed: {}", reason);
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
  if (std::exchange(has_small_packets_, false)) --link_->small_connections;
  loop_.Cancel(redial_);
  if (stall_watch_) loop_.Cancel(*std::exchange(stall_watch_, std::nullopt));
  if (socket_.is_open()) {
    // Otherwise the kernel would go on trying to deliver the rest for minutes.
    const int limit_ms = static_cast<int>(Patience(kUnacknowledgedLimit) / 1ms);
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &limit_ms, sizeof limit_ms);
  }
  error_code ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace harbor
